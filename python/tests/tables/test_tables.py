"""A cluster reads what pyiceberg and PyArrow wrote to the S3 stand-in, or names the bad file."""

from collections.abc import Callable, Iterator
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import Table
from pyiceberg.types import LongType, StringType

from shoal_tpch import commit_deletes, publish_table

BUCKET = "tables"
WAREHOUSE_URL = f"s3://{BUCKET}/warehouse"
ROW_COUNT = 60

RunQuery = Callable[[str], list[tuple]]


@pytest.fixture(scope="module")
def catalog(stand_in, tmp_path_factory: pytest.TempPathFactory) -> SqlCatalog:
    stand_in.create_bucket(BUCKET)
    uri = f"sqlite:///{tmp_path_factory.mktemp('catalog') / 'catalog.db'}"
    properties = stand_in.get_iceberg_properties()
    catalog = SqlCatalog("tables", uri=uri, warehouse=WAREHOUSE_URL, **properties)
    catalog.create_namespace("db")
    return catalog


@pytest.fixture(scope="module")
def run_query(stand_in, catalog, start_cluster) -> Iterator[RunQuery]:
    with (
        start_cluster(WAREHOUSE_URL, node_count=3, store=stand_in) as cluster,
        psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
    ):
        yield lambda sql: connection.execute(sql).fetchall()


def create_rows(start: int = 0) -> pa.Table:
    ids = range(start, start + ROW_COUNT)
    epoch = datetime(1969, 12, 31, tzinfo=UTC)
    return pa.table(
        {
            "id": pa.array(ids, pa.int32()),
            "city": [["Oslo", "a/b=c %20", "Zürich", None][index % 4] for index in ids],
            "day": [date(1969, 12, 1) + timedelta(days=index * 7) for index in ids],
            "time": [epoch + timedelta(minutes=index * 50) for index in ids],
            "price": pa.array([Decimal(index - 30) / 4 for index in ids], pa.decimal128(9, 2)),
        }
    )


def create_table(catalog: SqlCatalog, name: str, schema: pa.Schema, **properties: str) -> Table:
    location = f"{WAREHOUSE_URL}/db/{name}"
    return catalog.create_table(f"db.{name}", schema, location=location, properties=properties)


def convert_to_tuples(rows: pa.Table) -> list[tuple]:
    return sorted((tuple(row.values()) for row in rows.to_pylist()), key=lambda row: row[0])


def list_data_files(table: Table) -> list[str]:
    return [task.file.file_path for task in table.scan().plan_files()]


# In format 1, pyiceberg cannot partition by a column that an earlier spec used.
@pytest.mark.parametrize(("format_version", "spec_count"), [("1", 2), ("2", 4)])
def test_evolved_partitions_give_the_rows_that_were_written(
    catalog, run_query, format_version, spec_count
):
    name = f"partitioned_{format_version}"
    table = create_table(catalog, name, create_rows().schema, **{"format-version": format_version})
    specs = [
        [("city", "identity"), ("day", "year")],
        [("id", "bucket[3]"), ("time", "day")],
        [("city", "truncate[2]"), ("price", "truncate[1000]"), ("day", "month")],
        [("time", "hour")],
    ]
    for index, spec in enumerate(specs[:spec_count]):
        with table.update_spec() as update:
            for field in table.spec().fields:
                if str(field.transform) != "void":
                    update.remove_field(field.name)
        with table.update_spec() as update:
            for column, transform in spec:
                update.add_field(column, transform, f"{column}_{index}")
        table.append(create_rows(index * ROW_COUNT))
    publish_table(table)

    batches = [create_rows(index * ROW_COUNT) for index in range(spec_count)]
    rows = convert_to_tuples(pa.concat_tables(batches))
    assert run_query(f"SELECT * FROM db.{name} ORDER BY id") == rows
    for row in rows[1::40]:
        for index, column in enumerate(batches[0].column_names):
            sql = f"SELECT * FROM db.{name} WHERE {column} = '{row[index]}' ORDER BY id"
            assert run_query(sql) == [other for other in rows if other[index] == row[index]], sql


def test_filter_selects_files_in_which_a_column_is_all_null(catalog, run_query):
    rows = pa.table({"day": [1, 2], "refund": pa.array([3, None], pa.int32())})
    table = create_table(catalog, "all_null", rows.schema)
    with table.update_spec() as update:
        update.add_identity("day")
    table.append(rows)
    publish_table(table)
    assert run_query("SELECT * FROM db.all_null WHERE day = 2") == [(2, None)]


def test_nested_schema_evolution_and_time_travel(catalog, run_query):
    stop_type = pa.struct([("code", pa.int32()), ("note", pa.string())])
    schema = pa.schema([("id", pa.int32()), ("origin", stop_type), ("stops", pa.list_(stop_type))])
    table = create_table(catalog, "evolved", schema)
    stop = {"code": 7, "note": "old"}
    table.append(pa.Table.from_pylist([{"id": 1, "origin": stop, "stops": [stop]}], schema))
    first_snapshot_id = table.current_snapshot().snapshot_id
    with table.update_schema() as update:
        update.update_column("id", LongType())
        update.update_column("origin.code", LongType())
        update.rename_column("stops.element.note", "remark")
        update.delete_column("origin.note")
    with table.update_schema() as update:
        update.add_column(("origin", "note"), StringType())
    stops = [{"code": 8, "remark": "new"}]
    row = {"id": 2**40, "origin": {"code": 2**41, "note": "new"}, "stops": stops}
    table.append(pa.Table.from_pylist([row], table.schema().as_arrow()))
    publish_table(table)

    sql = "SELECT id, origin['code'], origin['note'], stops[1]['remark'] FROM db.evolved"
    assert run_query(f"{sql} ORDER BY id") == [(1, 7, None, "old"), (2**40, 2**41, "new", "new")]
    sql = f"SELECT origin['note'] FROM db.evolved FOR VERSION AS OF {first_snapshot_id}"
    assert run_query(sql) == [("old",)]


def test_deletes_apply_on_every_node(catalog, run_query):
    table = create_table(catalog, "deletes", create_rows().schema)
    for index in range(12):
        table.append(create_rows(index * ROW_COUNT))
    table.delete("id = 5")
    urls = sorted(list_data_files(table))
    commit_deletes(table, pa.table({"file_path": urls, "pos": range(len(urls))}))
    expected = [row for row in convert_to_tuples(table.scan().to_arrow()) if row[1] is not None]
    assert len(expected) > 500
    commit_deletes(table, pa.table({"city": pa.array([None], pa.string())}), [2])
    publish_table(table)

    assert run_query("SELECT * FROM db.deletes ORDER BY id") == expected
    assert run_query("SELECT count(*) FROM db.deletes") == [(len(expected),)]
    assert len(run_query("SELECT id FROM db.deletes LIMIT 500")) == 500


@pytest.mark.parametrize("kind", ["data", "manifest", "manifest_list"])
@pytest.mark.parametrize(("damage", "sqlstate"), [("missing", "58P01"), ("truncated", "XX001")])
def test_damaged_file_is_named(catalog, run_query, kind, damage, sqlstate):
    table = create_table(catalog, f"{damage}_{kind}", create_rows().schema)
    table.append(create_rows())
    table.append(create_rows(ROW_COUNT))
    snapshot = table.current_snapshot()
    url = {
        "data": list_data_files(table)[0],
        "manifest": snapshot.manifests(table.io)[0].manifest_path,
        "manifest_list": snapshot.manifest_list,
    }[kind]
    with table.io.new_input(url).open() as stream:
        content = stream.read()
    table.io.delete(url)
    if damage == "truncated":
        # An Avro header ends with the same 16 bytes as the file, and is a valid file by itself.
        length = len(content) // 2 if kind == "data" else content.index(content[-16:]) + 16
        with table.io.new_output(url).create() as output:
            output.write(content[:length])
    publish_table(table)

    with pytest.raises(psycopg.Error) as error:
        run_query(f"SELECT sum(id) FROM db.{damage}_{kind}")
    assert error.value.sqlstate == sqlstate
    assert url in str(error.value)


def test_hive_partitioned_directory_follows_its_files(run_query, stand_in):
    path, filesystem = f"{BUCKET}/warehouse/db/hive", stand_in.create_filesystem()
    for start in (0, 1000):
        rows = create_rows(start)
        pq.write_to_dataset(
            rows, path, ["city"], filesystem=filesystem, basename_template="part-{i}.parquet"
        )
        sql = "SELECT id, city, day, time, price FROM db.hive"
        expected = convert_to_tuples(rows)
        assert run_query(f"{sql} ORDER BY id") == expected
        assert run_query(f"{sql} WHERE city = 'a/b=c %20' ORDER BY id") == expected[1::4]
        assert run_query(f"{sql} WHERE city IS NULL ORDER BY id") == expected[3::4]


def test_parquet_types_that_iceberg_lacks_reach_the_client(run_query, stand_in):
    rows = pa.table(
        {
            "small": pa.array([-1], pa.int8()),
            "unsigned": pa.array([2**64 - 1], pa.uint64()),
            "nanoseconds": pa.array([1_000_001_000], pa.timestamp("ns")),
            "milliseconds": pa.array([1_001], pa.timestamp("ms", "Europe/Oslo")),
            "time": pa.array([1_000], pa.time64("ns")),
            "uuid": pa.array([bytes(range(16))], pa.uuid()),
            "absent": pa.array([None]),
        }
    )
    path = f"{BUCKET}/warehouse/db/types/a.parquet"
    pq.write_table(rows, path, filesystem=stand_in.create_filesystem())
    assert run_query("SELECT * FROM db.types") == convert_to_tuples(rows)


def test_maps_and_lists_of_structs_become_rows_and_columns(run_query, catalog):
    rows = pa.table(
        {
            "attributes": pa.array([[("owner", "x")], []], pa.map_(pa.string(), pa.string())),
            "items": [[{"sku": "a", "qty": 1}], []],
        }
    )
    table = create_table(catalog, "containers", rows.schema)
    table.append(rows)
    publish_table(table)
    for columns, source, expected_rows in [
        ("sku, i.qty", "unnest(items) i", [("a", 1)]),
        ("i.*", "unnest(items) WITH ORDINALITY i", [("a", 1, 1)]),
        ("(i).sku, i", "unnest(items) i", [("a", {"sku": "a", "qty": 1})]),
        ("item.sku", "unnest(items) t (item)", [("a",)]),
        ("b, a", "unnest(items) t (a, b)", [(1, "a")]),
        ("k, v, attributes[k]", "unnest(attributes) t (k, v)", [("owner", "x", "x")]),
        ("key, value", "unnest(map_entries(attributes))", [("owner", "x")]),
        (
            """attributes @> '{"owner": "x"}', items[1] - 'sku'""",
            "unnest(items)",
            [(True, '{"qty": 1}')],
        ),
    ]:
        assert run_query(f"SELECT {columns} FROM db.containers, {source}") == expected_rows


def test_page_with_a_wrong_checksum_is_an_error(run_query, stand_in):
    sink, value = pa.BufferOutputStream(), "a value that is stored as written"
    options = {"compression": "none", "write_statistics": False, "write_page_checksum": True}
    pq.write_table(pa.table({"text": [value]}), sink, **options)
    path = f"{BUCKET}/warehouse/db/checksum/a.parquet"
    with stand_in.create_filesystem().open_output_stream(path) as output:
        output.write(sink.getvalue().to_pybytes().replace(value.encode(), value.upper().encode()))
    with pytest.raises(psycopg.errors.DataCorrupted, match=f"{path}.*checksum"):
        run_query("SELECT * FROM db.checksum")


def test_int96_timestamps_do_not_wrap(run_query, stand_in):
    times = [datetime.fromisoformat(text) for text in ("1500-01-01", "9999-12-31 23:59:59.999999")]
    path, filesystem = f"{BUCKET}/warehouse/db/int96/a.parquet", stand_in.create_filesystem()
    rows = pa.table({"time": times})
    pq.write_table(rows, path, filesystem=filesystem, use_deprecated_int96_timestamps=True)
    assert run_query("SELECT * FROM db.int96 ORDER BY 1") == convert_to_tuples(rows)
