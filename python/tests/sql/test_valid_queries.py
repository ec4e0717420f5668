"""Queries that PostgreSQL answers, over columns that the sqllogictest tables lack."""

import pytest

from support.local_nodes import LocalNodes, connect_postgres, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as cluster:
        addresses = [{"city": city, "zip": 1} for city in ("Oslo", "Lyon", "Bonn")]
        cluster.write_table("public.sites", {"id": [1, 2, 3], "address": addresses})
        cluster.write_table("public.visits", {"site_id": [2, 3]})
        yield cluster.start_node()


def test_struct_field_above_a_limit_and_beside_a_subquery(node):
    sql = (
        "SELECT (address).city FROM (SELECT * FROM sites ORDER BY id LIMIT 2) t "
        "WHERE id IN (SELECT site_id FROM visits)"
    )
    assert run_query(node, sql) == [("Lyon",)]


def test_position_of_a_struct_in_an_array(node):
    sql = "SELECT array_position(ARRAY[address], address) FROM sites WHERE id = 1"
    assert run_query(node, sql) == [(1,)]


@pytest.mark.parametrize(
    ("sql", "expected_names"),
    [
        ("SELECT address.city, s.address.zip FROM sites s", ["city", "zip"]),
        ("SELECT city FROM (SELECT address.city FROM sites) t", ["city"]),
        ("SELECT t.city FROM (SELECT *, address.city FROM sites) t", ["city"]),
        (
            "SELECT * FROM (SELECT c.*, address.city FROM sites, (SELECT 1 AS city) c) t",
            ["city"] * 2,
        ),
        ("SELECT address.city FROM sites GROUP BY 1 ORDER BY city", ["city"]),
    ],
)
def test_struct_field_names_its_column(node, sql, expected_names):
    with connect_postgres(node) as connection:
        assert [column.name for column in connection.execute(sql).description] == expected_names
