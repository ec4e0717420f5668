"""Runs careless queries beside the bystanders, and checks what must hold on any machine."""

import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg

from shoal_careless.bystanders import Observations, run_bystanders
from shoal_careless.queries import Query
from shoal_careless.watchdog import read_peak_bytes, reset_peak_bytes
from shoal_check.client import CONNECTION_FAILURE, connect_reference, read_rows
from shoal_check.cluster import Cluster
from shoal_check.compare import TextRow, fetch_expected_result, find_difference

REFERENCE_TIMEOUT_SECONDS = 120
SUCCESS = "00000"
# Out of memory, past a limit, cancelled, and out of disk space.
CLEAR_ERRORS = ("53200", "54000", "57014", "58030")


@dataclass(frozen=True)
class Outcome:
    query: Query
    seconds: float
    sqlstate: str
    message: str = ""
    column_count: int = 0
    rows: Sequence[TextRow] = ()


@dataclass(frozen=True)
class Trial:
    """`peak_bytes` has the highest resident size of each node, or None if it died."""

    outcomes: list[Outcome]
    bystanders: Observations
    peak_bytes: list[int | None]


def run_trial(cluster: Cluster, queries: Sequence[Query], cancel_after_seconds: float) -> Trial:
    """Run `queries` at once, as five users."""

    def run_query(index: int, query: Query) -> Outcome:
        dsn = cluster.get_dsn(index % len(cluster.nodes), f"careless{index % 5}")
        with psycopg.connect(dsn, autocommit=True, options="-c search_path=freight") as connection:
            timer = threading.Timer(cancel_after_seconds, connection.cancel_safe)
            timer.start()
            start = time.monotonic()
            try:
                result = connection.execute(query.sql).pgresult
                assert result is not None
                seconds = time.monotonic() - start
                return Outcome(query, seconds, SUCCESS, "", result.nfields, read_rows(result))
            except psycopg.Error as error:
                sqlstate = error.sqlstate or CONNECTION_FAILURE
                return Outcome(query, time.monotonic() - start, sqlstate, str(error))
            finally:
                timer.cancel()
                timer.join()

    pids = [node["pid"] for node in cluster.nodes]
    for pid in pids:
        reset_peak_bytes(pid)
    with run_bystanders(cluster) as bystanders, ThreadPoolExecutor(len(queries)) as pool:
        outcomes = list(pool.map(run_query, range(len(queries)), queries))
    return Trial(outcomes, bystanders, [read_peak_bytes(pid) for pid in pids])


def open_reference(lake: Path) -> duckdb.DuckDBPyConnection:
    """Return DuckDB with the tables of a lake that has had no live commits."""
    reference = connect_reference()
    for table in (lake / "freight").iterdir():
        files = reference.read_parquet(f"{table}/data/**/*.parquet", hive_partitioning=False)
        files.create_view(table.name)
    return reference


def list_violations(trial: Trial, reference: duckdb.DuckDBPyConnection) -> list[str]:
    violations = [f"node {index} died" for index, it in enumerate(trial.peak_bytes) if it is None]
    for outcome in trial.outcomes:
        query = outcome.query
        must_succeed = query.is_ordinary and len(trial.outcomes) == 1
        if outcome.sqlstate == SUCCESS:
            timer = threading.Timer(REFERENCE_TIMEOUT_SECONDS, reference.interrupt)
            timer.start()
            try:
                expected = fetch_expected_result(reference, query.reference or query.sql)
            except duckdb.InterruptException:
                violations.append(f"{query.name}: unchecked, because it needs a faster reference")
                continue
            finally:
                timer.cancel()
            if it := find_difference(
                expected, outcome.column_count, outcome.rows, is_ordered=False
            ):
                violations.append(f"{query.name}: {it}")
        elif must_succeed or outcome.sqlstate not in CLEAR_ERRORS:
            violations.append(f"{query.name}: {outcome.sqlstate}: {outcome.message}")
    return violations + trial.bystanders.errors
