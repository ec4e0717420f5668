"""Columns of type `json` and `jsonb`. The expected values are those of PostgreSQL 18."""

from itertools import count

import pyarrow as pa
import pytest
from psycopg.errors import InvalidTextRepresentation

from writes.test_temporary_objects import fetch_rows

TABLE_NUMBERS = count()


@pytest.fixture
def table(connection, request):
    name = f"{getattr(request, 'param', 'db')}.documents_{next(TABLE_NUMBERS)}"
    connection.execute(f"CREATE TABLE {name} (id int, b jsonb, j json, list jsonb[])")
    document = """'{"w":2}'"""
    connection.execute(f"INSERT INTO {name} VALUES (1, {document}, {document}, ARRAY[{document}])")
    return name


@pytest.mark.parametrize("table", ["db", "pg_temp"], indirect=True)
def test_column_has_the_operators_of_its_type(connection, table):
    expressions = {
        """b = '{"w" : 2.0}' AND b IN (SELECT list[1] FROM {0})""": "true",
        """b || '{"x":1}'""": '{"w": 2, "x": 1}',
        "list[1] - 'w'": "{}",
        "b ->> 'w'": "2",
        "j": '{"w":2}',
        "jsonb_build_array(b, j, list)": '[{"w": 2}, {"w": 2}, [{"w": 2}]]',
        "to_jsonb(t) -> 'j'": '{"w": 2}',
        "(SELECT jsonb_agg(b) FROM {0})": '[{"w": 2}]',
        "(SELECT (SELECT b -> 'w') FROM {0} GROUP BY b)": "2",
    }
    items = ", ".join(f"({it.replace('{0}', table)})::text" for it in expressions)
    assert fetch_rows(connection, f"SELECT {items} FROM {table} t") == [(*expressions.values(),)]


@pytest.mark.parametrize("table", ["db", "pg_temp"], indirect=True)
@pytest.mark.parametrize(("column", "value"), [("b", "'{'"), ("j", "'{'"), ("list", "ARRAY['{']")])
def test_invalid_document_is_refused(connection, table, column, value):
    with pytest.raises(InvalidTextRepresentation):
        connection.execute(f"INSERT INTO {table} ({column}) VALUES ({value})")


def test_row_changes_merge_documents(connection, table):
    connection.execute(f"""UPDATE {table} SET b = b || '{{"a": 1}}'::jsonb""")
    connection.execute(
        f"""MERGE INTO {table} t USING (SELECT '{{"b": 2}}'::jsonb AS b) s ON t.b ? 'a'
        WHEN MATCHED THEN UPDATE SET b = t.b || s.b"""
    )
    sql = f"UPDATE {table} SET b = b || %s::jsonb"
    connection.cursor().executemany(sql, [['{"c": 3}'], ['{"w": 4}']])
    expected = [(1, '{"a": 1, "b": 2, "c": 3, "w": 4}', '{"w":2}', ['{"w": 2}'])]
    assert fetch_rows(connection, f"TABLE {table}") == expected


@pytest.mark.parametrize("pattern", ["{}", "BEGIN; {}; COMMIT"])
def test_copy_and_view_keep_the_type(connection, table, pattern):
    query = f"SELECT b, j, b - 'w' AS computed FROM {table}"
    connection.execute(pattern.format(f"CREATE TABLE {table}_copy AS {query}"))
    connection.execute(f"CREATE VIEW {table}_view AS SELECT * FROM {table}_copy")
    sql = f"SELECT jsonb_build_array(b, j, computed) FROM {table}_view"
    assert fetch_rows(connection, sql) == [('[{"w": 2}, {"w": 2}, {}]',)]


def test_column_is_accepted_as_the_text_that_listings_report(connection, table):
    sql = f"SELECT upper(b), b LIKE '%w%', length(j) FROM {table}"
    assert fetch_rows(connection, sql) == [('{"W": 2}', True, 7)]
    connection.execute("SET shoal.dialect = 'trino'")
    assert fetch_rows(connection, f"SELECT b || '.' FROM {table}") == [('{"w": 2}.',)]


def test_invalid_document_of_another_writer_can_be_replaced(cluster, connection, table):
    cluster.load_table(table).append(pa.table({"id": pa.array([2], pa.int32()), "b": ["{"]}))
    connection.execute(f"UPDATE {table} SET id = id + 1")
    connection.execute(f"UPDATE {table} SET b = '[]' WHERE id = 3")
    assert fetch_rows(connection, f"SELECT b FROM {table} ORDER BY id") == [('{"w": 2}',), ("[]",)]
