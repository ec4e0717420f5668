"""A query on `pg_catalog` computes the same values as PostgreSQL, whatever their types."""

import pytest

from .test_messages import encode_query, run_script

INTERVALS = "(VALUES (INTERVAL '36 hours'), ('1 day'), ('24 hours'), ('1 mon'), ('31 days')) t (x)"
PAIRS = (
    "(VALUES ('a', 1), ('b', 2)) l (x, k) {} JOIN (VALUES ('c', 2), ('d', 3)) r (y, k) USING (k)"
)
SERIES = "generate_series(1, 1000) g"
QUERIES = [
    "SELECT to_json('a'::text), json_build_array(1, 'b'), array_to_json(ARRAY['c'])",
    "SELECT json_build_object('b', 1.50, 1, json_build_array(1), 'a', '{\"k\":1}'::json)",
    "SELECT '{\"b\":1, \"a\":2}'::jsonb || '{\"c\":3}', '[1.5]'::jsonb -> 0, '1.0'::jsonb = '1'",
    "SELECT x || x FROM (VALUES ('[1]'::jsonb)) t (x)",
    "SELECT x FROM (VALUES ('10'::jsonb), ('9'), ('\"a\"')) t (x) ORDER BY x",
    "SELECT '{'::json",
    "SELECT repeat('é', 40)::name::text, length((ARRAY[repeat('a', 70)]::name[])[1])",
    "SELECT length(repeat('a', x)::name) FROM (VALUES (63), (64), (NULL)) t (x)",
    "SELECT 'a'::char(3), 'b'::char(2) || 'c'",
    "SELECT INTERVAL '1 day' < INTERVAL '36 hours', INTERVAL '1 mon' IN ('30 days')",
    f"SELECT extract(epoch FROM x)::int, count(*) FROM {INTERVALS} GROUP BY x ORDER BY x",
    f"SELECT x::text, max(x) FROM {INTERVALS} GROUP BY x::text ORDER BY 1",
    "SELECT x = 0, x::text FROM (VALUES (0::float8), ('-0')) t (x)",
    "SELECT x = 0.1, coalesce(x, 0.5), x > 1.5 FROM (VALUES (0.1::float8), (1e300), (NULL)) t (x)",
    "SELECT 0.1::real = 0.1, 16777216::real = 16777217, nullif(16777217::int8, 0::real)::int8",
    "SELECT x = '1.005', x IN ('1.005', '2') FROM (VALUES (1.01::numeric(5, 2))) t (x)",
    "SELECT p IS NULL, p IS NOT NULL FROM (SELECT ROW(2, NULL::int) AS p) t",
    f"SELECT * FROM {PAIRS.format('')}",
    f"SELECT *, l.*, r.* FROM {PAIRS.format('RIGHT')} ORDER BY 1",
    "SELECT x FROM (VALUES (1), (2)) t (x) ORDER BY x USING >",
    "SELECT array_agg(DISTINCT x) FROM (VALUES (2), (1), (2)) t (x)",
    f"SELECT count(DISTINCT random()) > 990 FROM {SERIES}",
    f"SELECT count(*) BETWEEN 300 AND 700 FROM {SERIES} WHERE random() < 0.5",
    f"SELECT count(CASE floor(random() * 2) WHEN 0 THEN 0 WHEN 1 THEN 1 END) FROM {SERIES}",
    "SELECT count(*), count(DISTINCT x) FROM"
    f" (SELECT DISTINCT ON (floor(random() * 9)) floor(random() * 9) AS x FROM {SERIES}) t",
]


def encode_catalog_query(sql: str) -> list[bytes]:
    return [encode_query(f"WITH unused AS (SELECT FROM pg_database) {sql}")]


@pytest.mark.parametrize("sql", QUERIES)
def test_rows_match_postgres(cluster, postgres_dsn, sql):
    messages = encode_catalog_query(sql)
    assert run_script(cluster.get_dsn(), messages) == run_script(postgres_dsn, messages)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 1 AS a, 2 AS b UNION ALL BY NAME SELECT 3 AS b, 4 AS a",
        "SELECT * FROM range(1, 3)",
        "SELECT 'a'::char(3) = 'a '",
        "SELECT name 'x' FROM pg_settings",
        "SELECT ROW(1, NULL::int) = ROW(1, 2)",
        f"SELECT floor(random() * 3), count(*) FROM {SERIES} GROUP BY 1",
    ],
)
def test_missing_construct_is_refused(cluster, sql):
    assert run_script(cluster.get_dsn(), encode_catalog_query(sql))[0] == "E b'C0A000'"


def test_cast_to_name_keeps_63_bytes(connection):
    sql = "SELECT length(repeat('a', 70)::name) FROM pg_namespace LIMIT 1"
    assert connection.execute(sql).fetchall() == [(63,)]
