"""Names that mean something else than in PostgreSQL. Each test is expected to fail."""

import psycopg
import pytest
from local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        trips = {"city": ["Oslo", "Rome"], "stops": [[{"city": "Lyon"}], []]}
        nodes.write_table("public.trips", trips)
        nodes.write_table("public.legs", {"city": ["Oslo"], "destination": [{"city": "Lyon"}]})
        nodes.write_table("archive.trips", {"city": ["Oslo", "Bern"]})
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-58: it means another column")
@pytest.mark.parametrize(
    "sql",
    [
        """SELECT city FROM archive.trips WHERE EXISTS
           (SELECT FROM trips WHERE trips.city = shoal.archive.trips.city)""",
        """SELECT city FROM trips destination WHERE EXISTS
           (SELECT FROM legs WHERE legs.city = destination.city)""",
    ],
    ids=["catalog_name", "alias_of_a_struct_column"],
)
def test_qualified_name_means_the_outer_table(node, sql):
    assert run_query(node, sql) == [("Oslo",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-58: the keys count as one")
def test_rollup_keeps_two_spellings_of_an_expression_apart(node):
    sql = "SELECT t.n + 1, n + 1 FROM (SELECT 1 AS n) t GROUP BY ROLLUP (1, 2)"
    assert (2, None) in run_query(node, sql)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-58: the sort key is dropped")
def test_distinct_on_sorts_by_an_alias_of_the_merged_column(node):
    sql = """SELECT DISTINCT ON (k) k AS id, p.* FROM generate_series(1, 3) o (k)
             LEFT JOIN (SELECT 9 AS k) p USING (k) ORDER BY k, id"""
    rows = [run_query(node, f"{sql} {direction}") for direction in ["ASC", "DESC"]]
    assert rows == [[(1, None)], [(3, None)]]


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-42: valid SQL is refused")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT shoal.public.trips.city FROM trips JOIN archive.trips USING (city)",
        """SELECT n.*, unnest(ARRAY[1]) FROM (SELECT 1 AS id, 2 AS amount) o
           JOIN (SELECT 1 AS id, 3 AS amount) n USING (id) ORDER BY amount""",
    ],
    ids=["catalog_name", "sort_key_beside_unnest"],
)
def test_join_with_using_returns_one_row(node, sql):
    assert len(run_query(node, sql)) == 1
