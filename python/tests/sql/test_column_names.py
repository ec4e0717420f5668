"""Result columns keep their names where a derived table or a set operation repeats one."""

import pytest

from support.local_nodes import LocalNodes, connect_postgres

PAIR = "SELECT * FROM (SELECT 1 AS id) a, (SELECT 2 AS id) b"


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with (
        LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes,
        connect_postgres(nodes.start_node()) as connection,
    ):
        yield connection


@pytest.mark.parametrize(
    ("sql", "expected_names"),
    [
        (f"SELECT * FROM ({PAIR})", ["id", "id"]),
        (f"SELECT * FROM ({PAIR}) t (x)", ["x", "id"]),
        (f"WITH w AS ({PAIR}) SELECT * FROM w", ["id", "id"]),
        (f"{PAIR} UNION {PAIR}", ["id", "id"]),
        (f"{PAIR} EXCEPT SELECT 3, 4", ["id", "id"]),
        ("SELECT * FROM unnest(ARRAY[1], ARRAY[2])", ["unnest", "unnest"]),
    ],
)
def test_repeated_name_is_kept(connection, sql, expected_names):
    cursor = connection.execute(sql)
    assert [column.name for column in cursor.description] == expected_names
    assert cursor.fetchall() == [(1, 2)]


def test_row_keeps_repeated_field_names(connection):
    rows = connection.execute(f"SELECT row_to_json(t)::text FROM ({PAIR}) t").fetchall()
    assert rows == [('{"id":1,"id":2}',)]
