"""A DuckDB database that can answer a query on any snapshot of the lake.

Every data file that a table ever had is loaded once, with the range of snapshots that contain it.
The name that queries use is a view that selects one snapshot through a per-connection variable.
The aliases of one object are loaded once too, with their number, which the view multiplies out.
"""

import re
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import duckdb

from shoal_check.compare import ExpectedResult, fetch_expected_result
from shoal_check.history import DataFile, TableHistory
from shoal_check.weights import WEIGHTED_SUFFIX, WeightRewriter

_ALIAS_SUFFIX = re.compile(r"~\d+(?=\.parquet$)")


class Reference:
    """Safe to query from several threads at once."""

    def __init__(
        self, lake_directory: Path, histories: Mapping[str, TableHistory], spill_directory: str
    ) -> None:
        self._database = duckdb.connect(config={"temp_directory": spill_directory})
        self._database.execute("SET enable_progress_bar = false")
        self._database.execute("SET GLOBAL TimeZone = 'UTC'")
        self._aliased_tables: set[str] = set()
        for table, history in histories.items():
            self._load_table(lake_directory, table, history)
        self._rewriter = WeightRewriter(self._database, self._aliased_tables)
        # Each query then runs on its caller's thread alone, which costs the least CPU in total.
        self._database.execute("SET threads = 1")
        self._database.execute("SET enable_external_access = false")

    def run_query(self, sql: str, snapshot_indexes: Mapping[str, int]) -> ExpectedResult:
        """Run `sql`. A table without an entry in `snapshot_indexes` is empty."""
        with self._database.cursor() as cursor:
            for table, index in snapshot_indexes.items():
                cursor.execute(f'SET VARIABLE "{table}" = {index}')
            if self._aliased_tables:
                sql = self._rewriter.rewrite_query(cursor, sql)
            return fetch_expected_result(cursor, sql)

    def close(self) -> None:
        self._database.close()

    def _load_table(self, lake_directory: Path, table: str, history: TableHistory) -> None:
        end_index = len(history.snapshots)
        copy_counts = Counter(
            (_ALIAS_SUFFIX.sub("", it.relative_path), it.added_index, it.removed_index or end_index)
            for it in history.files
        )
        # Path order is partition order, which lets DuckDB skip row groups outside a time range.
        files = [DataFile(*key) for key in sorted(copy_counts)]
        self._database.execute(f"CREATE SCHEMA IF NOT EXISTS {table.partition('.')[0]}")
        self._database.execute(
            f"""
            CREATE TABLE {table}_versions AS
            SELECT *,
                ($added::INTEGER[])[file_index::BIGINT + 1] AS added_index,
                ($removed::INTEGER[])[file_index::BIGINT + 1] AS removed_index,
                ($copies::INTEGER[])[file_index::BIGINT + 1] AS copy_count
            FROM read_parquet($paths, hive_partitioning = false)
            """,
            {
                "paths": [str(file.find_path(lake_directory)) for file in files],
                "added": [file.added_index for file in files],
                "removed": [file.removed_index for file in files],
                "copies": [count for _, count in sorted(copy_counts.items())],
            },
        )
        self._database.execute(
            f"""
            CREATE VIEW {table}{WEIGHTED_SUFFIX} AS
            SELECT * EXCLUDE (added_index, removed_index) FROM {table}_versions
            WHERE added_index <= getvariable('{table}') AND removed_index > getvariable('{table}')
            """
        )
        rows = f"{table}{WEIGHTED_SUFFIX}"
        if len(copy_counts) < len(history.files):
            self._aliased_tables.add(table)
            self._database.execute(
                f"""
                CREATE TABLE {table}_copies AS
                SELECT copy_count FROM unnest($1::INTEGER[]) counts(copy_count), range(copy_count)
                """,
                [list(set(copy_counts.values()))],
            )
            rows += f" JOIN {table}_copies USING (copy_count)"
        self._database.execute(f"CREATE VIEW {table} AS SELECT * EXCLUDE (copy_count) FROM {rows}")
