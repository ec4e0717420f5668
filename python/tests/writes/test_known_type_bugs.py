"""Open bugs of declared column types. They are in docs/known-issues.md."""

import pytest
from psycopg import errors

from support.local_nodes import LocalNodes, connect_postgres


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with (
        LocalNodes(binary_directory, tmp_path_factory.mktemp("types")) as nodes,
        connect_postgres(nodes.start_node("--allow-writes")) as connection,
    ):
        connection.execute("CREATE TABLE db.t (short char(3), long char(5), document jsonb)")
        connection.execute("INSERT INTO db.t VALUES ('a', 'a', '{}')")
        yield connection


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row stores its fields' padding")
def test_recursive_union_ignores_the_padding_of_fields(connection):
    rows = "SELECT ROW(short, 1) FROM db.t UNION SELECT ROW(long, 1) FROM r, db.t"
    sql = f"WITH RECURSIVE r AS ({rows}) SELECT count(*) FROM r"
    assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=errors.FeatureNotSupported, reason="jsonb in a row")
def test_row_with_a_jsonb_column_can_be_a_key(connection):
    sql = "SELECT count(DISTINCT (short, document)) FROM db.t"
    assert connection.execute(sql).fetchall() == [(1,)]
