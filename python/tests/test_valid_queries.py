"""Queries that PostgreSQL answers, over columns that the sqllogictest tables lack."""

import psycopg
import pytest
from local_nodes import LocalNodes, run_query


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


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-9: valid SQL is refused")
@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        ("SELECT key FROM visits v, json_each(row_to_json(v)) WHERE site_id = 2", [("site_id",)]),
        ("SELECT e, e.value FROM jsonb_array_elements_text('[1]') e", [("1", "1")]),
        ("SELECT generate_series(unnest(ARRAY[1]), id) FROM sites WHERE id = 1", [(1,)]),
        ("SELECT * FROM unnest(ARRAY[1], ARRAY[1]) t (a, b)", [(1, 1)]),
        ("SELECT DISTINCT ON (id) unnest(ARRAY[id]) FROM sites WHERE id = 1", [(1,)]),
    ],
)
def test_rare_syntax(node, sql, expected_rows):
    assert run_query(node, sql) == expected_rows
