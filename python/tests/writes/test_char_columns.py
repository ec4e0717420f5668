"""Columns of type `char(n)`. The expected values are those of PostgreSQL 18."""

import pyarrow as pa
import pytest
from psycopg.errors import DataError
from pyiceberg.types import IntegerType

from writes.test_temporary_objects import fetch_rows

COLUMNS = "id int, c char(3), d char(5), s text, v varchar(5)"
ROWS = "(1, 'a', 'a', 'a', 'a'), (2, 'a ', 'b', 'a ', 'a '), (3, NULL, 'é', NULL, NULL)"


@pytest.fixture(scope="module", params=["db", "pg_temp"])
def connection(cluster, request):
    with cluster.connect() as connection:
        connection.execute(f"SET search_path = db; CREATE TABLE {request.param}.t ({COLUMNS})")
        connection.execute(f"INSERT INTO t VALUES {ROWS}")
        yield connection


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("d", ["a    ", "b    ", "é    "]),
        ("c = 'a   ' AND c BETWEEN 'a ' AND 'a'", [True, True, None]),
        ("c IN ('b', NULL)", [None] * 3),
        ("c = d", [True, False, None]),
        ("c = s", [True, False, None]),
        ("c = v AND c = ANY(ARRAY[v]) AND c = 'a '::varchar", [True, True, None]),
        ("v IN (SELECT d FROM t)", [True, True, None]),
        ("s IN (d, 'a ')", [True, True, None]),
        ("v NOT IN (d, 'a')", [False, True, None]),
        ("c IN ('a '::text, 'b')", [True, True, None]),
        ("v IN ('a'::char(3), 'b')", [True, False, None]),
        ("CASE s WHEN d THEN 1 WHEN 'a ' THEN 2 END", [1, 2, None]),
        ("CASE v WHEN 'a' THEN 1 WHEN c THEN 2 END", [1, 2, None]),
        ("c LIKE 'a__' AND c !~ 'a$'", [True, True, None]),
        (
            "concat(length(d), octet_length(d), d || '.', d)",
            ["15a.a    ", "15b.b    ", "16é.é    "],
        ),
        ("to_json(t) ->> 'c'", ["a  ", "a  ", None]),
        ("(t).c = 'a'", [True, True, None]),
        ("coalesce(c, 'x')", ["a  ", "a  ", "x"]),
        ("coalesce(c, d) || '.'", ["a.", "a.", "é."]),
        ("CASE WHEN id = 1 THEN c ELSE s END", ["a", "a ", None]),
        ("lag(c, 1, 'z') OVER (ORDER BY id)", ["z", "a  ", "a  "]),
        ("max(c) OVER ()", ["a  "] * 3),
        ("(SELECT json_agg(DISTINCT c ORDER BY c) FROM t) ->> 0", ["a  "] * 3),
        ("ARRAY[c]", [["a  "], ["a  "], [None]]),
        pytest.param(
            "ARRAY[c] || c",
            [["a  "] * 2, ["a  "] * 2, [None] * 2],
            marks=pytest.mark.xfail(strict=True, reason="an array function returns text[]"),
        ),
    ],
)
def test_expression_has_the_value_of_postgres(connection, expression, expected):
    rows = fetch_rows(connection, f"SELECT {expression} FROM t ORDER BY id")
    assert [it for (it,) in rows] == expected


@pytest.mark.xfail(strict=True, reason="every text parameter is trimmed beside char(n)")
def test_parameter_declared_as_text_keeps_its_trailing_spaces(connection):
    assert connection.execute("SELECT id FROM t WHERE c = %b", ["a  "]).fetchall() == []


def test_set_operation_ignores_the_lengths(connection):
    sql = "SELECT c::text FROM (SELECT c FROM t UNION SELECT d FROM t) u ORDER BY 1"
    assert fetch_rows(connection, sql) == [("a",), ("b",), ("é",), (None,)]


@pytest.mark.parametrize("pattern", ["{}", "BEGIN; {}; COMMIT"])
def test_copy_and_view_keep_the_type(connection, pattern):
    connection.execute(pattern.format("CREATE OR REPLACE TABLE db.copied AS SELECT * FROM t"))
    connection.execute("CREATE OR REPLACE VIEW db.viewed AS SELECT id, c, v FROM db.copied")
    sql = "SELECT id, c FROM db.viewed WHERE c = v AND c = %s ORDER BY id"
    assert connection.execute(sql, ["a  "]).fetchall() == [(1, "a  "), (2, "a  ")]


def test_padded_values_of_another_writer_are_matched_grouped_and_pruned(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE db.appended (c char(3))")
        for values in (["a"], ["a ", "a     "], ["ab"]):
            cluster.load_table("db.appended").append(pa.table({"c": values}))
        sql = "SELECT c, count(*) FROM db.appended WHERE c = 'a ' GROUP BY c"
        assert fetch_rows(connection, sql) == [("a  ", 3)]
        plan = str(fetch_rows(connection, f"EXPLAIN {sql}"))
        assert "files=2 of 3" in plan


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(c) AS x FROM t",
        "SELECT lag(c) OVER (ORDER BY id) AS x FROM t WHERE id < 3",
        "SELECT CASE WHEN id = 1 THEN c END AS x FROM t",
        "SELECT c AS x FROM t WHERE id = 1 UNION ALL SELECT NULL",
    ],
)
@pytest.mark.parametrize("table", ["db.computed", "pg_temp.computed"])
def test_computed_column_has_no_length(connection, query, table):
    connection.execute(f"CREATE OR REPLACE TABLE {table} AS {query}")
    connection.execute(f"INSERT INTO {table} VALUES ('abcd'), ('a ')")
    connection.execute(f"INSERT INTO {table} SELECT d FROM t WHERE id = 1")
    rows = fetch_rows(connection, f"SELECT x FROM {table} WHERE x IN ('a', 'abcd')")
    assert sorted(it for (it,) in rows) == ["a ", "a  ", "a    ", "abcd"]


def test_choice_among_equal_lengths_keeps_the_length(connection):
    connection.execute("CREATE OR REPLACE TABLE db.chosen AS SELECT coalesce(c, c) FROM t")
    with pytest.raises(DataError, match="too long"):
        connection.execute("INSERT INTO db.chosen VALUES ('abcd')")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it gets the current column rules")
def test_rollback_restores_the_types_of_its_snapshot(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE db.restored AS SELECT 'a '::text AS c")
        snapshot_id = cluster.load_table("db.restored").current_snapshot().snapshot_id
        connection.execute("CREATE OR REPLACE TABLE db.restored AS SELECT 'b'::char(3) AS c")
        snapshots = cluster.load_table("db.restored").manage_snapshots()
        snapshots.set_current_snapshot(snapshot_id).commit()
        assert fetch_rows(connection, "SELECT c FROM db.restored") == [("a ",)]


def test_snapshot_keeps_the_types_of_its_time(cluster):
    with cluster.connect() as connection:
        queries = []
        for type_name in ["text", "char(3)", "char(4)", "text"]:
            sql = f"CREATE OR REPLACE TABLE db.history AS SELECT 'a '::{type_name} AS c"
            connection.execute(sql)
            snapshot_id = cluster.load_table("db.history").current_snapshot().snapshot_id
            queries.append(f"SELECT c, c = 'a' FROM db.history FOR VERSION AS OF {snapshot_id}")
        with cluster.load_table("db.history").update_schema() as update:
            update.add_column("added", IntegerType())
        rows = [fetch_rows(connection, sql)[0] for sql in queries]
        assert rows == [("a ", False), ("a  ", True), ("a   ", True), ("a ", False)]
