"""A column's namespace tells apart two tables of one name."""

import pytest

from support.local_nodes import LocalNodes, connect_postgres


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        nodes.write_table("public.trips", {"city": ["Oslo", "Rome"]})
        nodes.write_table("archive.trips", {"city": ["Oslo", "Bonn"]})
        yield nodes.start_node()


@pytest.mark.parametrize(
    ("sql", "expected_cities"),
    [
        (
            "SELECT city FROM archive.trips"
            " WHERE NOT EXISTS (SELECT FROM trips WHERE city = archive.trips.city)",
            ["Bonn"],
        ),
        (
            "SELECT city FROM archive.trips"
            " WHERE EXISTS (SELECT FROM trips WHERE public.trips.city = 'Rome')",
            ["Bonn", "Oslo"],
        ),
        (
            "SELECT archive.trips.* FROM public.trips"
            " JOIN archive.trips ON"
            " public.trips.city = 'Rome' AND archive.trips.city = 'Bonn'",
            ["Bonn"],
        ),
        (
            "SELECT city FROM archive.trips WHERE EXISTS"
            " (SELECT FROM public.trips, archive.trips WHERE archive.trips.city = 'Bonn')",
            ["Bonn", "Oslo"],
        ),
        (
            "SELECT public.trips.* FROM trips"
            " JOIN archive.trips ON public.trips.city = archive.trips.city",
            ["Oslo"],
        ),
        (
            "SELECT archive.trips.city FROM trips, archive.trips WHERE public.trips.city = 'Rome'"
            " AND EXISTS (SELECT WHERE public.trips.city > archive.trips.city)",
            ["Bonn", "Oslo"],
        ),
    ],
    ids=["outer", "inner", "joined", "joined_in_subquery", "joined_bare", "joined_bare_and_outer"],
)
def test_column_belongs_to_the_table_of_its_namespace(node, sql, expected_cities):
    with connect_postgres(node) as connection:
        connection.execute("SET search_path = public, archive")
        assert sorted(city for (city,) in connection.execute(sql)) == expected_cities
