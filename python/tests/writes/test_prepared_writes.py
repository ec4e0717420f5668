"""`EXECUTE` of a prepared write in the extended protocol."""

import pytest
from psycopg import errors


def test_described_execution_of_a_write_returns_its_tag(connection):
    connection.execute("CREATE TABLE db.prepared (id int)")
    connection.execute("PREPARE add_row(int) AS INSERT INTO db.prepared VALUES ($1)")
    connection.execute("PREPARE list_rows AS SELECT id FROM db.prepared")
    # With `binary`, psycopg sends Parse, Bind, Describe and Execute.
    assert connection.execute("EXECUTE add_row(1)", binary=True).statusmessage == "INSERT 0 1"
    assert connection.execute("EXECUTE list_rows", binary=True).fetchall() == [(1,)]
    with pytest.raises(errors.InvalidSqlStatementName):
        connection.execute("EXECUTE undefined", binary=True)
