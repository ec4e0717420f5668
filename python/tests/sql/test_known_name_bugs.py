"""Names that are refused or mean another column. Each test is expected to fail."""

import psycopg
import pytest

from support.local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        trips = {"stops": [[{"city": "Lyon"}]], "destination": [{"city": "Lyon"}]}
        nodes.write_table("public.trips", trips)
        yield nodes.start_node()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-47: * selects the struct")
def test_wildcard_selects_the_fields_of_an_element_that_is_also_a_value(node):
    sql = """SELECT (SELECT city FROM (SELECT * FROM unnest(stops) s WHERE s IS NOT NULL) u)
             FROM trips, (SELECT 'Oslo' AS city) c"""
    assert run_query(node, sql) == [("Lyon",)]


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-9: valid SQL is refused")
@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT *, 1 AS id FROM (SELECT 2 AS id) u",
        "SELECT FROM unnest(stops) stops WHERE stops.city = 'Lyon' AND cardinality(stops) = 1",
        "SELECT shoal.public.trips.destination.city FROM (SELECT 1) destination",
        'SELECT u.id, u.id AS "u.id" FROM (SELECT 2 AS id) u',
    ],
    ids=["repeated_name", "outer_column_with_the_alias_of_unnest", "five_parts", "dotted_alias"],
)
def test_subquery_returns_a_row(node, subquery):
    assert run_query(node, f"SELECT 1 FROM trips WHERE EXISTS ({subquery})") == [(1,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-80: keys are matched differently"
)
@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        (
            "SELECT 'all'::text, count(*) FROM trips WHERE false"
            " GROUP BY ROLLUP (1) HAVING 'all'::text IS NOT NULL",
            [],
        ),
        (
            "SELECT (id + 1)::int a FROM (SELECT 1::int id) t GROUP BY GROUPING SETS (a, id + 1)",
            [(2,), (2,)],
        ),
        (
            "SELECT id::int a FROM (SELECT 1::int id) t GROUP BY DISTINCT GROUPING SETS (a, id)",
            [(1,)],
        ),
    ],
    ids=["constant_in_having", "redundant_cast_of_arithmetic", "redundant_cast_in_distinct_sets"],
)
def test_keys_of_grouping_sets_are_matched_as_in_postgresql(node, sql, expected_rows):
    assert run_query(node, sql) == expected_rows


@pytest.mark.xfail(strict=True, raises=psycopg.DataError, reason="PROM-73: ln reads the other key")
def test_condition_on_a_join_key_reads_only_that_column(node):
    sql = """SELECT m FROM (VALUES (0), (2)) a (m), (VALUES (1), (2)) b (n)
             WHERE m = n AND ln(n) > 0"""
    assert run_query(node, sql) == [(2,)]
