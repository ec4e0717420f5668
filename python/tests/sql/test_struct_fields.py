"""The field of a struct is not taken for a column of the same name."""

import pytest

from support.local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        trips = {
            "city": ["Oslo", "Rome"],
            "destination": [{"city": "Bern", "dock": {"id": 1}}] * 2,
            "stops": [[{"city": "Lyon"}], [{"city": "Bonn"}]],
        }
        nodes.write_table("public.trips", trips)
        yield nodes.start_node()


@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        (
            "SELECT destination.city, count(*) FROM trips"
            " GROUP BY ROLLUP (destination.city, city) ORDER BY 1, 2",
            [("Bern", 1), ("Bern", 1), ("Bern", 2), (None, 2)],
        ),
        (
            "SELECT DISTINCT ON (destination.city, city) city FROM trips"
            " ORDER BY destination.city, city DESC",
            [("Rome",), ("Oslo",)],
        ),
        (
            "SELECT DISTINCT (SELECT destination.City), (SELECT t.destination.dock.id)"
            " FROM trips t",
            [("Bern", 1)],
        ),
        (
            "SELECT city FROM trips"
            " WHERE EXISTS (SELECT * FROM unnest(stops) stops WHERE city = 'Lyon')",
            [("Oslo",)],
        ),
        (
            "SELECT (SELECT max(city) FROM unnest(t.stops) stops), cardinality(stops)"
            " FROM trips t ORDER BY 1",
            [("Bonn", 1), ("Lyon", 1)],
        ),
        (
            "SELECT s, s.city, trips.city FROM trips, unnest(stops) s ORDER BY 2 LIMIT 1",
            [({"city": "Bonn"}, "Bonn", "Rome")],
        ),
        (
            "WITH destination AS (SELECT destination.city FROM trips"
            " GROUP BY ROLLUP (destination.city, city)) SELECT count(*) FROM destination",
            [(4,)],
        ),
        (
            "SELECT count(*) FROM (SELECT destination.city FROM trips"
            " GROUP BY ROLLUP (destination.city, city)) destination",
            [(4,)],
        ),
        (
            "SELECT s.city AS s FROM trips t, unnest(t.stops) s"
            " WHERE EXISTS (SELECT FROM unnest(stops) i WHERE city = 'Lyon') ORDER BY s",
            [("Lyon",)],
        ),
        (
            "SELECT city AS s FROM (SELECT stops FROM trips) t, unnest(stops) s"
            " GROUP BY s ORDER BY s",
            [("Bonn",), ("Lyon",)],
        ),
        (
            "SELECT city FROM trips WHERE cardinality(stops) > 0"
            " AND EXISTS (SELECT * FROM unnest(stops) stops WHERE city = 'Lyon')",
            [("Oslo",)],
        ),
        (
            "SELECT t.destination.city, t.destination.dock.id, destination.city FROM trips t,"
            " (SELECT 'Graz' AS city) destination, (SELECT 2 AS id) dock"
            " GROUP BY t.destination.city, 2, 3",
            [("Bern", 1, "Graz")],
        ),
        (
            "SELECT t.dock.ids[1], dock.ids[1] FROM (SELECT d AS dock"
            " FROM (SELECT ARRAY[1] AS ids) d) t, (SELECT ARRAY[2] AS ids) dock",
            [(1, 2)],
        ),
        (
            "SELECT (SELECT city FROM (SELECT * FROM unnest(stops) s WHERE s IS NOT NULL) u)"
            " FROM trips ORDER BY 1",
            [("Bonn",), ("Lyon",)],
        ),
        (
            "SELECT DISTINCT (SELECT shoal.public.trips.destination.city"
            " FROM (SELECT 1) destination) FROM trips",
            [("Bern",)],
        ),
    ],
    ids=[
        "rollup",
        "distinct_on",
        "outer",
        "alias_of_argument",
        "alias_of_outer",
        "whole_element",
        "cte_of_that_name",
        "outer_item_of_that_name",
        "sorted_alias",
        "grouped_alias",
        "wildcard_in_exists",
        "joined_item_of_that_name",
        "subscript_of_that_name",
        "wildcard_of_whole_element",
        "five_parts",
    ],
)
def test_name_means_the_field(node, sql, expected_rows):
    assert run_query(node, sql) == expected_rows
