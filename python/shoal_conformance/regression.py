"""Replays PostgreSQL's regression scripts, and records each query with its tables as they stand."""

import hashlib
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from psycopg.pq import TransactionStatus

from shoal_conformance.cases import Case, Row, read_rows
from shoal_conformance.variants import list_shuffles, list_tie_breaks
from shoal_verify.cases import Connection, connect
from shoal_verify.postgres import run_postgres

TOKEN = re.compile(
    r"(?P<skipped>--[^\n]*|/\*.*?\*/|^\\[^\n]*)"
    r"""|'[^']*'|"[^"]*"|(?P<tag>\$\w*\$).*?(?P=tag)|\w+|.""",
    re.DOTALL | re.MULTILINE,
)
QUERY = re.compile(
    r"(explain\s*\([^)]*\)\s*)?(?P<sql>[\s(]*(select|with|values|table)\b.*)",
    re.IGNORECASE | re.DOTALL,
)
#: Writes, row locks, system columns, sequences and the server's own catalog.
NEEDS_WRITABLE_ENGINE = re.compile(
    r"\b(into|update|delete|for\s+(key\s+)?share|ctid|tableoid|nextval|(from|join)\s+pg_\w+)\b",
    re.IGNORECASE,
)
#: Selects a pattern for the uses of each function, type, operator and collation of the script.
USER_OBJECT_PATTERNS = r"""
    SELECT '\b' || proname || '\s*\(' FROM pg_proc WHERE oid >= 16384
    UNION SELECT '(::\s*|\bas\s+)' || typname || '\b' FROM pg_type t
        LEFT JOIN pg_class c ON c.oid = typrelid
        WHERE t.oid >= 16384 AND coalesce(relkind, 'c') = 'c'
    UNION SELECT '::\s*' || typname || '\b' FROM pg_type WHERE oid >= 16384
    UNION SELECT '\bcollate\s+' || collname FROM pg_collation WHERE oid >= 16384
    UNION SELECT regexp_replace(oprname, '(.)', '\\\1', 'g') FROM pg_operator
        GROUP BY oprname HAVING min(oid) >= 16384
"""
USER_RELATIONS = """
    SELECT relname::text FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm') AND pg_table_is_visible(oid)
        AND relname = ANY(%s)
"""
ARROW_TYPES = {
    "bool": pa.bool_(),
    "int2": pa.int16(),
    "int4": pa.int32(),
    "int8": pa.int64(),
    "float4": pa.float32(),
    "float8": pa.float64(),
    "text": pa.string(),
    "varchar": pa.string(),
    "name": pa.string(),
    "bytea": pa.binary(),
    "date": pa.date32(),
    "time": pa.time64("us"),
    "timestamp": pa.timestamp("us"),
    "timestamptz": pa.timestamp("us", "UTC"),
}
#: Some queries that a script only explains are cross products.
MAX_ROW_COUNT = 20_000
ROW_ORDERS = ("row_number() OVER () DESC", "md5((row_number() OVER ())::text)")


class ExportError(Exception):
    """A table holds a type or a value that Parquet cannot."""


def record_cases(path: Path, warehouse: Path, first_line: int = 0) -> Iterator[Case]:
    """Yield the queries from `first_line` of the script `path`, a sibling of `test_setup.sql`."""
    recorded_keys = set()
    with run_postgres() as dsn, connect(dsn, ()) as connection:
        for _, sql in _replay_script(connection, path.with_name("test_setup.sql")):
            connection.execute(sql)
        for line_number, sql in _replay_script(connection, path):
            connection.execute("RESET extra_float_digits; RESET bytea_output")
            # Parallel workers would give a view other rows in its export than in the query.
            connection.execute("SET max_parallel_workers_per_gather = 0")
            patterns = "|".join(it for (it,) in connection.execute(USER_OBJECT_PATTERNS))
            if NEEDS_WRITABLE_ENGINE.search(sql) or re.search(patterns, sql, re.IGNORECASE):
                with suppress(psycopg.DatabaseError):
                    connection.execute(sql)
                continue
            if line_number < first_line:
                continue
            words = re.findall(r"\w+", sql.lower())
            tables = [name for (name,) in connection.execute(USER_RELATIONS, [words])]
            try:
                namespaces = [_export_table(connection, table, warehouse) for table in tables]
            except ExportError:
                continue
            settings = [f"SET search_path = {', '.join([*namespaces, 'public'])}"]
            name = f"{path.name}:{line_number}"
            # Many queries appear twice: with `EXPLAIN` and without.
            if (key := (*sql.lower().split(), *namespaces)) in recorded_keys:
                continue
            recorded_keys.add(key)
            try:
                results = _list_results(connection, sql, tables)
                tie_orders = _list_tie_orders(connection, sql, results[0])
                yield Case(path.stem, name, settings, sql, results, tie_orders)
            except psycopg.errors.QueryCanceled:
                print(f"{name} is skipped: its result is too large or too slow", file=sys.stderr)
            except psycopg.DatabaseError as error:
                if connection.broken:
                    print(f"{name} is skipped: PostgreSQL closed the connection", file=sys.stderr)
                    yield from record_cases(path, warehouse, line_number + 1)
                    return
                message = f"{error.sqlstate}: {error.diag.message_primary}"
                yield Case(path.stem, name, settings, sql, error=message)


def _replay_script(connection: Connection, path: Path) -> Iterator[tuple[int, str]]:
    """Yield each query with the number of its last line, and execute the other statements."""
    text, position, sql = path.read_text(), 0, ""
    while token := TOKEN.match(text, position):
        position = token.end()
        if token[0] != ";":
            sql += "" if token["skipped"] else token[0]
            continue
        statement, sql = sql.strip(), ""
        if query := QUERY.match(statement):
            if connection.info.transaction_status != TransactionStatus.INERROR:
                yield text.count("\n", 0, position) + 1, query["sql"]
        elif source := re.match(r"(?is)copy\b.*\bfrom (stdin|:'filename')", statement):
            if source[1].lower() == "stdin":
                end = text.index("\\.\n", position)
                data, position = text[position + 1 : end], end
            else:
                file_name = re.findall(r"'/(data/.*)'", text[:position])[-1]
                data = (path.parent.parent / file_name).read_text()
            with connection.cursor().copy(statement.replace(source[1], "STDIN")) as copy:
                copy.write(data)
        else:
            # The scripts hold statements that are meant to fail.
            connection.pgconn.exec_(statement.encode())


def _list_results(connection: Connection, sql: str, tables: list[str]) -> list[list[Row]]:
    """Return the result of `sql`, and its results when the same rows arrive in other orders."""
    with connection.transaction(force_rollback=True):
        connection.execute("SET LOCAL statement_timeout = '20s'")
        cursor = connection.execute(sql)
        if cursor.rowcount > MAX_ROW_COUNT:
            raise psycopg.errors.QueryCanceled
        results = [read_rows(cursor.pgresult)]
    for order in ROW_ORDERS:
        # A copy has no primary key or index, without which a query may be invalid or too slow.
        with suppress(psycopg.DatabaseError), connection.transaction(force_rollback=True):
            connection.execute("CREATE SCHEMA reordered")
            for table in tables:
                copy = f"reordered.{table}"
                connection.execute(f"CREATE TABLE {copy} AS SELECT * FROM {table} ORDER BY {order}")
                connection.execute(f"ANALYZE {copy}")
            connection.execute("SET LOCAL search_path = reordered, pg_temp")
            connection.execute("SET LOCAL statement_timeout = '2s'")
            results.append(read_rows(connection.execute(sql).pgresult))
    with suppress(psycopg.DatabaseError), connection.transaction(force_rollback=True):
        # The order of hashed groups does not depend on that of their rows.
        connection.execute("SET LOCAL enable_hashagg = off; SET LOCAL statement_timeout = '2s'")
        results.extend(read_rows(connection.execute(it).pgresult) for it in list_shuffles(sql))
    return results


def _list_tie_orders(connection: Connection, sql: str, rows: list[Row]) -> list[list[Row]]:
    variants = list_tie_breaks(sql, len(rows[0])) if len(rows) > 1 else ()
    # Some types cannot be sorted.
    with suppress(psycopg.DatabaseError), connection.transaction(force_rollback=True):
        return [read_rows(connection.execute(variant).pgresult) for variant in variants]
    return []


def _export_table(connection: Connection, table: str, warehouse: Path) -> str:
    """Write `table` to a namespace that is named after its contents, and return that name."""
    try:
        with connection.transaction(force_rollback=True):
            columns = connection.execute(f"SELECT * FROM {table} LIMIT 0").description or []
            digest = f"SELECT md5(string_agg(ROW(t.*)::text, '')) FROM {table} t"
            contents = (table, list(map(tuple, columns)), connection.execute(digest).fetchall())
            namespace = f"v{hashlib.sha256(repr(contents).encode()).hexdigest()[:12]}"
            directory = warehouse / namespace / table
            if directory.exists():
                return namespace
            rows = connection.execute(f"SELECT * FROM {table}").fetchall()
    except psycopg.DatabaseError as error:
        raise ExportError from error
    if not columns:
        raise ExportError
    arrays = {
        column.name: _convert_column([row[index] for row in rows], column.type_code)
        for index, column in enumerate(columns)
    }
    directory.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(arrays), directory / "rows.parquet")
    return namespace


def _convert_column(values: list[Any], type_oid: int) -> pa.Array:
    info = psycopg.postgres.types.get(type_oid)
    if info is None:
        raise ExportError
    present_values = [it for it in values if it is not None]
    if type_oid == info.array_oid:
        elements = _convert_column([it for array in present_values for it in array], info.oid)
        return pa.array(values, pa.list_(elements.type))
    if info.name == "numeric" and all(it.is_finite() for it in present_values):
        scale = max([0, *(-it.as_tuple().exponent for it in present_values)])
        integer_digits = max([1, *(it.adjusted() + 1 for it in present_values)])
        return pa.array(values, pa.decimal128(integer_digits + scale, scale))
    if info.name == "bpchar" and not any(it.endswith(" ") for it in present_values):
        return pa.array(values, pa.string())
    if info.name not in ARROW_TYPES:
        raise ExportError
    return pa.array(values, ARROW_TYPES[info.name])
