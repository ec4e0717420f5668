"""A Flight SQL parameter means the same in each Arrow type that can hold its value."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi

INSTANT = datetime(2025, 3, 1, 1, 2, 3, tzinfo=UTC)
STRINGS = [pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.large_string())]
BINARIES = [pa.large_binary(), pa.binary_view(), pa.binary(2)]
DECIMALS = [pa.decimal32(4, 1), pa.decimal64(4, 1), pa.decimal256(60, 1)]
LISTS = [pa.large_list(pa.large_string()), pa.list_(pa.string_view(), 1)]
INTEGERS = [pa.int8(), pa.uint8(), pa.uint16(), pa.uint32(), pa.uint64()]
# The expression, the parameter's value, its Arrow types and the expected text.
CASES = [
    ("to_json($1)", "123", STRINGS, '"123"'),
    ("length($1)", b"\0\xff", BINARIES, "2"),
    ("(SELECT payload = $1 FROM billing.samples)", b"\0\xff", BINARIES, "true"),
    ("(SELECT min(id) FROM freight.shipments WHERE id > $1)", Decimal("1.5"), DECIMALS, "2"),
    ("$1 + 1", Decimal(1200), [pa.decimal128(2, -2)], "1201"),
    ("1 - $1", 100, INTEGERS, "-99"),
    ("$1 + 1", 2**64 - 1, [pa.uint64()], str(2**64)),
    ("$1 * 2", 0.75, [pa.float16()], "1.5"),
    ("to_json($1)", ["1"], LISTS, '["1"]'),
    ("to_json($1)", {"a": "1"}, [pa.struct({"a": pa.large_string()})], '{"a":"1"}'),
    ("$1 + 1", date(2025, 2, 28), [pa.date64()], "2025-03-01"),
    ("$1", time(1, 2, 3), [pa.time32("s"), pa.time64("ns")], "01:02:03"),
    ("$1", INSTANT, [pa.timestamp("s", "Asia/Tokyo")], "2025-03-01 01:02:03+00"),
    ("$1", INSTANT.replace(tzinfo=None), [pa.timestamp("ns")], "2025-03-01 01:02:03"),
    ("$1", timedelta(seconds=90), [pa.duration("s"), pa.duration("ns")], "00:01:30"),
    ("$1 = INTERVAL '0.000001 s'", 1999, [pa.duration("ns")], "true"),
    ("$1 IS NULL", None, [pa.null(), *STRINGS, *BINARIES, *DECIMALS, *LISTS], "true"),
]


def fetch_text(cluster, expression: str, parameter: pa.Array) -> str:
    uri = f"grpc://{cluster.nodes[0]['flight']}"
    with dbapi.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT ({expression})::text", pa.record_batch({"$1": parameter}))
        return cursor.fetchone()[0]


@pytest.mark.parametrize(
    ("expression", "value", "arrow_type", "expected"),
    [(sql, value, it, expected) for sql, value, types, expected in CASES for it in types],
    ids=str,
)
def test_type_keeps_the_value(cluster, expression, value, arrow_type, expected):
    assert fetch_text(cluster, expression, pa.array([value], arrow_type)) == expected


@pytest.mark.parametrize(
    ("sql", "values", "expected"),
    [
        ("SELECT id FROM freight.shipments ORDER BY id LIMIT $1 OFFSET $1 * $2", (2, 3), [6, 7]),
        ("SELECT max(id) FROM freight.shipments WHERE id BETWEEN $1 AND $1 + $2", (3, 2), [5]),
        ("SELECT min(id) FROM freight.shipments WHERE weight > $1 * $2", (1.5, 3), [19]),
        ("SELECT -$1 + ($2 - $3)", (1.5, 2**40, 2**40), [-1.5]),
    ],
)
def test_operands_have_the_types_of_their_values(cluster, sql, values, expected):
    uri = f"grpc://{cluster.nodes[0]['flight']}"
    with dbapi.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(sql, values)
        assert [value for (value,) in cursor.fetchall()] == expected


def test_null_of_a_huge_type_is_refused(start_cluster, tmp_path):
    union = pa.sparse_union([pa.field("a", pa.int64())])
    huge_type = pa.list_(pa.list_(union, 1 << 24), 1 << 24)
    null = pa.DictionaryArray.from_arrays(pa.array([None], pa.int8()), pa.nulls(0, huge_type))
    with start_cluster(tmp_path.as_uri(), node_count=1) as cluster:
        with pytest.raises(dbapi.NotSupportedError, match=r"parameter \$1: the Arrow type"):
            fetch_text(cluster, "$1", null)
        assert fetch_text(cluster, "$1", pa.array([1])) == "1"


def test_repeated_string_is_limited(cluster):
    repeats = pa.DictionaryArray.from_arrays(pa.array([0] * 1000, pa.int8()), ["x" * 100_000])
    with pytest.raises(dbapi.Error, match="expand to more than"):
        fetch_text(cluster, "$1", pa.ListArray.from_arrays([0, 1000], repeats))


def test_parameter_is_jsonb_in_all_its_uses(cluster):
    expression = "concat($1::jsonb, ' ', $1 || '[2]')"
    assert fetch_text(cluster, expression, pa.array(["[1]"])) == "[1] [1, 2]"
