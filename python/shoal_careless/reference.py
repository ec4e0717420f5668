"""Compares the results of careless queries with DuckDB's."""

import threading
from collections.abc import Iterable
from functools import cache
from pathlib import Path

import duckdb

from shoal_careless.trial import SUCCESS, Outcome
from shoal_check.client import connect_reference
from shoal_check.compare import ExpectedResult, fetch_expected_result, find_difference

REFERENCE_TIMEOUT_SECONDS = 120


def _open_reference(lake: Path) -> duckdb.DuckDBPyConnection:
    """Return DuckDB with the tables of a lake that has had no live commits."""
    reference = connect_reference()
    reference.execute("CREATE SCHEMA shapes")
    for schema, namespace in [("main", "freight"), ("shapes", "shapes")]:
        for table in lake.glob(f"{namespace}/*"):
            rows = reference.read_parquet(f"{table}/**/*.parquet", hive_partitioning=False)
            reference.execute(f"CREATE VIEW {schema}.{table.name} AS {rows.sql_query()}")
    return reference


def list_wrong_answers(outcomes: Iterable[Outcome], lake: Path) -> list[str]:
    reference = _open_reference(lake)

    @cache
    def fetch_expected(sql: str) -> ExpectedResult | None:
        timer = threading.Timer(REFERENCE_TIMEOUT_SECONDS, reference.interrupt)
        timer.start()
        try:
            return fetch_expected_result(reference, sql)
        except duckdb.InterruptException:
            return None
        finally:
            timer.cancel()

    def check_rows(outcome: Outcome) -> str | None:
        if expected := fetch_expected(outcome.query.reference or outcome.query.sql):
            return find_difference(expected, outcome.column_count, outcome.rows, is_ordered=False)
        return "unchecked, because it needs a faster reference"

    return [
        f"{outcome.query.name}: {difference}"
        for outcome in outcomes
        if outcome.sqlstate == SUCCESS and (difference := check_rows(outcome))
    ]
