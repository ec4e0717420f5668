"""A comparison does not convert a text column."""

import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("text")) as cluster:
        cluster.write_table("db.items", {"id": [1, 2, 7, 10], "code": ["007", "7", "x", "y"]})
        cluster.write_table("db.events.month=03", {"id": [1]})
        cluster.write_table("db.events.month=12", {"id": [2]})
        for index, rate in enumerate(["0.19", "0.2", "0.24", "10"]):
            cluster.write_table(f"db.invoices.vat={rate.replace('.', '%2E')}", {"id": [index]})
        for index in range(2):
            cluster.write_table(f"db.trackers.sim=8949020000123456789{index}", {"id": [index]})
        with connect_postgres(cluster.start_node()) as connection:
            yield connection


@pytest.mark.parametrize(
    "condition",
    [
        "id = %(term)s OR code = %(term)s",
        "code = %(term)s OR id = %(term)s",
        "id::int = %(term)s OR %(term)s = lower(code)",
        "id IN (%(term)s, 0) OR code IN (%(term)s, 'z')",
        "(id = %(term)s OR code = %(term)s)"
        " AND id BETWEEN %(low)s AND %(high)s AND %(low)s < %(high)s",
    ],
)
def test_parameter_is_compared_with_a_number_and_with_text(connection, condition):
    sql = f"SELECT id FROM db.items WHERE {condition} ORDER BY id"
    rows = connection.execute(sql, {"term": "7", "low": "2", "high": "10"}).fetchall()
    assert rows == [(2,), (7,)]


def test_comparison_of_text_with_a_declared_number_is_refused(connection):
    with pytest.raises(psycopg.errors.UndefinedFunction, match="cast the text"):
        connection.execute("SELECT id FROM db.items WHERE id < 3 AND code = %s", [7])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM db.events WHERE month = 3 OR month IN (4, 5)",
        "SELECT id FROM (SELECT id, month AS m FROM db.events) e WHERE m = 3",
        "WITH e AS (SELECT id, month AS m FROM db.events) SELECT id FROM e WHERE m = 3",
        "SELECT id FROM db.events GROUP BY id HAVING max(month) = 3",
        "SELECT id FROM db.events GROUP BY id HAVING max(month) FILTER (WHERE id > 0) = 3",
        "SELECT id FROM db.events GROUP BY id HAVING max_by(month, id) = 3",
        "SELECT id FROM db.events QUALIFY max(month) OVER (PARTITION BY id) = 3",
        "SELECT 1 WHERE 3 = (SELECT max(month) FROM db.events WHERE id = 1)",
        "SELECT 1 WHERE 3 = (SELECT max_by(month, id) FROM db.events WHERE id = 1)",
        "SELECT 1 WHERE 3 = (SELECT month FROM db.events ORDER BY id LIMIT 1)",
    ],
)
def test_partition_column_with_leading_zeros_is_compared_with_a_number(connection, sql):
    assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.parametrize("key", ["id % $1", "code || $1::text", "date_trunc($1, now())"])
def test_inferred_parameter_in_a_rollup_key_is_described(connection, key):
    sql = f"SELECT {key}, code, count(*) FROM db.items GROUP BY ROLLUP (1, 2)"
    connection.pgconn.prepare(b"", sql.encode())
    assert connection.pgconn.describe_prepared(b"").nfields == 3


@pytest.mark.parametrize(
    ("condition", "expected_ids"),
    [
        ("vat = 0.2", [1]),
        ("vat > 0::numeric(38, 0)", [0, 1, 2, 3]),
        ("coalesce(vat, 0::numeric(38, 0)) / 2 = 0.1", [1]),
        ("vat > 0.2", [2, 3]),
        ("vat IN (0.2, 0.3)", [1]),
        ("vat IN (SELECT 0.2)", [1]),
        ("vat = ANY (ARRAY[0.2, id * 0.0])", [1]),
        ("ARRAY[vat] = ARRAY[0.2]", [1]),
        ("coalesce(vat, 0.0) = 0.19", [0]),
    ],
)
def test_partition_column_is_not_rounded_beside_a_decimal(connection, condition, expected_ids):
    rows = connection.execute(f"SELECT id FROM db.invoices WHERE {condition} ORDER BY id")
    assert [value for (value,) in rows] == expected_ids


@pytest.mark.parametrize(
    "template",
    [
        "WHERE sim = {}",
        "WHERE sim IN (1, 2, 3, 4, {})",
        "WHERE sim IN (SELECT {})",
        "JOIN (SELECT {}::numeric(38, 0) AS sim) s USING (sim)",
    ],
)
def test_partition_column_is_compared_with_20_digits(connection, template):
    sql = f"SELECT id FROM db.trackers {template.format(89490200001234567891)}"
    assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("sql", "text"),
    [
        ("SELECT x = %b FROM (VALUES (DATE '2024-03-01')) t (x)", "2024-03-01"),
        ("SELECT x > %b FROM (VALUES (10)) t (x)", "9"),
        ("SELECT x IN (%b, 3) FROM (VALUES (10)) t (x)", "10"),
        ("SELECT x < %b FROM (VALUES (1.00::numeric(5, 2))) t (x)", "1.004"),
    ],
)
def test_parameter_that_is_declared_as_text_converts(connection, sql, text):
    assert connection.execute(sql, [text], prepare=True).fetchall() == [(True,)]
