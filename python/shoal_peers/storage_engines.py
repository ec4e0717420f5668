"""Peers that run in this process on their own storage.

They load the lake's current snapshots into their directory, unless that has the tables already.
"""

import importlib
import json
import os
import re
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import Any

import duckdb
import sqlglot

from shoal_check.compare import ExpectedResult, fetch_expected_result

MEMORY_LIMIT_BYTES = 8 << 30
# A peer's copy of a table is sorted by the first of these columns that it has.
TIME_COLUMNS = ("event_at", "created_at", "ship_date")
MAX_DICTIONARY_LENGTH = 10_000


class DuckDbStorage:
    """`scans` has DuckDB's query for the rows of each table."""

    def __init__(self, scans: Mapping[str, str], directory: Path, thread_count: int) -> None:
        self.pids = [os.getpid()]
        self._database = _connect_duckdb(directory, thread_count)
        for table, scan in scans.items():
            time_column = _find_time_column(self._database.sql(scan))
            order = f"ORDER BY {time_column}" if time_column else ""
            self._database.execute(f"CREATE SCHEMA IF NOT EXISTS {table.partition('.')[0]}")
            self._database.execute(f"CREATE TABLE IF NOT EXISTS {table} AS FROM ({scan}) {order}")
        self._database.execute("CHECKPOINT")

    def run_query(self, sql: str, namespace: str) -> list[tuple[Any, ...]]:
        return self.fetch_result(sql, namespace).rows

    def fetch_result(self, sql: str, namespace: str) -> ExpectedResult:
        with self._database.cursor() as cursor:
            cursor.execute(f"SET schema = '{namespace}'; SET enable_progress_bar = false")
            return fetch_expected_result(cursor, sql)

    def close(self) -> None:
        self._database.close()


class ClickHouse:
    """MergeTree tables of the `chdb` package, with one merged part for each day."""

    def __init__(self, scans: Mapping[str, str], directory: Path, thread_count: int) -> None:
        self.pids = [os.getpid()]
        self._directory, self._thread_count = directory, thread_count
        self._session = self._open_session()
        self._idle_sessions: list[Any] = []
        with _connect_duckdb(directory, thread_count) as source:
            for table, scan in scans.items():
                if self._session.query(f"EXISTS {table}", "CSV").bytes().strip() == b"0":
                    self._load_table(table, source.sql(scan), directory / "export.parquet")

    def _open_session(self) -> Any:
        """Sessions of one directory share one engine, and each runs one query at a time."""
        session = importlib.import_module("chdb.session").Session(f"{self._directory}/clickhouse")
        session.query(
            f"SET max_threads = {self._thread_count}, max_memory_usage = {MEMORY_LIMIT_BYTES},"
            " use_query_condition_cache = 0, join_use_nulls = 1, group_by_use_nulls = 1,"
            " prefer_column_name_to_alias = 1, session_timezone = 'UTC'"
        )
        return session

    def _load_table(self, table: str, rows: duckdb.DuckDBPyRelation, path: Path) -> None:
        columns = ", ".join(_define_column(rows, name) for name in rows.columns)
        layout = "ORDER BY tuple()"
        if time_column := _find_time_column(rows):
            layout = f"PARTITION BY toDate({time_column}) ORDER BY {time_column}"
        rows.write_parquet(str(path), compression="zstd")
        self._session.query(f"CREATE DATABASE IF NOT EXISTS {table.partition('.')[0]}")
        self._session.query(
            f"CREATE TABLE {table} ({columns}) ENGINE MergeTree {layout}"
            " SETTINGS old_parts_lifetime = 0"
        )
        self._session.query(f"INSERT INTO {table} SELECT * FROM file('{path}', Parquet)")
        path.unlink()
        self._session.query(f"OPTIMIZE TABLE {table} FINAL")

    def run_query(self, sql: str, namespace: str) -> list[list[Any]]:
        try:
            session = self._idle_sessions.pop()
        except IndexError:
            session = self._open_session()
        try:
            session.query(f"USE {namespace}")
            rows = session.query(translate_to_clickhouse(sql), "JSONCompactEachRow").bytes()
        finally:
            self._idle_sessions.append(session)
        return [json.loads(line) for line in rows.splitlines()]

    def close(self) -> None:
        for session in self._idle_sessions:
            session.close()
        self._session.close()


STORAGE_ENGINES: dict[str, type[DuckDbStorage | ClickHouse]] = {
    "duckdb-storage": DuckDbStorage,
    "clickhouse": ClickHouse,
}


@cache
def translate_to_clickhouse(sql: str) -> str:
    """Cached, so that a caller can keep the translation out of ClickHouse's CPU time."""
    percentile = r"percentile_cont\(([\d.]+)\) WITHIN GROUP \(ORDER BY ([\w.]+)\)"
    sql = re.sub(percentile, r"exact_quantile(\1, \2)", sql)
    # ClickHouse's difference of two timestamps is a number of seconds.
    sql = re.sub(r"(?i)extract\(epoch from ([\w.]+ - [\w.]+)\)", r"(\1)", sql)
    # Otherwise its `lead` and `lag` return 0 instead of NULL outside the partition.
    sql = re.sub(r"(?i)\b(lead|lag)\(([\w.]+)\)", r"\1(toNullable(\2))", sql)
    sql = sqlglot.transpile(sql, read="postgres", write="clickhouse")[0]
    return re.sub(r"(?i)exact_quantile\(([\d.]+), ", r"quantileExactInclusive(\1)(", sql)


def _connect_duckdb(directory: Path, thread_count: int) -> duckdb.DuckDBPyConnection:
    database = duckdb.connect(directory / "peer.duckdb")
    database.execute(f"SET memory_limit = '{MEMORY_LIMIT_BYTES}B'; SET threads = {thread_count}")
    database.execute("SET GLOBAL integer_division = true; SET GLOBAL TimeZone = 'UTC'")
    database.execute("SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc'")
    database.execute("SET enable_progress_bar = false")
    return database


def _find_time_column(rows: duckdb.DuckDBPyRelation) -> str | None:
    return next((name for name in TIME_COLUMNS if name in rows.columns), None)


def _define_column(rows: duckdb.DuckDBPyRelation, name: str) -> str:
    """Only a column that has a NULL is nullable, and only repetitive text has a dictionary."""
    duckdb_type = str(rows.types[rows.columns.index(name)])
    statistics = f"count(*) > count({name}), approx_count_distinct({name})"
    [(has_nulls, distinct_count)] = rows.aggregate(statistics).fetchall()
    column_type = "DateTime64(6)" if duckdb_type == "TIMESTAMP" else duckdb_type
    if has_nulls:
        column_type = f"Nullable({column_type})"
    if duckdb_type == "VARCHAR" and distinct_count <= MAX_DICTIONARY_LENGTH:
        column_type = f"LowCardinality({column_type})"
    return f"{name} {column_type}"
