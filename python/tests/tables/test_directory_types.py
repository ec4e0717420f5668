"""The columns of Parquet directories whose files or paths do not state one exact type."""

import uuid
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.errors import FeatureNotSupported

from tables.test_unusual_tables import warehouse as warehouse

NOON = datetime(2024, 3, 1, 12, tzinfo=UTC)
SPARK_KEYS = {"org.apache.spark.version": "3.5.1"}


@pytest.fixture
def name():
    return f"t_{uuid.uuid4().hex}"


def write_int96_file(warehouse, path, footer_keys, has_arrow_schema=False):
    rows = pa.table({"t": [NOON], "stop": [{"id": 1, "times": [NOON]}]})
    options = {"use_deprecated_int96_timestamps": True, "store_schema": has_arrow_schema}
    with pq.ParquetWriter(warehouse.write_text(path, ""), rows.schema, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata(footer_keys)


@pytest.mark.parametrize(
    ("footer_keys", "has_arrow_schema", "expected"),
    [
        (SPARK_KEYS, False, NOON),
        ({"org.apache.spark.sql.parquet.row.metadata": "{}"}, False, NOON),
        ({}, True, NOON),
        ({}, False, datetime(2024, 3, 1, 12)),
        ({"writer.time.zone": "UTC"}, False, datetime(2024, 3, 1, 12)),
        ({"writer.time.zone": "Asia/Tokyo"}, False, datetime(2024, 3, 1, 21)),
    ],
    ids=["spark", "early_spark", "arrow", "impala", "trino", "hive"],
)
def test_int96_has_the_meaning_that_its_writer_declares(
    warehouse, name, footer_keys, has_arrow_schema, expected
):
    write_int96_file(warehouse, f"db/{name}/a.parquet", footer_keys, has_arrow_schema)
    for zone in ["Asia/Tokyo", "America/New_York", "UTC"]:
        warehouse.connection.execute(f"SET TIME ZONE '{zone}'")
        sql = f"SELECT t, (stop).times[1] FROM db.{name} WHERE t = '{expected}'"
        assert warehouse.run_query(sql) == [(expected, expected)]


def test_undeclared_int96_beside_instants_is_an_instant(warehouse, name):
    write_int96_file(warehouse, f"db/{name}/a.parquet", {})
    write_int96_file(warehouse, f"db/{name}/b.parquet", SPARK_KEYS)
    warehouse.write_file(f"db/{name}/c.parquet", {"t": [NOON]})
    assert warehouse.run_query(f"SELECT t FROM db.{name}") == [(NOON,)] * 3


@pytest.mark.parametrize("writer", ["pyarrow", "duckdb"])
@pytest.mark.parametrize(
    "values",
    [
        pa.array([NOON, NOON + timedelta(microseconds=500), None]),
        pa.array([NOON, NOON + timedelta(days=90)], pa.timestamp("ms", "America/St_Johns")),
        pa.array([float("-inf"), -0.25, 1e-7, 5.5, 7.0, 19.0, 1e22, None]),
        pa.array([Decimal("-0.05"), Decimal("5.50"), Decimal("19.00")]),
        pa.array([9, 2**63], pa.uint64()),
        pa.array([time(6), time(6, 0, 0, 500)]),
    ],
    ids=lambda values: str(values.type),
)
def test_partition_values_keep_their_type(warehouse, name, writer, values):
    rows, directory = pa.table({"id": range(len(values)), "p": values}), warehouse.directory / "db"
    directory.mkdir(exist_ok=True)
    if writer == "pyarrow":
        pq.write_to_dataset(rows, directory / name, partition_cols=["p"])
    else:
        config = {"autoinstall_known_extensions": False, "memory_limit": "256MB", "threads": 1}
        with duckdb.connect(config=config) as connection:
            connection.register("source", rows)
            connection.sql(f"COPY source TO '{directory / name}' (FORMAT parquet, PARTITION_BY p)")
    expected = [(value,) for value in values.to_pylist()]
    assert warehouse.run_query(f"SELECT p FROM db.{name} ORDER BY p") == expected
    for index, value in enumerate(values.drop_null().to_pylist()):
        sql = f"SELECT count(*) FROM db.{name} WHERE p <= '{value}'"
        assert warehouse.run_query(sql) == [(index + 1,)]


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["2024-03-01 13%3A00%3A00.000000+01%3A00", "2024-03-01T12:00:00Z"], [NOON, NOON]),
        (["1.0E10", "Infinity"], [1e10, float("inf")]),
        (["1.1", "1.10"], None),
        (["01.5", "2.5"], None),
        (["12e4", "1234"], None),
        (["nan", "inf"], None),
    ],
)
def test_partition_text_is_typed_only_in_the_form_that_writers_print(
    warehouse, name, texts, expected
):
    for index, text in enumerate(texts):
        warehouse.write_file(f"db/{name}/p={text}/a.parquet", {"id": [index]})
    rows = warehouse.run_query(f"SELECT p FROM db.{name} ORDER BY id")
    assert rows == [(value,) for value in expected or texts]


def test_partition_that_the_files_store_as_text_is_no_fraction(warehouse, name):
    warehouse.write_file(f"db/{name}/release=1.5/a.parquet", {"release": ["1.5"], "id": [1]})
    assert warehouse.run_query(f"SELECT * FROM db.{name}") == [(1, "1.5")]


def test_names_that_differ_in_case_between_files_are_one_field(warehouse, name):
    for index, spell in enumerate([str.title, str.lower, str.upper], 1):
        stop = {spell("wait"): index}
        columns = {
            "amount": [index],
            "stop": [stop],
            "legs": [[stop]],
            "hubs": pa.array([{"a": stop}], pa.map_(pa.string(), pa.scalar(stop).type)),
        }
        columns = {spell(key): values for key, values in columns.items()}
        warehouse.write_file(f"db/{name}/{spell('day')}={index}/a.parquet", columns)
    for value in ["amount", "(stop).wait", "(legs[1]).wait", "(hubs['a']).wait", "day"]:
        assert warehouse.run_query(f"SELECT sum({value}) FROM db.{name}") == [(6,)]
        assert warehouse.run_query(f"SELECT count(*) FROM db.{name} WHERE {value} = 3") == [(1,)]


def test_names_that_differ_in_case_within_a_file_stay_distinct(warehouse, name):
    warehouse.write_file(f"db/{name}/a.parquet", {"x": [1]})
    warehouse.write_file(f"db/{name}/b.parquet", {"X": [2]})
    assert warehouse.run_query(f"SELECT sum(x) FROM db.{name}") == [(3,)]
    warehouse.write_file(f"db/{name}/c.parquet", {"x": [4], "X": [8]})
    assert warehouse.run_query(f'SELECT sum(x), sum("X") FROM db.{name}') == [(5, 10)]


def test_duration_units_are_compared_across_spellings(warehouse, name):
    for column_name, unit in [("wait", "s"), ("Wait", "ms")]:
        columns = {column_name: pa.array([1], pa.duration(unit))}
        warehouse.write_file(f"db/{name}/{unit}.parquet", columns)
    with pytest.raises(FeatureNotSupported, match="is a duration"):
        warehouse.run_query(f"SELECT sum(wait) FROM db.{name}")


def write_values(warehouse, name, values):
    for index, value in enumerate(values):
        columns = {"id": [index], "v": [value], "nested": [[{"v": value}]]}
        warehouse.write_file(f"db/{name}/{index}.parquet", columns)


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([1, 2.5, 2**60], [1.0, 2.5, 2.0**60]),
        ([Decimal("100.5"), Decimal("2.25"), 2**62], None),
        ([Decimal("0.1"), 2.5], [0.1, 2.5]),
        ([date(2024, 3, 1), datetime(2024, 3, 1, 6)], [datetime(2024, 3, 1, it) for it in (0, 6)]),
        ([b"a", "b"], ["a", "b"]),
    ],
)
def test_types_that_differ_between_files_widen(warehouse, name, values, expected):
    write_values(warehouse, name, values)
    for value in expected or values:
        sql = f"SELECT v, (nested[1]).v FROM db.{name} WHERE v = '{value}'"
        assert warehouse.run_query(sql) == [(value, value)]


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([1, "a"], r"1\.parquet, which cannot be merged"),
        ([NOON, datetime(2024, 3, 1)], "cannot be merged"),
        ([0.5, 2**53 + 1], r"1\.parquet: .*an integer has no exact value"),
    ],
)
def test_types_that_do_not_widen_refuse_only_their_column(warehouse, name, values, message):
    write_values(warehouse, name, values)
    assert warehouse.run_query(f"SELECT sum(id) FROM db.{name}") == [(1,)]
    for sql in ["SELECT * FROM {}", "SELECT max(v) FROM {}", "SELECT (nested[1]).v FROM {}"]:
        with pytest.raises(FeatureNotSupported, match=message):
            warehouse.run_query(sql.format(f"db.{name}"))


def test_duckdb_integers_with_deltas_of_33_bits(warehouse, name):
    code = "((hash(range) % 4294967296)::bigint - 2147483648)::int"
    values = f"""SELECT range AS id, {code} AS code, if(range % 7 = 0, NULL, code) AS nullable,
        [code, NULL, -1 - code] AS codes, (hash(range) % 4294967296)::uinteger AS unsigned,
        if(range < 2500, range::int, code) AS mixed,
        (3232235520 + range)::uinteger AS address FROM range(5001)"""
    path = warehouse.write_text(f"db/{name}/a.parquet", "")
    duckdb.sql(f"COPY ({values}) TO '{path}' (PARQUET_VERSION V2)")
    assert "DELTA_BINARY_PACKED" in pq.read_metadata(path).row_group(0).column(1).encodings
    rows = warehouse.run_query(f"SELECT * FROM db.{name} ORDER BY id")
    assert rows == duckdb.sql(values).fetchall()
