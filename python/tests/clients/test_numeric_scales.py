"""A quotient of a computed `numeric` column has PostgreSQL's digits."""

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
