"""DuckDB in this process, on local files: no store, no Iceberg metadata and no ledger."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from tempfile import TemporaryDirectory
from typing import Any

import duckdb

from shoal_check.compare import ExpectedResult, fetch_expected_result
from shoal_peers.datasets import FilesByTable
from shoal_peers.workspace import Workspace

DUCKDB_ENGINES = ("duckdb-parquet", "duckdb-storage")


class DuckDb:
    def __init__(self, connection: duckdb.DuckDBPyConnection) -> None:
        self._connection = connection
        self.pids = [os.getpid()]

    def run_query(self, sql: str, namespace: str) -> list[tuple[Any, ...]]:
        return self.fetch_result(sql, namespace).rows

    def fetch_result(self, sql: str, namespace: str) -> ExpectedResult:
        with self._connection.cursor() as cursor:
            cursor.execute(f"SET schema = '{namespace}'; SET enable_progress_bar = false")
            return fetch_expected_result(cursor, sql)


@contextmanager
def run_duckdb(workspace: Workspace, name: str, files: FilesByTable) -> Iterator[DuckDb]:
    """Serve `files` as views, or for `duckdb-storage` as tables in a database file."""
    kind = "TABLE" if name == "duckdb-storage" else "VIEW"
    with (
        TemporaryDirectory(dir=workspace.directory) as directory,
        duckdb.connect(f"{directory}/peer.duckdb") as connection,
    ):
        connection.execute(f"SET memory_limit = '{workspace.options.memory_gib}GiB'")
        connection.execute("SET GLOBAL parquet_metadata_cache = true")
        connection.execute("SET enable_progress_bar = false")
        for table, paths in files.items():
            connection.execute(f"CREATE SCHEMA IF NOT EXISTS {table.partition('.')[0]}")
            source = f"read_parquet({paths}, hive_partitioning = false)"
            connection.execute(f"CREATE {kind} {table} AS FROM {source}")
        connection.execute("CHECKPOINT")
        yield DuckDb(connection)
