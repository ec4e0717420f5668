"""A parameter whose first use is beside a string literal is text, despite a later cast."""

import psycopg
import pytest


@pytest.mark.parametrize(
    ("expression", "value"),
    [
        ("$1 = '' OR DATE '2024-06-01' >= $1::date", "2024-05-01"),
        ("$1 = 'all' OR 3 = $1::int", "3"),
        ("$1 IN ('all', '') OR 3 = $1::int", "3"),
        ("nullif($1, '') IS NULL OR 3 = $1::int", "3"),
        ("coalesce($1, 'x') = '03' AND 3 = $1::int", "03"),
        ("CASE WHEN true THEN $1 ELSE 'x' END = '03' AND 3 = $1::int", "03"),
        ("$1 > '10' AND 9 = $1::int", "9"),
    ],
)
def test_parameter_beside_a_string_literal_is_text(connection, expression, value):
    cursor = psycopg.RawCursor(connection).execute(f"SELECT {expression}", [value])
    assert cursor.fetchall() == [(True,)]


NUMBERS = "(VALUES (1, DATE '2024-06-01'), (2, NULL)) t (n, day)"


@pytest.mark.parametrize(
    "condition",
    [
        "$1 = 'all' OR day >= $1::date",
        "$1 IN ('all', '') OR n = $1::numeric OR n = ANY ($1::int[])",
        "NOT ($1 <> 'all' AND n = $1::int)",
        "n = CASE WHEN $1 ~ '^[0-9]+$' THEN $1::int ELSE n END",
        "n = CASE WHEN $1 LIKE 'a%' THEN n ELSE $1::int END",
        "$1 = 'all' OR n IN (SELECT x FROM generate_series(1, 2) x WHERE x > $1::int)",
    ],
)
def test_optional_filter_does_not_cast_its_unused_value(connection, condition):
    sql = f"SELECT count(*) FROM {NUMBERS} WHERE {condition}"
    assert psycopg.RawCursor(connection).execute(sql, ["all"]).fetchall() == [(2,)]


def test_optional_filter_reports_the_invalid_value_that_it_uses(connection):
    sql = f"""SELECT 1 FROM {NUMBERS}
              WHERE n > 2 AND ($1 = 'all' OR n = $1::int) AND ($2 = 'all' OR n = $2::int)"""
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="junk"):
        psycopg.RawCursor(connection).execute(sql, ["all", "junk"])


@pytest.mark.parametrize(
    ("expression", "type_name"),
    [
        ("1 = ANY (ARRAY[$1, '5']::int[])", "int4"),
        ("ARRAY[$1, 1]::float8[]", "float8"),
        ("date_add($1, 1, current_date)", "text"),
        ("date_diff($1, current_date, current_date)", "text"),
        ("left('abc', $1) GROUP BY ROLLUP (1)", "int4"),
    ],
)
def test_parameter_is_described(connection, expression, type_name):
    connection.pgconn.prepare(b"", f"SELECT {expression}".encode())
    description = connection.pgconn.describe_prepared(b"")
    assert description.nparams == 1
    assert description.param_type(0) == psycopg.postgres.types[type_name].oid


def test_array_of_regular_expressions_is_described(connection):
    connection.pgconn.prepare(b"", b"SELECT 'a' ~ ANY ($1)")
    assert connection.pgconn.describe_prepared(b"").nfields == 1


@pytest.mark.parametrize(("value", "sqlstate"), [("junk", "22007"), ("2024-02-30", "22008")])
@pytest.mark.parametrize("type_name", ["unknown", "date"])
def test_invalid_date_has_the_sqlstate_of_postgres(connection, type_name, value, sqlstate):
    type_oid = 0 if type_name == "unknown" else psycopg.postgres.types[type_name].oid
    result = connection.pgconn.exec_params(b"SELECT $1::date", [value.encode()], [type_oid])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == sqlstate.encode()
