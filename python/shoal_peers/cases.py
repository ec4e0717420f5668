"""The queries that every engine runs, with DuckDB's answers on all local files."""

import json
import math
import re
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any

import pyarrow.parquet as pq

import shoal_tpch
from shoal_check.compare import RELATIVE_TOLERANCE, ExpectedResult, find_difference
from shoal_peers.datasets import FilesByTable
from shoal_peers.duckdb_engine import run_duckdb
from shoal_peers.engine import WrongAnswerError, format_rows
from shoal_peers.workspace import Workspace


@dataclass(frozen=True)
class Query:
    template: str
    sql: str
    is_ordered: bool


@dataclass(frozen=True)
class Case:
    query: Query
    expected: ExpectedResult
    is_approximated: bool = False
    """Whether the engine estimates the floating-point columns, which are then not compared."""

    def check_answer(
        self, rows: Sequence[Sequence[Any]], relative_tolerance: float = RELATIVE_TOLERANCE
    ) -> None:
        difference = find_difference(
            self.expected,
            len(rows[0] if rows else self.expected.types),
            format_rows(rows),
            is_ordered=self.query.is_ordered,
            relative_tolerance=math.inf if self.is_approximated else relative_tolerance,
        )
        if difference:
            raise WrongAnswerError(f"{difference} for {self.query.sql}")


def generate_dashboard_queries(workspace: Workspace, count: int, seed: int) -> list[Query]:
    command = [*workspace.get_bench_command("queries"), f"--count={count}", f"--seed={seed}"]
    return [Query(**json.loads(line)) for line in subprocess.check_output(command).splitlines()]


def load_tpch_queries(workspace: Workspace) -> list[Query]:
    texts = shoal_tpch.load_queries(workspace.options.tpch_cache.resolve())
    # The specification scales this fraction. The order of its many rows has ties.
    fraction = f"{0.0001 / workspace.options.scale_factor:.10f}"
    texts[11] = re.sub(r"0\.00010*\b", fraction, texts[11])
    # As in the specification: Trino does not group by an alias.
    texts[15] = re.sub(r"GROUP BY\s+supplier_no", "GROUP BY l_suppkey", texts[15])
    return [Query(f"Q{number}", sql, number != 11) for number, sql in sorted(texts.items())]


def create_cases(
    workspace: Workspace, queries: Sequence[Query], namespace: str, files: FilesByTable
) -> list[Case]:
    with run_duckdb(workspace, "duckdb-parquet", files) as reference:
        return [Case(query, reference.fetch_result(query.sql, namespace)) for query in queries]


def prune_shipment_files(files: FilesByTable, dashboard_query: Query) -> FilesByTable:
    """Drop the files that end before the query's time range, as an Iceberg planner would."""
    start = datetime.fromisoformat(re.findall(r"TIMESTAMP '(.+?)'", dashboard_query.sql)[0])

    def is_in_range(path: str) -> bool:
        metadata = pq.read_metadata(path)
        column_index = metadata.schema.names.index("created_at")
        row_groups = map(metadata.row_group, range(metadata.num_row_groups))
        return any(group.column(column_index).statistics.max >= start for group in row_groups)

    return {**files, "freight.shipments": list(filter(is_in_range, files["freight.shipments"]))}
