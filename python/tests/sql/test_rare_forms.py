"""Rare queries that need several nodes, a table of their own or a session."""

import pytest

from support.local_nodes import LocalNodes, connect_postgres

ROW_COUNT = 1000


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("rare_forms")) as nodes:
        nodes.write_table("public.pg_orders", {"id": range(ROW_COUNT), "at": [2] * ROW_COUNT})
        for index in range(8):
            columns = {"id": range(ROW_COUNT), "at": [1] * ROW_COUNT, "price": [index] * ROW_COUNT}
            nodes.write_table(f"public.quotes.{index}", columns)
        for _ in range(2):
            nodes.start_node("--test-switch=tiny-tasks", "--test-switch=shuffle-joins")
        nodes.wait_for_members()
        with connect_postgres(nodes.nodes[0]) as connection:
            yield connection


def test_with_query_with_an_asof_join_is_evaluated_once(connection):
    sql = """WITH priced AS (SELECT o.id, price FROM public.pg_orders o
            ASOF JOIN quotes q MATCH_CONDITION (o.at >= q.at) ON o.id = q.id)
        SELECT count(*) FROM (TABLE priced EXCEPT TABLE priced) t"""
    plan = "\n".join(it for (it,) in connection.execute(f"EXPLAIN {sql}"))
    assert plan.count("AsOfJoinExec") == 1
    assert connection.execute(sql).fetchall() == [(0,)]


def test_table_whose_name_starts_like_those_of_pg_catalog(connection):
    assert connection.execute("SELECT count(*) FROM pg_orders").fetchall() == [(ROW_COUNT,)]


def test_declared_character_parameter_keeps_its_length(connection):
    connection.execute("PREPARE compare (char(3)) AS SELECT $1 = 'ab', length($1)")
    assert connection.execute("EXECUTE compare ('ab ')").fetchall() == [(True, 2)]
