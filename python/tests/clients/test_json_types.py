"""`json` and `jsonb` in one query."""

import psycopg
import pytest

QUERY = "SELECT to_json(4) AS j, to_jsonb(5) AS b"
EXPRESSIONS = """j || '0', CASE WHEN false THEN j ELSE '{"b":1,"a":2}' END,
                 b || '0', CASE WHEN false THEN b ELSE '{"b":1,"a":2}' END"""
EXPECTED = [("40", '{"b":1,"a":2}', "[5, 0]", '{"a": 2, "b": 1}')]


@pytest.mark.parametrize(
    "template",
    [
        f"SELECT %s FROM ({QUERY}) t",
        f"SELECT %s FROM ({QUERY})",
        f"SELECT %s FROM (SELECT * FROM ({QUERY}) t ORDER BY b LIMIT 1) T",
        f"SELECT %s FROM ({QUERY} UNION ALL {QUERY}) t LIMIT 1",
        f"SELECT %s FROM (SELECT b, j FROM ({QUERY}) s) t(B, J)",
        f"SELECT %s FROM (SELECT 1) s, LATERAL ({QUERY}) t",
        f"SELECT %s FROM (SELECT (SELECT j) AS j, b FROM ({QUERY}) s) t",
        f"WITH t AS ({QUERY}) SELECT %s FROM t",
        f"WITH t(x, y) AS ({QUERY}), u AS (SELECT x AS j, y AS b FROM t) SELECT %s FROM u v",
        "SELECT %s FROM (VALUES (to_json(4), to_jsonb(5))) t(j, b)",
        f"WITH t AS MATERIALIZED ({QUERY}) SELECT %s FROM t",
        f"WITH RECURSIVE t AS ({QUERY} UNION ALL SELECT * FROM t WHERE false) SELECT %s FROM t",
        f"SELECT %s FROM (SELECT DISTINCT ON (b) j, b FROM ({QUERY}) s) t",
        f"SELECT %s FROM (SELECT (s).j, (s).b FROM (SELECT s FROM ({QUERY}) s) r) t",
        f"SELECT %s FROM (SELECT ARRAY[s] AS a FROM ({QUERY}) s) t, unnest(a) r",
        "SELECT %s FROM json_array_elements('[4]') e(j), jsonb_array_elements('[5]') f(b)",
    ],
)
def test_json_column_stays_json_beside_jsonb(connection, template):
    assert connection.execute(template % EXPRESSIONS).fetchall() == EXPECTED


def test_jsonb_column_stays_jsonb_beside_a_json_column_of_the_same_name(connection):
    sql = f"SELECT j || '0' FROM (SELECT b AS j FROM ({QUERY}) t) t"
    assert connection.execute(sql).fetchall() == [("[5, 0]",)]


@pytest.mark.parametrize(
    "template",
    [
        "unnest(ARRAY[{0}])",
        "(ARRAY[{0}])[1]",
        "first_value({0}) OVER ()",
        "any_value({0})",
        "(array_agg({0} ORDER BY b))[1]",
        "(ARRAY(SELECT {0}))[1]",
        "get_field(named_struct('j', j, 'b', b), '{0}')",
    ],
)
def test_json_stays_json_through_a_function(connection, template):
    columns = f"{template.format('j')} AS j, {template.format('b')} AS b"
    sql = f"SELECT {EXPRESSIONS} FROM (SELECT {columns} FROM ({QUERY}) s) t"
    assert connection.execute(sql).fetchall() == EXPECTED


@pytest.mark.parametrize(
    "template",
    [
        "SELECT j || '0' FROM (SELECT {call} AS j FROM {other} t) t",
        "SELECT t.j || '0' FROM {own} t, (SELECT j FROM {other} t) u",
        "SELECT t.j || '0' FROM (SELECT j FROM {other} t) u LEFT JOIN {own} t ON true",
        "SELECT j || '0' FROM {own} t WHERE EXISTS (SELECT j FROM {other} t)",
        "SELECT j || '0' FROM {own} t WHERE 1 IN (SELECT 1 FROM {other} t)",
        "SELECT j || '0' FROM {own} t WHERE 2 > ALL (SELECT 1 FROM {other} t)",
        "SELECT j || '0' FROM {own} t WHERE (SELECT true FROM {other} t)",
        "SELECT j || '0' FROM {own} t WHERE (j || '0')::text NOT IN (SELECT 'a' FROM {other} t)",
        "SELECT j || '0' FROM {own} t WHERE (j || '0')::text < ALL (SELECT 'a' FROM {other} t)",
        "SELECT (SELECT j || '0' FROM {own} t) FROM {other} t",
        "SELECT (SELECT j FROM {own} t) || '0' FROM {other} t",
        "SELECT (SELECT (SELECT t.j || '0') FROM {own} t) FROM {other} t",
        "SELECT x || '0' FROM (SELECT x FROM {own} t, LATERAL (SELECT t.j AS x) l) u, {other} t",
        "WITH a AS (SELECT j FROM {other} t) SELECT (SELECT t.j || '0') FROM {own} t, a",
        "WITH a AS {own}, b AS {other} SELECT j || '0' FROM a t WHERE EXISTS (SELECT j FROM b t)",
        "SELECT 'a' FROM {other} t WHERE false UNION ALL SELECT (j || '0')::text FROM {own} t",
    ],
)
@pytest.mark.parametrize(
    ("call", "other_call", "expected"),
    [("to_json(4)", "to_jsonb(5)", "40"), ("to_jsonb(5)", "to_json(4)", "[5, 0]")],
)
def test_column_keeps_its_type_beside_one_of_the_same_name(
    connection, template, call, other_call, expected
):
    sql = template.format(
        call=call, own=f"(SELECT {call} AS j)", other=f"(SELECT {other_call} AS j)"
    )
    assert connection.execute(sql).fetchall() == [(expected,)]


def test_parameter_is_jsonb_in_all_its_uses(connection):
    cursor = psycopg.RawCursor(connection).execute("SELECT $1::jsonb, $1 || '[2]'", ["[1]"])
    assert cursor.fetchall() == [("[1]", "[1, 2]")]
    connection.pgconn.prepare(b"", b"SELECT $1::jsonb, $1")
    assert (
        connection.pgconn.describe_prepared(b"").param_type(0) == psycopg.postgres.types["text"].oid
    )


def test_elements_of_a_json_array_are_not_quoted(connection):
    sql = """SELECT to_json(ARRAY['{"b":1}']::json[]), to_json(ARRAY['{"b":1}']::jsonb[])"""
    assert connection.execute(sql).fetchall() == [('[{"b":1}]', '[{"b": 1}]')]


def test_parameter_is_jsonb_in_all_its_uses_in_a_catalog_query(connection):
    sql = "SELECT $1::jsonb, $1 || '[2]' FROM pg_namespace LIMIT 1"
    assert psycopg.RawCursor(connection).execute(sql, ["[1]"]).fetchone() == ([1], [1, 2])


@pytest.mark.parametrize(
    "subquery",
    [
        "WITH a AS (SELECT j FROM {inner}) SELECT (SELECT t.j || '0')",
        "WITH a AS (SELECT j FROM {inner}), b AS (SELECT (SELECT t.j || '0')) SELECT * FROM b",
        "SELECT NULL FROM {inner} WHERE false UNION ALL SELECT (SELECT t.j || '0')",
        "SELECT min(j || '0') FROM (SELECT j FROM (SELECT to_json(4) AS j, to_jsonb(0)) u"
        " UNION ALL SELECT '7') v",
        "SELECT '40' FROM {inner} INTERSECT SELECT (SELECT t.j || '0')",
    ],
)
def test_outer_json_column_is_not_hidden_by_a_with_query_or_set_operand(connection, subquery):
    subquery = subquery.format(inner="(SELECT to_jsonb(5) AS j) t")
    sql = f"SELECT ({subquery}) FROM (SELECT to_json(4) AS j) t"
    assert connection.execute(sql).fetchall() == [("40",)]
