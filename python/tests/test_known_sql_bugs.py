"""Valid statements that are refused or misnamed. Each test is expected to fail."""

import psycopg
import pytest
from local_nodes import LocalNodes, connect_postgres


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with (
        LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes,
        connect_postgres(nodes.start_node()) as connection,
    ):
        yield connection


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="PROM-9: valid SQL is refused")
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (
            "SELECT unnest(a) FROM (VALUES (2, ARRAY[5]), (1, ARRAY[7])) t(id, a) ORDER BY id",
            [(7,), (5,)],
        ),
        (
            "SELECT count(*) OVER (ORDER BY id + floor(random())) AS n"
            " FROM (SELECT 1 AS n, 2 AS id) t GROUP BY n, id + floor(random())",
            [(1,)],
        ),
    ],
    ids=["hidden_sort_key", "volatile_key_in_alias"],
)
def test_valid_statement_is_answered(connection, sql, expected):
    assert connection.execute(sql).fetchall() == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROM-9: the second name is id:1")
def test_derived_table_keeps_repeated_column_names(connection):
    cursor = connection.execute(
        "SELECT * FROM (SELECT * FROM (SELECT 1 AS id) a, (SELECT 2 AS id) b)"
    )
    assert [column.name for column in cursor.description] == ["id", "id"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-37: the keys count as one")
def test_rollup_tells_a_key_from_its_cast(connection):
    sql = """SELECT code, code::varchar FROM (SELECT 'a'::text AS code) t
             GROUP BY ROLLUP (1, 2) ORDER BY 1, 2"""
    assert connection.execute(sql).fetchall() == [("a", "a"), ("a", None), (None, None)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedColumn, reason="PROM-9")
def test_lateral_item_names_a_column_that_the_outer_query_also_has(connection):
    sql = """WITH t (id, legs) AS (VALUES (1, ARRAY[1, 2]))
             SELECT id FROM t a WHERE id IN (SELECT leg FROM t b, unnest(legs) leg)"""
    assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=psycopg.ProgrammingError, reason="PROM-9")
def test_repeated_distinct_on_key_is_sorted_once(connection):
    sql = "SELECT DISTINCT ON (a, a) b FROM (VALUES (1, 3), (1, 2)) t (a, b) ORDER BY a, b"
    assert connection.execute(sql).fetchall() == [(2,)]
