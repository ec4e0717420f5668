"""Only a column reference or a cast gives a temporary table's `numeric` a fixed scale."""

import pytest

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
