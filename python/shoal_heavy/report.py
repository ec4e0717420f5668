"""Checks recorded runs against DuckDB, and summarises them."""

import math
from collections import defaultdict
from pathlib import Path
from statistics import median

import duckdb

from shoal_check.compare import ExpectedResult, fetch_expected_result, find_difference
from shoal_heavy.timing import Run

HEADER = """\
| Query | Namespace | Seconds | Range | Compute seconds | Largest task / median | Failures |
|---|---|---|---|---|---|---|"""


class Reference:
    """DuckDB on `namespaces` of a generated lake to which nothing has been committed."""

    def __init__(self, lake: Path, namespaces: set[str]) -> None:
        self.connection = duckdb.connect()
        self.results: dict[str, ExpectedResult] = {}
        for namespace in namespaces:
            self.connection.execute(f"CREATE SCHEMA {namespace}")
            for table in ("shipments", "invoices"):
                files = lake / namespace / table / "data" / "**" / "*.parquet"
                rows = self.connection.read_parquet(str(files), hive_partitioning=False)
                self.connection.execute(f"CREATE VIEW {namespace}.{table} AS {rows.sql_query()}")

    def find_failure(self, run: Run) -> str | None:
        if run.error:
            return run.error
        sql = run.reference_sql
        if sql not in self.results:
            self.results[sql] = fetch_expected_result(self.connection, sql)
        return find_difference(self.results[sql], run.column_count, run.rows, is_ordered=True)


def measure_imbalance(run: Run) -> float:
    """Return the largest task input over the median, in the shuffle with the largest task."""
    sizes = [
        stage["quantiles"]["task_input_bytes"]
        for stage in run.profile.get("stages", [])
        if stage["task_count"] > 1 and stage["quantiles"] and "mode=Partitioned" in stage["plan"]
    ]
    median_bytes, *_, max_bytes = max(sizes, key=lambda it: it[-1], default=(1, math.nan))
    return float(max_bytes / max(median_bytes, 1))


def print_report(runs: list[Run], reference: Reference) -> bool:
    """Print the medians of each query and namespace, and return whether all answers are right."""
    groups = defaultdict(list)
    for run in runs:
        groups[run.query, run.namespace].append(run)
    print(HEADER)
    is_correct = True
    for (query, namespace), group in groups.items():
        seconds = [math.inf if run.error else run.seconds for run in group]
        failures = list(filter(None, map(reference.find_failure, group)))
        is_correct &= not failures
        print(
            f"| {query} | {namespace} | {median(seconds):.2f}",
            f"| {min(seconds):.2f} to {max(seconds):.2f}",
            f"| {median(run.profile.get('compute_seconds', math.nan) for run in group):.1f}",
            f"| {median(map(measure_imbalance, group)):.1f} | {'; '.join(failures)} |",
            flush=True,
        )
    return is_correct
