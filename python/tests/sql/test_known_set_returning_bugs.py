"""Valid queries with functions that return rows, which are refused. Each is expected to fail."""

import psycopg
import pytest

from support.local_nodes import LocalNodes, run_query

SOURCE = "FROM (SELECT 1 AS id, 1 AS n) t"


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        yield nodes.start_node()


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-9: valid SQL is refused")
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT generate_series(1, 1) AS id {SOURCE} ORDER BY -id",
        f"SELECT DISTINCT ON (id) unnest(ARRAY[1]) {SOURCE} ORDER BY id, rank() OVER ()",
        f"SELECT DISTINCT ON (id) *, unnest(ARRAY[1]) {SOURCE} ORDER BY id, 2",
        f"SELECT generate_series(generate_series(generate_series(1, id), id), n) {SOURCE}",
    ],
)
def test_query_returns_one_row(node, sql):
    assert len(run_query(node, sql)) == 1
