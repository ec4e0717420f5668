"""A quotient of a computed `numeric` column has PostgreSQL's digits."""

from collections import Counter

import psycopg
import pytest

QUERIES = [
    "SELECT id, weight / 7 FROM m ORDER BY id",
    "SELECT count(*) FROM m a JOIN m b USING (weight)",
    "SELECT count(*) FROM m WHERE weight / 7 = (SELECT max(weight) FROM m) / 7",
    "SELECT count(*) FROM m a WHERE EXISTS (SELECT FROM m b WHERE a.weight / 7 = b.weight / 7)",
]


@pytest.fixture
def reference_connection(postgres_dsn):
    with psycopg.connect(postgres_dsn) as connection:
        yield connection


@pytest.mark.parametrize(
    "expression",
    [
        "weight / 7",
        "id::int / 20.0 * 100",
        "weight::numeric(38, 20) / 12",
        "weight::float8::numeric(38, 20)",
        "(weight / 4)::numeric(38, 30)",
        "round(weight / 7, 20)",
        "weight / 3 + weight::numeric(38, 20)",
        "weight::float8::numeric + weight::numeric(38, 20)",
        "coalesce(weight::numeric(38, 20), weight / 8)",
        "CASE WHEN weight / 3 > 1 THEN weight::numeric(38, 18) * 1.19 END",
    ],
)
def test_quotient_of_column_agrees_with_postgresql(connection, reference_connection, expression):
    source = f"SELECT id, {expression} AS weight FROM freight.shipments WHERE id BETWEEN 1 AND 400"
    for query in QUERIES:
        sql = f"WITH m AS ({source}) {query}"
        assert connection.execute(sql).fetchall() == reference_connection.execute(sql).fetchall()


@pytest.mark.parametrize(
    "expression",
    [
        "sum(id::int / 20.0) / 7",
        "round(sum(weight) / 7, CASE WHEN 'JPY' IN ('JPY', 'KRW') THEN 0 ELSE 2 END)::text",
    ],
)
def test_quotient_of_sum_agrees_with_postgresql(connection, reference_connection, expression):
    sql = f"SELECT {expression} FROM freight.shipments"
    assert connection.execute(sql).fetchall() == reference_connection.execute(sql).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM m WHERE q / 12 = ({expression}) / 12",
        "SELECT g, avg(q), max(q) / 7, min(q) / 7, sum(q) FILTER (WHERE id > 250) / 7"
        " FROM m GROUP BY ROLLUP (g) HAVING sum(q) / 7 > 1",
        "SELECT q / 7, count(*) FROM m GROUP BY q",
        "SELECT id, avg(q) OVER (w ROWS 2 PRECEDING), lag(q, 1, 0) OVER w / 7, max(q) OVER w / 7,"
        " avg(q) OVER (w ROWS 2 PRECEDING EXCLUDE CURRENT ROW) FROM m WINDOW w AS (ORDER BY id)",
        "SELECT id, q / 12, lag(q, 1, q) OVER w / 7, lead(q, g::int) OVER w / 7,"
        " max(q) OVER (w ROWS 2 PRECEDING EXCLUDE TIES) / 7,"
        " first_value(q) OVER (w ROWS 2 PRECEDING EXCLUDE CURRENT ROW) / 7"
        " FROM m WINDOW w AS (ORDER BY id)",
        "SELECT id, (SELECT sum(q) FROM m b WHERE b.g = a.id) / 7 FROM m a",
        "SELECT id, z FROM m, LATERAL (SELECT q * 2 AS y) a, LATERAL (SELECT y / 7 AS z) b",
        "SELECT a.id, a.q / 7, b.q / 7 FROM m a LEFT JOIN m b ON a.id = b.id + 30",
        "SELECT q / 7 FROM (SELECT DISTINCT q FROM m UNION ALL SELECT weight FROM m) u",
        "SELECT q / 7 FROM (SELECT DISTINCT ON (g) q FROM m ORDER BY g, id DESC) u",
        ", s AS (SELECT g, sum(q) AS a, avg(q) AS b FROM m GROUP BY g)"
        " SELECT x.a / 7, y.b / 7 FROM s x JOIN s y ON x.g = y.g + 1",
        "SELECT (ARRAY[q])[1] / 7 FROM m",
    ],
)
def test_scale_passes_through_operators(connection, reference_connection, query):
    for expression in [
        "weight / 10 * (id % 7)::int",
        "weight * (1 + id::int / 100.0)",
        "CASE WHEN id % 3 = 0 THEN weight / 8 ELSE weight * 100 END",
        "coalesce(weight / nullif(id::int % 4, 0), 0)",
    ]:
        source = f"SELECT id, id % 50 AS g, weight, {expression} AS q FROM freight.shipments"
        sql = f"WITH m AS ({source} WHERE id BETWEEN 101 AND 400) {query}"
        actual, expected = (
            Counter(it.execute(sql.format(expression=expression)))
            for it in (connection, reference_connection)
        )
        assert actual == expected, expression


def test_catalog_query_keeps_the_scale_of_each_value(connection, reference_connection):
    sql = """SELECT typlen / 8.0 = 0.5, typlen / 8.0 IN (0.5, 1), typlen / 3.0 > 1,
        ARRAY[typlen / 3.0, 1], (CASE WHEN typlen = 4 THEN 1.5 ELSE 2.25 END)::text
        FROM pg_type WHERE typname = 'int4'"""
    assert connection.execute(sql).fetchall() == reference_connection.execute(sql).fetchall()


# The last fallback divides by zero in the rows that do not reach it.
@pytest.mark.parametrize(
    ("fallback", "depth"), [("0", 9), ("NULL, id", 6), ("1 / (1 - id % 2)", 6)]
)
def test_nested_coalesce_is_planned_in_time(connection, reference_connection, fallback, depth):
    expression = "nullif(id::int % 2, 0) / 3.0"
    for _ in range(depth):
        expression = f"coalesce({expression}, {fallback}) / 1.1"
    sql = f"SELECT round({expression}, 9) FROM freight.shipments WHERE id IN (1, 2) ORDER BY id"
    connection.execute("SET statement_timeout = '20s'")
    assert connection.execute(sql).fetchall() == reference_connection.execute(sql).fetchall()


def test_nested_coalesce_with_a_computed_fallback_has_a_linear_plan(connection):
    expression, depth = "sin(weight::float8)", 6
    for _ in range(depth):
        expression = f"coalesce({expression}, 1 / id)"
    sql = f"EXPLAIN SELECT CASE WHEN id > 1 THEN {expression} END FROM freight.shipments"
    assert str(connection.execute(sql).fetchall()).count("sin(") <= 2 * depth
