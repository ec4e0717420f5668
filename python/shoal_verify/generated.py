"""Generated queries as cases whose answers come from DuckDB, and the minimising of failures."""

from pathlib import Path
from random import Random
from threading import Timer

import duckdb

from shoal_check.client import Failure, check_query, connect_reference
from shoal_check.compare import fetch_expected_result
from shoal_generate import TABLES, Query, generate_query, generate_rows, list_simplifications
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from shoal_verify.cases import Case, Connection
from shoal_verify.modes import Target

NAMESPACE = "generated"
MAX_MINIMISATION_STEPS = 600
MAX_ROW_COUNT = 200_000
REFERENCE_TIMEOUT_SECONDS = 120


def write_warehouse(directory: Path, seed: int) -> None:
    """Write the tables of `seed` as Iceberg in the Hadoop layout."""
    catalog = create_catalog(directory.as_uri())
    for table in TABLES:
        identifier, rows = (NAMESPACE, table.name), generate_rows(table, seed)
        properties = {"write.parquet.row-group-limit": str(table.max_row_group_size)}
        publish_table(write_rows(catalog, identifier, rows, table.file_count, properties))


class Generator:
    """Creates the cases of `seed`."""

    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._reference = connect_reference()
        self._reference.execute("SET threads = 1; SET memory_limit = '2GiB'; SET TimeZone = 'UTC'")
        # With this optimiser, DuckDB 2.0.1 finds no row in some outer joins under EXISTS.
        self._reference.execute("SET disabled_optimizers = 'statistics_propagation'")
        for table in TABLES:
            self._reference.from_arrow(generate_rows(table, seed)).create(table.name)

    def close(self) -> None:
        self._reference.close()

    def generate_query(self, index: int) -> Query:
        return generate_query(Random(f"{self._seed} {index}"))

    def create_case(self, name: str, query: Query) -> Case | None:
        """Return None if DuckDB refuses `query` or times out, or the result is too large."""
        timer = Timer(REFERENCE_TIMEOUT_SECONDS, self._reference.interrupt)
        timer.start()
        try:
            if self._reference.sql(query.sql).limit(1, offset=MAX_ROW_COUNT).fetchall():
                return None
            expected = fetch_expected_result(self._reference, query.sql)
        except duckdb.Error:
            return None
        finally:
            timer.cancel()

        def check(connection: Connection, sql: str) -> Failure | None:
            return check_query(connection, sql, expected, is_ordered=query.is_ordered)

        return Case(name, query.sql, (f"SET search_path = {NAMESPACE}",), check)

    def list_cases(self, indexes: range) -> list[Case]:
        """Return a case for each index that DuckDB answers, with that index as its name."""
        cases = (self.create_case(str(index), self.generate_query(index)) for index in indexes)
        return [case for case in cases if case]

    def minimise_query(self, target: Target, query: Query, failure: Failure) -> tuple[str, Failure]:
        """Return the shortest query found that fails in the same way, and its failure."""
        tried_queries = {query.sql}
        is_improved = True
        while is_improved:
            is_improved = False
            for candidate in map(generate_query, list_simplifications(query.decisions)):
                if candidate.sql in tried_queries or len(candidate.sql) >= len(query.sql):
                    continue
                if len(tried_queries) > MAX_MINIMISATION_STEPS:
                    break
                tried_queries.add(candidate.sql)
                case = self.create_case("candidate", candidate)
                [outcome] = target.check_cases([case]) if case else [None]
                if outcome and outcome.code == failure.code:
                    query, failure, is_improved = candidate, outcome, True
                    break
        return query.sql, failure
