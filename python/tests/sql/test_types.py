"""Each value keeps the SQL type that the catalog or PostgreSQL gives it."""

import uuid

import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres

ADDRESSES = [
    {"city": "Oslo", "zip": 1},
    {"city": None, "zip": 2},
    {"city": None, "zip": None},
    None,
]
FIRST_UUID = uuid.UUID("c4ca4238-a0b9-2382-0dcc-509a6f75849b")
NESTING_DEPTH = 30


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("types")) as cluster:
        stops = [[address] for address in ADDRESSES]
        cluster.write_table(
            "db.shipments", {"id": [1, 2, 3, 4], "address": ADDRESSES, "stops": stops}
        )
        with connect_postgres(cluster.start_node()) as connection:
            yield connection


@pytest.mark.parametrize(
    ("condition", "expected_ids"),
    [
        ("address IS NOT NULL", [1, 2, 3]),
        ("address IS NULL", [4]),
        ("stops[1] IS NOT NULL", [1, 2, 3]),
        ("coalesce(address, stops[1]) IS NULL", [4]),
        ("""address::text = '{"city":"Oslo","zip":1}'""", [1]),
        ("""stops::text = '[{"city":null,"zip":2}]'""", [2]),
        ("ROW(id, address.city) IS NOT NULL", [1]),
        ("s IS NOT NULL", [1, 2, 3]),
        ("(ROW(id, address.zip)).f2 = 2", [2]),
    ],
)
def test_stored_struct_is_json_and_constructed_row_is_a_record(connection, condition, expected_ids):
    rows = connection.execute(f"SELECT id FROM db.shipments s WHERE {condition} ORDER BY id")
    assert [value for (value,) in rows] == expected_ids


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("array_agg(u)", [FIRST_UUID]),
        ("ARRAY[u] || u", [FIRST_UUID, FIRST_UUID]),
        ("(ARRAY[u])[1]", FIRST_UUID),
        ("unnest(ARRAY[u])", FIRST_UUID),
        ("max_by(u, 1)", FIRST_UUID),
    ],
)
def test_uuid_keeps_its_type(connection, expression, expected):
    source = "SELECT md5(id::text)::uuid AS u FROM db.shipments WHERE id = 1"
    assert connection.execute(f"SELECT {expression} FROM ({source}) t").fetchall() == [(expected,)]


@pytest.mark.parametrize(
    "expression", ["'7'::text = 7", "x = DATE '2024-01-01'", "sqrt(x)", "year(x)", "'7'::text + 1"]
)
def test_text_is_not_cast_implicitly(connection, expression):
    with pytest.raises(psycopg.errors.UndefinedFunction):
        connection.execute(f"SELECT {expression} FROM (VALUES ('2024-01-01')) t (x)")


def test_approx_distinct_meets_an_error_bound_below_that_of_its_sketch(connection):
    sql = "SELECT approx_distinct(n, 0.005) FROM generate_series(1, 100000) n"
    assert connection.execute(sql).fetchall() == [(100_000,)]


@pytest.mark.parametrize("error_bound", ["0.001", "0.5", "id"])
def test_approx_distinct_refuses_an_invalid_error_bound(connection, error_bound):
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="standard error"):
        connection.execute(f"SELECT approx_distinct(id, {error_bound}) FROM db.shipments")


# Each fallback divides by zero in the row that does not reach it.
@pytest.mark.parametrize(
    ("template", "expected"),
    [
        ("coalesce({}, 1 / (id - 1)) + 1", [1 + NESTING_DEPTH, 1 + NESTING_DEPTH]),
        ("coalesce(NULL, {}, 1 / (id - 1)) + 1", [1 + NESTING_DEPTH, 1 + NESTING_DEPTH]),
        ("coalesce(nullif(id, 1), {} + 1)", [1 + NESTING_DEPTH, 2]),
        ("CASE WHEN id = 1 THEN {} + 1 ELSE 1 / (id - 1) END", [1 + NESTING_DEPTH, 1]),
        ("CASE WHEN id = 2 THEN 1 / (id - 1) ELSE {} + 1 END", [1 + NESTING_DEPTH, 1]),
        ("CASE WHEN {} + 1 > 1 THEN id END", [1, None]),
    ],
)
def test_nested_conditionals_have_a_linear_plan(connection, template, expected):
    expression = "nullif(abs(id), 2)"
    for _ in range(NESTING_DEPTH):
        expression = template.format(expression)
    sql = f"SELECT {expression} FROM db.shipments WHERE id < 3 ORDER BY id"
    assert [value for (value,) in connection.execute(sql)] == expected
    assert str(connection.execute(f"EXPLAIN {sql}").fetchall()).count("abs(") <= NESTING_DEPTH


@pytest.mark.parametrize("template", ["array_remove({}, id)", "ARRAY[array_max({})]"])
def test_exponential_copying_of_an_argument_is_refused(connection, template):
    expression = "ARRAY[id]"
    for _ in range(NESTING_DEPTH):
        expression = template.format(expression)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="repeats an argument"):
        connection.execute(f"SELECT {expression} FROM db.shipments")
