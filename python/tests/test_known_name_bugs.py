"""Names that mean something else than in PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest
from local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        trips = {"city": ["Oslo", "Rome"], "stops": [[{"city": "Lyon"}], []]}
        nodes.write_table("public.trips", trips)
        yield nodes.start_node()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-47: the structs stay whole")
def test_column_with_the_alias_of_unnest_does_not_hide_its_fields(node):
    sql = """SELECT city FROM trips WHERE EXISTS
             (SELECT FROM unnest(stops) stops WHERE city = 'Lyon' AND stops IS NOT NULL)"""
    assert run_query(node, sql) == [("Oslo",)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="WRONG-48: it is answered")
@pytest.mark.parametrize(
    "subquery",
    ["SELECT (SELECT city) FROM trips a, trips b", "SELECT (SELECT t.city) FROM (SELECT 1) t"],
)
def test_invalid_name_does_not_mean_an_outer_column(node, subquery):
    with pytest.raises(psycopg.ProgrammingError):
        run_query(node, f"SELECT ({subquery} LIMIT 1) FROM trips t")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-57: it is the output column")
def test_name_in_a_sorted_aggregate_means_the_merged_column(node):
    sql = """SELECT q.id FROM generate_series(1, 3) p (id) LEFT JOIN (SELECT 1 AS id) q USING (id)
             GROUP BY q.id ORDER BY count(id) DESC LIMIT 1"""
    assert run_query(node, sql) == [(None,)]


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-9: valid SQL is refused")
@pytest.mark.parametrize(
    "clause",
    [
        "WHERE EXISTS (SELECT *, t.id, 1 AS id FROM (SELECT 2 AS id) u)",
        "ORDER BY (SELECT max(n) FROM (SELECT id FROM trips) s, generate_series(1, id) u (n))",
        f"GROUP BY ROLLUP ({', '.join('id' + ' + 1' * count for count in range(1, 21))}) LIMIT 1",
    ],
    ids=["repeated_outer_name", "outer_column_in_sort_key", "nested_keys"],
)
def test_query_returns_one_row(node, clause):
    assert run_query(node, f"SELECT 1 FROM (SELECT 1 AS id) t {clause}") == [(1,)]
