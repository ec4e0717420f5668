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
