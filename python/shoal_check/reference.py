"""A DuckDB database that can answer a query on any snapshot of the lake.

Every data file that a table ever had is loaded once, with the range of snapshots that contain it.
The name that queries use is a view that selects one snapshot through a per-connection variable.
"""

from collections.abc import Mapping
from pathlib import Path

import duckdb

from shoal_check.compare import ExpectedResult, fetch_expected_result
from shoal_check.history import TableHistory


class Reference:
    """Safe to query from several threads at once."""

    def __init__(
        self, lake_directory: Path, histories: Mapping[str, TableHistory], spill_directory: str
    ) -> None:
        self._database = duckdb.connect(config={"temp_directory": spill_directory})
        self._database.execute("SET enable_progress_bar = false")
        self._database.execute("SET GLOBAL TimeZone = 'UTC'")
        for table, history in histories.items():
            self._load_table(lake_directory, table, history)
        # Each query then runs on its caller's thread alone, which costs the least CPU in total.
        self._database.execute("SET threads = 1")
        self._database.execute("SET enable_external_access = false")

    def run_query(self, sql: str, snapshot_indexes: Mapping[str, int]) -> ExpectedResult:
        """Run `sql`. A table without an entry in `snapshot_indexes` is empty."""
        with self._database.cursor() as cursor:
            for table, index in snapshot_indexes.items():
                cursor.execute(f'SET VARIABLE "{table}" = {index}')
            return fetch_expected_result(cursor, sql)

    def close(self) -> None:
        self._database.close()

    def _load_table(self, lake_directory: Path, table: str, history: TableHistory) -> None:
        # Path order is partition order, which lets DuckDB skip row groups outside a time range.
        files = sorted(history.files, key=lambda file: file.relative_path)
        end_index = len(history.snapshots)
        self._database.execute(f"CREATE SCHEMA IF NOT EXISTS {table.partition('.')[0]}")
        self._database.execute(
            f"""
            CREATE TABLE {table}_versions AS
            SELECT *,
                ($added::INTEGER[])[file_index::BIGINT + 1] AS added_index,
                ($removed::INTEGER[])[file_index::BIGINT + 1] AS removed_index
            FROM read_parquet($paths, hive_partitioning = false)
            """,
            {
                "paths": [str(file.find_path(lake_directory)) for file in files],
                "added": [file.added_index for file in files],
                "removed": [file.removed_index or end_index for file in files],
            },
        )
        self._database.execute(
            f"""
            CREATE VIEW {table} AS
            SELECT * EXCLUDE (added_index, removed_index) FROM {table}_versions
            WHERE added_index <= getvariable('{table}') AND removed_index > getvariable('{table}')
            """
        )
