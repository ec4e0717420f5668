"""The sqllogictest files under `tests/sql`, and the tables that they read.

A record is `query`, `statement error` or `query error` with an `(SQLSTATE)` or a pattern, or
`statement ok` with a `SET` that applies to the rest of its file. Values are in PostgreSQL's text
format.
"""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from decimal import ROUND_HALF_UP, Context, Decimal
from functools import partial
from pathlib import Path

import duckdb
import psycopg
from psycopg.pq.abc import PGresult

from shoal_check.client import CONNECTION_FAILURE, WRONG_ANSWER, Failure
from shoal_check.cluster import REPOSITORY_ROOT
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from shoal_verify.cases import Case, Connection

DIRECTORY = REPOSITORY_ROOT / "tests" / "sql"
TABLES_SCRIPT = DIRECTORY / "tables.sql"
NAMESPACE = "logic"
MAX_FILE_COUNT = 6
RESULT_SEPARATOR = "\n----"
# The OIDs of `real`, `double precision` and `numeric`, which are compared to nine decimal places.
ROUNDED_TYPES = (700, 701, 1700)
ROUNDING_UNIT = Decimal("1e-9")


@dataclass(frozen=True)
class Record:
    name: str
    header: str
    sql: str
    settings: tuple[str, ...]
    expected_lines: list[str]


def write_warehouse(directory: Path) -> None:
    """Write each table of `tables.sql` as Iceberg, in several files."""
    catalog = create_catalog(directory.as_uri())
    with duckdb.connect() as database:
        database.execute(f"SET TimeZone = 'UTC'; {TABLES_SCRIPT.read_text()}")
        for (name,) in database.execute("SHOW TABLES").fetchall():
            rows = database.table(name).to_arrow_table()
            publish_table(write_rows(catalog, (NAMESPACE, name), rows, MAX_FILE_COUNT))


def list_files(*, includes_extensions: bool = True) -> list[Path]:
    """Return the files. PostgreSQL answers all but those in subdirectories in the same way."""
    return sorted(DIRECTORY.glob("**/*.slt" if includes_extensions else "*.slt"))


def read_records(path: Path) -> Iterator[Record]:
    settings: tuple[str, ...] = (f"SET search_path = {NAMESPACE}",)
    text = path.read_text()
    for match in re.finditer(r"^([^#\n].*)\n((?:.+\n)*)", text, re.MULTILINE):
        name = f"{path.name}:{text.count(chr(10), 0, match.start()) + 1}"
        header, (sql, _, result) = match[1], match[2].partition(RESULT_SEPARATOR)
        if header == "statement ok":
            settings += (sql,)
        elif header.startswith(("query ", "statement error ")):
            yield Record(name, header, sql.strip(), settings, result.splitlines()[1:])
        else:
            raise ValueError(f"{name}: unknown record type {header!r}")


def record_results(path: Path, fetch_result: Callable[[Record], tuple[int, list[str]]]) -> None:
    """Rewrite each `query` record of `path` with the column count and lines of `fetch_result`."""
    text = path.read_text()
    position = 0
    for record in read_records(path):
        if re.match(r"query (?!error )", record.header):
            column_count, lines = fetch_result(record)
            start = text.index(f"{record.header}\n{record.sql}\n", position)
            end = (text + "\n").index("\n\n", start)
            header = " ".join(["query", "T" * column_count, *record.header.split()[2:]])
            block = "\n".join([header, record.sql + RESULT_SEPARATOR, *lines])
            text, position = text[:start] + block + text[end:], start + len(block)
    path.write_text(text)


def list_cases(paths: list[Path]) -> list[Case]:
    records = [record for path in paths for record in read_records(path)]
    return [Case(it.name, it.sql, it.settings, partial(_check_record, it)) for it in records]


def format_rows(record: Record, result: PGresult) -> list[str]:
    def format_row(row: int) -> str:
        columns = range(result.nfields)
        values = (format_value(result.get_value(row, it), result.ftype(it)) for it in columns)
        return " ".join(" ".join(values).split())

    lines = list(map(format_row, range(result.ntuples)))
    return sorted(lines) if record.header.endswith(" rowsort") else lines


def format_value(value: bytes | None, type_oid: int) -> str:
    if value is None:
        return "NULL"
    text = value.decode()
    if type_oid in ROUNDED_TYPES and Decimal(text).is_finite():
        rounded = Decimal(text).quantize(ROUNDING_UNIT, ROUND_HALF_UP, Context(prec=400))
        return f"{rounded:f}".rstrip("0").rstrip(".")
    return text or "(empty)"


def _check_record(record: Record, connection: Connection, sql: str) -> Failure | None:
    expected_error = re.sub(r"^(statement|query) error ", "", record.header)
    is_query = expected_error == record.header
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        failure = Failure(error.sqlstate or CONNECTION_FAILURE, str(error))
        if expected_error.startswith("("):
            return None if expected_error == f"({failure.code})" else failure
        return failure if is_query or not re.search(expected_error, failure.message) else None
    assert result is not None
    lines = format_rows(record, result)
    if not is_query:
        return Failure(WRONG_ANSWER, f"{lines}, expected the error {expected_error}")
    if lines != record.expected_lines:
        return Failure(WRONG_ANSWER, f"{lines}, expected {record.expected_lines}")
    return _check_description(connection, record.sql, result)


def _check_description(connection: Connection, sql: str, result: PGresult) -> Failure | None:
    """Compare the columns that a prepared statement announces with those of its `result`."""
    connection.pgconn.prepare(b"", sql.encode())
    described, actual = (
        [(it.fname(column), it.ftype(column)) for column in range(it.nfields)]
        for it in (connection.pgconn.describe_prepared(b""), result)
    )
    return None if described == actual else Failure(WRONG_ANSWER, f"{actual} is not {described}")
