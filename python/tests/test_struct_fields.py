"""The field of a struct is not taken for a column of the same name."""

import pytest
from local_nodes import LocalNodes, run_query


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
            "SELECT s, s.city, city FROM trips, unnest(stops) s ORDER BY 2 LIMIT 1",
            [({"city": "Bonn"}, "Bonn", "Rome")],
        ),
    ],
    ids=["rollup", "distinct_on", "outer", "alias_of_argument", "alias_of_outer", "whole_element"],
)
def test_name_means_the_field(node, sql, expected_rows):
    assert run_query(node, sql) == expected_rows
