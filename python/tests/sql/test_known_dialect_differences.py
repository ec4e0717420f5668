"""Rare syntax that Shoal refuses. Each test is expected to fail."""

import psycopg
import pytest

from support.local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        yield nodes.start_node()


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-9: valid SQL is refused")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT (2, 1) > ALL (SELECT 1, 2)",
        """SELECT substring('abc' SIMILAR 'a#"b#"c' ESCAPE '#') = 'b'""",
        "SELECT '2020-01-01Z'::timestamptz = '2020-01-01 00:00+00'",
        "SELECT a = b FROM (SELECT 1 a) x JOIN (SELECT 1 b) y CROSS JOIN (SELECT 1 c) z ON a = c",
        "SELECT CASE WHEN n = 0 THEN true ELSE (WITH c AS MATERIALIZED (SELECT 1 / m AS q FROM"
        " generate_series(0, 0) u (m)) SELECT q = 1 FROM c) END FROM generate_series(0, 0) t (n)",
        "SELECT (WITH c AS (SELECT random() < 2 + n AS b) SELECT b FROM c)"
        " FROM generate_series(0, 0) t (n)",
    ],
    ids=[
        "row_comparison_with_all",
        "substring_similar",
        "date_with_z",
        "nested_cross_join",
        "untaken_with_query",
        "correlated_volatile_with_query",
    ],
)
def test_rare_syntax_is_accepted(node, sql):
    assert run_query(node, sql) == [(True,)]
