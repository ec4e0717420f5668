"""Generated queries as cases whose answers come from PostgreSQL, and the minimising of failures."""

import re
import zlib
from pathlib import Path
from random import Random

import psycopg
import pyarrow as pa
from psycopg.types.json import Json
from pyiceberg.catalog.sql import SqlCatalog

from shoal_check.client import Failure, check_query, read_rows
from shoal_check.compare import ExpectedResult, parse_row
from shoal_generate import (
    INEXACT_PREFIX,
    STRUCT_DEFINITION,
    TABLES,
    Query,
    Type,
    generate_query,
    generate_rows,
    generate_views,
    list_simplifications,
)
from shoal_tpch.views import create_view_metadata, register_view
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from shoal_verify.cases import Case, Connection, connect
from shoal_verify.modes import Target

NAMESPACE = "generated"
MAX_MINIMISATION_STEPS = 600
MAX_ROW_COUNT = 200_000
REFERENCE_SETTINGS = ("SET jit = off", "SET max_parallel_workers_per_gather = 0")
REFERENCE_TIMEOUT = "5s"
# How `shoal_check.compare` reads `double precision` and `numeric`, by OID. Other values are text.
COMPARED_TYPES = {701: "double", 1700: "decimal"}
# The other types have their SQL names.
ICEBERG_TYPES = {
    Type.INTEGER: "long",
    Type.TEXT: "string",
    Type.DECIMAL: "decimal(30, 2)",
    Type.FLOAT: "double",
}
STRING_LITERAL = re.compile(r"(?:\b(DATE|TIMESTAMP|TIMESTAMPTZ|INTERVAL) )?'([^']*)'")
# One in this many queries is sent with parameters in place of its string literals.
PARAMETER_PERIOD = 4
# One in this many reads temporary views in place of the catalog's.
TEMPORARY_VIEW_PERIOD = 3


def extract_parameters(sql: str) -> tuple[str, list[str]]:
    """Return `sql` with an untyped `$n` for each distinct string literal, and their values."""
    numbers: dict[tuple[str | None, str], int] = {}

    def replace_literal(match: re.Match[str]) -> str:
        number = numbers.setdefault((match[1], match[2]), len(numbers) + 1)
        return f"(${number}::{match[1] or 'text'})"

    return STRING_LITERAL.sub(replace_literal, sql), [text for _, text in numbers]


def write_warehouse(directory: Path, seed: int) -> None:
    """Write the tables of `seed` as Iceberg in the Hadoop layout."""
    catalog = create_catalog(directory.as_uri())
    for table in TABLES:
        identifier, rows = (NAMESPACE, table.name), generate_rows(table, seed)
        properties = {"write.parquet.row-group-limit": str(table.max_row_group_size)}
        publish_table(
            write_rows(
                catalog, identifier, rows, table.append_count, properties, table.partition_column
            )
        )


def write_catalog(directory: Path, seed: int) -> str:
    """Return the URL of a new catalog of the tables in `directory` and the views of `seed`."""
    url = f"sqlite:///{directory}/catalog.sqlite"
    catalog = SqlCatalog("main", uri=url, warehouse=directory.as_uri())
    for path in directory.glob("*/*/metadata/v1.metadata.json"):
        identifier = path.relative_to(directory).parts[:2]
        catalog.create_namespace_if_not_exists(identifier[0])
        catalog.register_table(identifier, path.as_uri())
    for view in generate_views(seed):
        columns: dict[str, object] = {
            column.sql: ICEBERG_TYPES.get(column.type, column.type.value) for column in view.columns
        }
        metadata = create_view_metadata(NAMESPACE, {"postgresql": view.sql}, columns)
        register_view(catalog, NAMESPACE, view.name, metadata)
    return url


def _create_temporary_tables(connection: Connection, seed: int) -> None:
    connection.execute(f"CREATE TYPE pg_temp.{STRUCT_DEFINITION}")
    for table in TABLES:
        columns = []
        for name, column in table.columns.items():
            type_name = "integer" if column.arrow_type == pa.int32() else column.type.value
            if pa.types.is_decimal(column.arrow_type):
                type_name = "numeric"
            columns.append(f"{name} {column.nested_sql_type or type_name}")
        connection.execute(f"CREATE TEMPORARY TABLE {table.name} ({', '.join(columns)})")
        rows = generate_rows(table, seed).to_pylist()
        if any(column.nested_sql_type for column in table.columns.values()):
            source = f"json_populate_recordset(NULL::{table.name}, %s)"
            connection.execute(f"INSERT INTO {table.name} SELECT * FROM {source}", [Json(rows)])
        else:
            with connection.cursor().copy(f"COPY {table.name} FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(list(row.values()))
        connection.execute(f"ANALYZE {table.name}")
    for view in generate_views(seed):
        # PostgreSQL would read these literals in the time zone of this session.
        sql = re.sub(r"TIMESTAMPTZ ('[^']*')", r"(\1::text::timestamptz)", view.reference_sql)
        connection.execute(f"CREATE TEMPORARY VIEW {view.name} AS {sql}")


class Generator:
    """Creates the cases of `seed`, with the answers of the server at `postgres_dsn`."""

    def __init__(self, seed: int, postgres_dsn: str) -> None:
        self._seed = seed
        self._views = generate_views(seed)
        self._reference = connect(postgres_dsn, REFERENCE_SETTINGS)
        _create_temporary_tables(self._reference, seed)
        self._reference.execute(f"SET statement_timeout = '{REFERENCE_TIMEOUT}'")

    def close(self) -> None:
        self._reference.close()

    def generate_query(self, index: int) -> Query:
        return generate_query(Random(f"{self._seed} {index}"), self._views)

    def create_case(self, name: str, query: Query) -> Case | None:
        """Return None if PostgreSQL refuses `query` or times out, or the result is too large."""
        time_zone = f"SET TimeZone = '{query.time_zone}'"
        self._reference.execute(time_zone)
        try:
            cursor = self._reference.execute(
                f"SELECT * FROM ({query.reference_sql}) LIMIT {MAX_ROW_COUNT + 1}"
            )
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.errors.QueryCanceled):
            return None
        if cursor.rowcount > MAX_ROW_COUNT:
            return None
        assert cursor.description is not None
        assert cursor.pgresult is not None
        types = [
            "double"
            if column.name.startswith(INEXACT_PREFIX)
            else COMPARED_TYPES.get(column.type_code, "varchar")
            for column in cursor.description
        ]
        rows = [parse_row(row, types) for row in read_rows(cursor.pgresult)]
        expected = ExpectedResult(types, rows)

        def check(connection: Connection, sql: str) -> Failure | None:
            parameters = None
            if sql == query.sql and zlib.crc32(sql.encode()) % PARAMETER_PERIOD == 0:
                sql, parameters = extract_parameters(sql)
            return check_query(
                connection, sql, expected, is_ordered=query.is_ordered, parameters=parameters
            )

        settings = [f"SET search_path = {NAMESPACE}", time_zone]
        if zlib.crc32(query.sql.encode()) % TEMPORARY_VIEW_PERIOD == 0:
            words = set(re.findall(r"\w+", query.sql))
            views = (view for view in self._views if view.name in words)
            settings += (f"CREATE TEMPORARY VIEW {view.name} AS {view.sql}" for view in views)
        return Case(name, query.sql, tuple(settings), check)

    def list_cases(self, indexes: range) -> list[Case]:
        """Return a case for each index that PostgreSQL answers, with that index as its name."""
        cases = (self.create_case(str(index), self.generate_query(index)) for index in indexes)
        return [case for case in cases if case]

    def minimise_query(
        self, target: Target, query: Query, failure: Failure
    ) -> tuple[Query, Failure]:
        """Return the shortest query found that fails in the same way, and its failure."""
        tried_queries = {query.sql}
        is_improved = True
        while is_improved:
            is_improved = False
            for decisions in list_simplifications(query.decisions):
                candidate = generate_query(decisions, self._views)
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
        return query, failure
