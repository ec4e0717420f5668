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
        ("ARRAY[c] || c", [["a  "] * 2, ["a  "] * 2, [None] * 2]),
        ("array_append(ARRAY[d], 'x')", [["a    ", "x"], ["b    ", "x"], ["é    ", "x"]]),
        ("array_remove(ARRAY[c, d], 'b ')", [["a  ", "a    "], ["a  "], [None, "é    "]]),
        ("array_replace(ARRAY[c], 'a ', 'x')", [["x"], ["x"], [None]]),
        ("array_position(ARRAY[c, d], 'b ')", [None, 2, None]),
        ("(ARRAY[c] || d)[2] = 'b '", [False, True, False]),
        ("c = lag(v, 0) OVER () AND c = (ARRAY[v] || v)[2]", [True, True, None]),
        ("c = ANY(array_agg(v) OVER (PARTITION BY id))", [True, True, None]),
        ("c = max(v) OVER (PARTITION BY id)", [True, False, None]),
        ("c = coalesce(v, c) AND c = coalesce(v, s)", [True, True, None]),
        ("c = coalesce(s, v)", [True, False, None]),
        ("c <> ALL('{\"a \"}'::varchar[])", [False, False, None]),
        ("c = ANY(ARRAY['a '])", [False, False, None]),
        ("c IN ((SELECT s FROM t WHERE id = 2), 'x')", [True, True, None]),
        ("c IN ((SELECT u.s FROM t u WHERE u.id = t.id), 'x')", [True, False, None]),
        ("ARRAY[s, 'abcde']::char(4)[]", [["a   ", "abcd"]] * 2 + [[None, "abcd"]]),
        ("c = ANY(ARRAY['a ']::char(4)[])", [True, True, None]),
        ("ARRAY[c] = '{\"a \"}'", [True, True, False]),
        ("(SELECT x = y FROM (SELECT ROW(c) x, ROW(d) y) u)", [True, False, False]),
        ("(ROW(c, id)).f1 = 'a '", [True, True, None]),
        ("nullif('a ', c)", [None, None, "a "]),
        ("nullif(c, s)", [None, "a", None]),
        ("c = nullif(v, 'x')", [True, False, None]),
    ],
)
def test_expression_has_the_value_of_postgres(connection, expression, expected):
    rows = fetch_rows(connection, f"SELECT {expression} FROM t ORDER BY id")
    assert [it for (it,) in rows] == expected


def test_parameter_declared_as_text_keeps_its_trailing_spaces(connection):
    assert connection.execute("SELECT id FROM t WHERE c = %b", ["a  "]).fetchall() == []


@pytest.mark.parametrize("type_list", ["", "(varchar)", "(char(3))"])
def test_other_parameter_ignores_its_trailing_spaces(connection, type_list):
    connection.execute(f"PREPARE p {type_list} AS SELECT count(*) FROM t WHERE c = $1")
    rows = fetch_rows(connection, "EXECUTE p ('a  ')")
    connection.execute("DEALLOCATE p")
    assert rows == [(2,)]


def test_parameter_matches_in_the_type_that_it_is_described_with(connection):
    sql = b"SELECT id FROM t WHERE c = $1"
    connection.pgconn.prepare(b"", sql)
    type_oid = connection.pgconn.describe_prepared(b"").param_type(0)
    assert connection.pgconn.exec_params(sql, [b"a  "], [type_oid]).ntuples == 2


def test_map_keeps_the_types_of_its_entries(connection):
    sql = "SELECT m['a '], map_keys(m) FROM (SELECT map_agg(c, d) m FROM t WHERE id = 1) s"
    assert fetch_rows(connection, sql) == [("a    ", ["a  "])]
    sql = "SELECT (make_map(c, d))[v] = 'b ' FROM t WHERE id = 2"
    assert fetch_rows(connection, sql) == [(True,)]


def test_array_declared_as_text_keeps_its_trailing_spaces(connection):
    assert connection.execute("SELECT id FROM t WHERE c = ANY(%b)", [["a  "]]).fetchall() == []


@pytest.mark.parametrize(
    "condition", ["c = ANY($1)", "c <> ALL($1) IS FALSE", "ARRAY[c] && $1", "ARRAY[c] = $1"]
)
def test_array_matches_in_the_type_that_it_is_described_with(connection, condition):
    sql = f"SELECT id FROM t WHERE {condition}".encode()
    connection.pgconn.prepare(b"", sql)
    type_oid = connection.pgconn.describe_prepared(b"").param_type(0)
    for type_oids in ([type_oid], None):
        assert connection.pgconn.exec_params(sql, [b'{"a  "}'], type_oids).ntuples == 2


def test_map_is_printed_with_its_padding(connection):
    sql = "SELECT map_agg(c, d), to_json(make_map(1, array_agg(c)))::text FROM t WHERE id = 1"
    assert fetch_rows(connection, sql) == [({"a  ": "a    "}, '{"1":["a  "]}')]


@pytest.mark.parametrize("table", ["db.arrays", "pg_temp.arrays"])
@pytest.mark.parametrize("definition", ["(x char(3)[])", "AS SELECT ARRAY[c] AS x FROM t LIMIT 0"])
def test_array_column_keeps_the_type(connection, table, definition):
    connection.execute(f"CREATE OR REPLACE TABLE {table} {definition}")
    connection.execute(f"INSERT INTO {table} VALUES (ARRAY['a', 'b    ', NULL])")
    sql = f"SELECT x, x[1] = 'a ', 'b ' = ANY(x) FROM {table}"
    assert fetch_rows(connection, sql) == [(["a  ", "b  ", None], True, True)]
    with pytest.raises(DataError, match="too long"):
        connection.execute(f"INSERT INTO {table} VALUES (ARRAY['abcd'])")


def test_view_keeps_the_type_of_an_array(connection):
    connection.execute("CREATE OR REPLACE TABLE db.listed AS SELECT ARRAY['a'::char(3)] AS x")
    connection.execute("CREATE OR REPLACE VIEW db.listed_view AS SELECT x FROM db.listed")
    assert fetch_rows(connection, "SELECT x, x[1] = 'a ' FROM db.listed_view") == [(["a  "], True)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM (SELECT x FROM u UNION SELECT x FROM u) s",
        "SELECT count(*) FROM (SELECT ROW(c) FROM t INTERSECT SELECT ROW(d) FROM t) s",
        "SELECT count(DISTINCT x) FROM u",
        "SELECT count(DISTINCT ARRAY[x]) FROM u",
        "SELECT cardinality(array_agg(DISTINCT x)) FROM u",
        "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY x) r FROM u) s",
    ],
)
def test_rows_that_differ_in_their_padding_are_one_value(connection, query):
    rows = "SELECT ROW(c) x FROM t WHERE id = 1 UNION ALL SELECT ROW(d) FROM t WHERE id = 1"
    assert fetch_rows(connection, f"WITH u AS ({rows}) {query}") == [(1,)]


def test_union_of_rows_keeps_the_padding_of_each(connection):
    sql = """SELECT x::text FROM (SELECT id, ROW(s) x FROM t UNION ALL SELECT id, ROW(c) FROM t
        UNION ALL SELECT id, ROW(d) FROM t) u WHERE id = 1 ORDER BY 1"""
    assert fetch_rows(connection, sql) == [('("a    ")',), ('("a  ")',), ("(a)",)]


def test_extreme_row_keeps_the_type(connection):
    assert fetch_rows(connection, "SELECT min_by(c, id) FROM t") == [("a  ",)]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT c FROM t WHERE false UNION ALL SELECT v FROM t WHERE id = 2", "a "),
        ("SELECT (c, id) = ('a ', 1) FROM t WHERE id = 1", True),
        ("SELECT contains(array_agg(c), 'a ') AND max(c) = 'a ' FROM t", True),
        ("SELECT (ARRAY[c] || v)[2] FROM t WHERE id = 2", "a "),
        ("SELECT lag(v, 0, 'x') IGNORE NULLS OVER (ORDER BY id) FROM t WHERE id = 3", None),
    ],
)
def test_trinos_dialect_ignores_only_the_padding(connection, sql, expected):
    with connection.transaction():
        connection.execute("SET LOCAL shoal.dialect = 'trino'")
        assert fetch_rows(connection, sql) == [(expected,)]


def test_saved_result_keeps_the_type(connection):
    notices = []
    connection.add_notice_handler(lambda it: notices.append(it.message_primary))
    connection.execute("SELECT id, c, v FROM t")
    saved = f"query_result('{notices[-1].removeprefix('query_id=')}')"
    sql = f"SELECT id, c FROM {saved} WHERE c = 'a' AND c = v AND c IN (SELECT c FROM t) ORDER BY 1"
    assert fetch_rows(connection, sql) == [(1, "a  "), (2, "a  ")]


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it from text")
def test_varchar_column_without_a_rule_ignores_its_trailing_spaces(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE db.released AS SELECT 'a '::varchar AS v")
        # Commit 1ef05d79 wrote no rules.
        with cluster.load_table("db.released").transaction() as transaction:
            transaction.remove_properties("shoal.column-rules")
        assert fetch_rows(connection, "SELECT v = 'a'::char(3) FROM db.released") == [(True,)]


def replace_and_roll_back(cluster, connection, name, columns, new_columns):
    connection.execute(f"CREATE TABLE {name} AS SELECT {columns}")
    snapshot_id = cluster.load_table(name).current_snapshot().snapshot_id
    cluster.load_table(name).manage_snapshots().create_branch(snapshot_id, "old").commit()
    connection.execute(f"CREATE OR REPLACE TABLE {name} AS SELECT {new_columns}")
    cluster.load_table(name).manage_snapshots().set_current_snapshot(snapshot_id).commit()


def test_rollback_restores_the_types_of_its_snapshot(cluster):
    name = "db.restored"
    with cluster.connect() as connection:
        replace_and_roll_back(cluster, connection, name, "'a '::text AS c", "'b'::char(3) AS c")
        assert fetch_rows(connection, f"TABLE {name}") == [("a ",)]
        cluster.load_table(name).append(pa.table({"c": ["b "]}))
        cluster.load_table(name).append(pa.table({"c": ["c "]}), branch="old")
        assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == [("a ",), ("b ",)]
        sql = f"SELECT c FROM {name} FOR VERSION AS OF 'old' ORDER BY 1"
        assert fetch_rows(connection, sql) == [("a ",), ("c ",)]
        connection.execute(f"CREATE OR REPLACE TABLE {name} AS SELECT 'd'::char(3) AS c")
        assert fetch_rows(connection, f"TABLE {name}") == [("d  ",)]
        assert fetch_rows(connection, sql) == [("a ",), ("c ",)]


def test_write_after_a_rollback_and_another_engines_append_keeps_the_restored_rules(cluster):
    name = "db.restored_and_appended"
    with cluster.connect() as connection:
        replace_and_roll_back(cluster, connection, name, "'a '::text AS c", "'b'::char(3) AS c")
        cluster.load_table(name).append(pa.table({"c": ["b "]}))
        connection.execute(f"INSERT INTO {name} VALUES ('c '), ('longer')")
        expected = [("a ",), ("b ",), ("c ",), ("longer",)]
        assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == expected


def test_write_after_a_rollback_keeps_the_restored_rules(cluster):
    name, time = "db.rewritten", "'2020-01-01 00:00:00.7'"
    columns = f"'a'::char(3) AS c, {time}::timestamp(0) AS at, 1.25::numeric(38, 2) AS n"
    new_columns = f"'a'::text AS c, {time}::timestamp AS at, sum(1.25::numeric(30, 2)) AS n"
    with cluster.connect() as connection:
        new_columns += ", 'x'::char(2) AS added"
        replace_and_roll_back(cluster, connection, name, columns, new_columns)
        connection.execute(f"INSERT INTO {name} VALUES ('b', {time}, 1.255, 'y')")
        table = cluster.load_table(name)
        earlier_ids = [it.snapshot_id for it in table.snapshots()][:-1]
        table.manage_snapshots().remove_branch("old").commit()
        table.maintenance.expire_snapshots().by_ids(earlier_ids).commit()
        sql = f"SELECT c, at::text, n::text, added FROM {name} WHERE c = 'b '"
        assert fetch_rows(connection, sql) == [("b  ", "2020-01-01 00:00:01", "1.26", "y ")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no snapshot shows the rollback")
def test_rollback_outlasts_the_expiry_of_its_snapshot(cluster):
    name = "db.expired"
    with cluster.connect() as connection:
        replace_and_roll_back(cluster, connection, name, "'a '::text AS c", "'b'::char(3) AS c")
        table = cluster.load_table(name)
        earlier_ids = [it.snapshot_id for it in table.snapshots()]
        table.append(pa.table({"c": ["b "]}))
        table.manage_snapshots().remove_branch("old").commit()
        table.maintenance.expire_snapshots().by_ids(earlier_ids).commit()
        assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == [("a ",), ("b ",)]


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
