"""Rare SQL that Shoal refuses, or answers otherwise than PostgreSQL. Each is expected to fail."""

import psycopg
import pyarrow as pa
import pytest

from support.local_nodes import LocalNodes, run_query

STOP_TYPE = pa.struct({"zip": pa.int64()})


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        nodes.write_table("public.trips", {"stop": pa.array([{"zip": None}], STOP_TYPE)})
        yield nodes.start_node()


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-9: valid SQL is refused")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT CASE WHEN n = 0 THEN true ELSE (WITH c AS MATERIALIZED (SELECT 1 / m AS q FROM"
        " generate_series(0, 0) u (m)) SELECT q = 1 FROM c) END FROM generate_series(0, 0) t (n)",
        "SELECT (WITH c AS (SELECT random() < 2 + n AS b) SELECT c.b = d.b FROM c, c d)"
        " FROM generate_series(0, 0) t (n)",
    ],
    ids=[
        "untaken_with_query",
        "correlated_volatile_with_query",
    ],
)
def test_rare_syntax_is_accepted(node, sql):
    assert run_query(node, sql) == [(True,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A10: PostgreSQL's answer is true")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) BETWEEN 1 AND 999 FROM generate_series(0, 0) a"
        " JOIN generate_series(1, 1000) b ON a + floor(random() * 2) = b / 2000",
        "SELECT count(to_json(r) ->> 'b') = 1 FROM"
        " (SELECT t AS r FROM (SELECT 1 AS a) t UNION ALL SELECT t FROM (SELECT 2 AS b) t) u",
        "SELECT stop IS NULL FROM trips",
        "SELECT count(*) = 0 FROM (SELECT 'all'::text, count(*) FROM trips WHERE false"
        " GROUP BY ROLLUP (1) HAVING 'all'::text IS NOT NULL) t",
    ],
    ids=[
        "volatile_join_key",
        "field_names_of_union",
        "struct_of_null_fields",
        "constant_key_of_empty_rollup",
    ],
)
def test_answer_equals_that_of_postgres(node, sql):
    assert run_query(node, sql) == [(True,)]
