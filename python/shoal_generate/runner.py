"""Runs generated queries on Shoal and DuckDB, and minimises those on which they disagree."""

from collections import Counter
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from random import Random

import duckdb

from shoal_check.client import Failure, check_query, connect_reference, connect_shoal
from shoal_check.compare import fetch_expected_result
from shoal_generate.decisions import list_simplifications
from shoal_generate.queries import Query, generate_query
from shoal_generate.tables import TABLES, generate_rows
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows

NAMESPACE = "generated"
MAX_MINIMISATION_STEPS = 600


@dataclass(frozen=True)
class Outcome:
    """`row_count` is the size of DuckDB's answer, or None if DuckDB gave none."""

    query: Query
    row_count: int | None
    failure: Failure | None


def write_warehouse(directory: Path, seed: int) -> None:
    """Write the tables of `seed` as Iceberg in the Hadoop layout."""
    catalog = create_catalog(directory.as_uri())
    for table in TABLES:
        rows = generate_rows(table, seed)
        publish_table(write_rows(catalog, (NAMESPACE, table.name), rows, table.file_count))


class Runner:
    """Checks queries against each of `dsns`, whose warehouse must hold the tables of `seed`."""

    def __init__(self, dsns: Sequence[str], seed: int) -> None:
        self._seed = seed
        self._connections = {dsn: connect_shoal(dsn, NAMESPACE) for dsn in dsns}
        self._reference = connect_reference()
        self._reference.execute("SET threads = 1")
        for table in TABLES:
            self._reference.from_arrow(generate_rows(table, seed)).create(table.name)

    def close(self) -> None:
        self._reference.close()
        for connection in self._connections.values():
            connection.close()

    def check_index(self, query_index: int) -> Outcome:
        return self.check_query(generate_query(Random(f"{self._seed} {query_index}")))

    def check_query(self, query: Query) -> Outcome:
        try:
            expected = fetch_expected_result(self._reference, query.sql)
        except duckdb.Error:
            return Outcome(query, None, None)
        for dsn, connection in self._connections.items():
            failure = check_query(connection, query.sql, expected, is_ordered=query.is_ordered)
            if connection.closed:
                self._connections[dsn] = connect_shoal(dsn, NAMESPACE)
            if failure:
                return Outcome(query, len(expected.rows), failure)
        return Outcome(query, len(expected.rows), None)

    def minimise_failure(self, outcome: Outcome) -> Outcome:
        """Return the outcome of the shortest query found that fails with the same code."""
        tried_queries = {outcome.query.sql}
        is_improved = True
        while is_improved and outcome.failure:
            is_improved = False
            for query in map(generate_query, list_simplifications(outcome.query.decisions)):
                if query.sql in tried_queries or len(query.sql) >= len(outcome.query.sql):
                    continue
                if len(tried_queries) > MAX_MINIMISATION_STEPS:
                    break
                tried_queries.add(query.sql)
                candidate = self.check_query(query)
                if candidate.failure and candidate.failure.code == outcome.failure.code:
                    outcome, is_improved = candidate, True
                    break
        return outcome


def report_queries(
    dsns: Sequence[str], seed: int, query_indexes: range, *, should_minimise: bool
) -> Counter[str]:
    """Print each failure, and count the outcomes by kind."""
    counts: Counter[str] = Counter()
    with closing(Runner(dsns, seed)) as runner:
        for index in query_indexes:
            outcome = runner.check_index(index)
            if outcome.failure:
                counts.update(("failed", f"failed with {outcome.failure.code}"))
                if should_minimise:
                    outcome = runner.minimise_failure(outcome)
                print(f"-- query {index}: {outcome.failure}\n{outcome.query.sql};", flush=True)
            elif outcome.row_count is None:
                counts["rejected by DuckDB"] += 1
            else:
                counts["agreed" if outcome.row_count else "agreed on no rows"] += 1
    return counts
