"""Only a column reference or a cast gives a temporary table's `numeric` a fixed scale."""

from decimal import Decimal

import pytest
from psycopg.errors import NumericValueOutOfRange

from writes.test_temporary_objects import fetch_rows


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT sum(i::bigint) FROM generate_series(1, 1) AS g(i)", ["1", "12.345"]),
        ("SELECT 0.0", ["0.0", "12.345"]),
        ("SELECT 0.0 WITH NO DATA", ["12.345"]),
        ("SELECT * FROM (VALUES (1.5)) AS v", ["1.5", "12.345"]),
        ("WITH w AS (SELECT price * 2 AS n FROM db.prices) SELECT n FROM w", ["3.00", "12.345"]),
        ("SELECT sum(price) FROM local_prices", ["1.50", "12.345"]),
        ("SELECT -price FROM db.prices", ["-1.50", "12.345"]),
        ("SELECT price FROM db.prices", ["1.50", "12.35"]),
        ("SELECT * FROM (TABLE local_prices) AS p", ["1.50", "12.35"]),
        ("SELECT 1::numeric(4, 1)", ["1.0", "12.3"]),
        ("WITH w AS (SELECT 1::numeric(4, 1) AS n) SELECT * FROM w", ["1.0", "12.3"]),
        ("SELECT (SELECT 1::numeric(4, 1))", ["1.0", "12.3"]),
        ("SELECT price FROM db.prices UNION SELECT 1.5::numeric(9, 2)", ["1.50", "12.35"]),
        ("SELECT price FROM db.prices UNION SELECT 1.5::numeric(8, 2)", ["1.50", "12.345"]),
    ],
)
def test_later_value_has_the_scale_that_postgres_gives_it(connection, query, expected):
    connection.execute("CREATE TABLE IF NOT EXISTS db.prices AS SELECT 1.5::numeric(9, 2) AS price")
    connection.execute("CREATE TEMP TABLE local_prices AS TABLE db.prices")
    connection.execute(f"CREATE TEMP TABLE t (n) AS {query}; INSERT INTO t VALUES (12.345)")
    assert [
        it for (it,) in fetch_rows(connection, "SELECT n::text FROM t ORDER BY t.n")
    ] == expected


def test_computed_array_takes_any_scale(connection):
    connection.execute("CREATE TEMP TABLE t AS SELECT ARRAY[0.5] AS a")
    connection.execute("INSERT INTO t VALUES (ARRAY[12.345])")
    assert fetch_rows(connection, "SELECT a[1]::text FROM t ORDER BY 1") == [("0.5",), ("12.345",)]


@pytest.mark.parametrize(
    ("value", "insertion", "expected"),
    [
        (f"{10**18}::bigint", "SELECT 1 WHERE false", [str(10**18)]),
        (f"{10**18}::bigint", "VALUES (2.5)", ["2.5", f"{10**18}.0"]),
        ("1.50", "VALUES (2)", ["1.50", "2.00"]),
        ("1.50", "SELECT 2.125 FROM generate_series(1, 20000)", ["1.500", "2.125"]),
    ],
)
@pytest.mark.parametrize("select_list", ["*", "n + 0 AS n"])
def test_copy_has_the_greatest_scale_of_the_values(
    connection, value, insertion, expected, select_list
):
    connection.execute(f"CREATE TEMP TABLE t AS SELECT sum(n) AS n FROM (VALUES ({value})) v (n)")
    connection.execute(f"INSERT INTO t {insertion}")
    connection.execute(f"CREATE OR REPLACE TABLE db.totals AS SELECT {select_list} FROM t")
    rows = fetch_rows(connection, "SELECT DISTINCT n FROM db.totals ORDER BY 1")
    assert [str(it) for (it,) in rows] == expected


def test_default_of_lag_keeps_its_decimal_places(connection):
    connection.execute("CREATE TEMP TABLE sums AS SELECT sum(n) FROM (VALUES (5::bigint)) v (n)")
    connection.execute("CREATE TABLE db.lagged AS SELECT lag(sum, 1, 0.25) OVER () FROM sums")
    assert fetch_rows(connection, "TABLE db.lagged") == [(Decimal("0.25"),)]


def test_computed_column_is_exact_in_trinos_dialect(connection):
    value = 2**53 + 1
    connection.execute(f"CREATE TEMP TABLE exact AS SELECT sum(n) FROM (VALUES ({value})) v (n)")
    connection.execute("SET shoal.dialect = 'trino'")
    assert fetch_rows(connection, "SELECT * FROM exact") == [(Decimal(value),)]


def test_computed_array_is_exact_in_trinos_dialect(connection):
    connection.execute("CREATE TEMP TABLE t AS SELECT ARRAY[0.5] AS a")
    connection.execute("CREATE TEMP VIEW v AS SELECT ARRAY[1 / 4.0] AS a")
    connection.execute("SET shoal.dialect = 'trino'")
    assert fetch_rows(connection, "SELECT * FROM t, v") == [([Decimal("0.5")], [0.25])]


def test_cast_after_a_wildcard_fixes_the_scale(connection):
    connection.execute(
        "CREATE TABLE db.cast_last AS SELECT *, n::numeric(9, 2) AS price FROM (VALUES (1)) v (n)"
    )
    connection.execute("INSERT INTO db.cast_last VALUES (2, 12.345)")
    assert fetch_rows(connection, "SELECT max(price) FROM db.cast_last") == [(Decimal("12.35"),)]


@pytest.mark.parametrize(
    "query",
    [
        "TABLE db.summed",
        "SELECT m, ARRAY[m] AS a FROM db.summed, LATERAL (SELECT n AS m) l",
    ],
)
def test_copy_of_a_computed_column_does_not_round(connection, query):
    sql = "SELECT sum(n) AS n, ARRAY[sum(n)] AS a FROM (VALUES (1::bigint)) v (n)"
    connection.execute(f"CREATE OR REPLACE TABLE db.summed AS {sql}")
    connection.execute(f"CREATE OR REPLACE TABLE db.sum_copy AS {query}")
    for row in ["(1.5, NULL)", "(NULL, ARRAY[1.5])"]:
        with pytest.raises(NumericValueOutOfRange):
            connection.execute(f"INSERT INTO db.sum_copy VALUES {row}")
    connection.execute(f"CREATE TEMP TABLE t AS {query}")
    connection.execute("INSERT INTO t VALUES (1.5, ARRAY[1.5])")
    assert fetch_rows(connection, "TABLE t ORDER BY 1") == [(1, [1]), (1.5, [1.5])]


@pytest.mark.parametrize("table", ["db.price_arrays", "pg_temp.t"])
def test_array_of_one_declared_type_fixes_the_scale(connection, table):
    sql = "SELECT ARRAY[n, 2::numeric(9, 2)] AS a FROM (VALUES (1::numeric(9, 2))) v (n)"
    connection.execute(f"CREATE TABLE {table} AS {sql}")
    connection.execute(f"INSERT INTO {table} VALUES (ARRAY[12.345])")
    assert fetch_rows(connection, f"SELECT max(a[1]) FROM {table}") == [(Decimal("12.35"),)]
