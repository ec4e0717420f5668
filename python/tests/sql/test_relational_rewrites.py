"""Rewrites that only parameters, several namespaces or large tables show."""

import numpy as np
import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres, run_query

ROW_COUNT = 200_000


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        nodes.config_path.write_text('classes.analyst.limits.memory = "32MiB"')
        nodes.write_table("db.t", {"n": np.arange(ROW_COUNT)})
        nodes.write_table("public.orders", {"id": [1, 2]})
        nodes.write_table("archive.orders", {"id": [2, 3]})
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute("SET statement_timeout = '60s'")
            yield connection


@pytest.mark.parametrize("divisor", ["$2", "2"])
def test_rollup_keys_with_equal_parameters_stay_distinct(connection, divisor):
    sql = f"""SELECT id % $1, id % {divisor} FROM orders WHERE id < $2
              GROUP BY ROLLUP (1, 2) ORDER BY 1, 2"""
    rows = psycopg.RawCursor(connection).execute(sql, [2, 2]).fetchall()
    assert rows == [(1, 1), (1, None), (None, None)]


def test_column_with_a_namespace_skips_a_table_of_another_namespace(connection):
    sql = """SELECT id FROM archive.orders
             WHERE NOT EXISTS (SELECT 1 FROM orders WHERE orders.id = archive.orders.id)"""
    assert connection.execute(sql).fetchall() == [(3,)]


def test_namespace_selects_the_row_of_one_of_two_tables_with_one_name(connection):
    sql = "SELECT DISTINCT to_json(archive.orders.*)::text FROM archive.orders"
    expected_rows = sorted(connection.execute(sql).fetchall())
    assert expected_rows
    assert sorted(connection.execute(f"{sql}, public.orders").fetchall()) == expected_rows


def test_second_element_of_array_agg_does_not_keep_its_group(connection):
    sql = """SELECT (array_agg(s ORDER BY n DESC))[2]::int, (array_agg(s ORDER BY n))[3]::int
             FROM (SELECT n, lpad(n::text, 400) AS s FROM db.t) t"""
    assert connection.execute(sql).fetchall() == [(ROW_COUNT - 2, 2)]


def test_full_join_without_a_match_is_not_quadratic(connection):
    sql = "SELECT count(*), count(a.n), count(b.n) FROM db.t a FULL JOIN db.t b ON false"
    assert connection.execute(sql).fetchall() == [(2 * ROW_COUNT, ROW_COUNT, ROW_COUNT)]


def test_limit_restricts_the_left_input_of_a_lateral_left_join(connection):
    sql = """SELECT 1 FROM db.t a LEFT JOIN LATERAL
             (SELECT a.n FROM db.t b UNION ALL VALUES (1)) c ON true LIMIT 1"""
    assert connection.execute(sql).fetchall() == [(1,)]


def test_second_element_of_many_groups_spills(binary_directory, tmp_path):
    ids = np.arange(1_000_000)
    customers = np.random.default_rng(1).permutation(ids % 150_000)
    sql = """SELECT count(x) FROM
             (SELECT (array_agg(lpad(id::text, 16) ORDER BY id))[2] AS x FROM db.t GROUP BY c) t"""
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"id": ids, "c": customers})
        assert run_query(nodes.start_node("--memory-limit=384MiB"), sql) == [(150_000,)]
