"""Values, snapshots and files whose metadata is incomplete, outdated or contradictory."""

import json
import os
import struct
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from time import sleep
from unittest.mock import patch

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from psycopg.errors import DataCorrupted, FeatureNotSupported, InvalidParameterValue
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.io.pyarrow import DataFileStatistics
from pyiceberg.manifest import write_manifest_list
from pyiceberg.table import Table

from shoal_check.cluster import run_cluster
from shoal_tpch.warehouse import commit_deletes
from support.local_nodes import make_distinct
from tables.test_unusual_tables import (
    Warehouse,
    create_three_snapshots,
    expire_parents,
    remove_totals,
)

NANOSECONDS = [-1, 1100, 1200]
EPOCH = datetime(1970, 1, 1)
SPARK_LEGACY = {"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyDateTime": ""}


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Warehouse]:
    directory = tmp_path_factory.mktemp("warehouse")
    uri = f"sqlite:///{tmp_path_factory.mktemp('catalog') / 'catalog.db'}"
    catalog = SqlCatalog("tables", uri=uri, warehouse=directory.as_uri())
    catalog.create_namespace("db")
    with (
        run_cluster(directory.as_uri(), node_count=1) as cluster,
        psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
    ):
        yield Warehouse(directory, catalog, connection)


def get_path(url: str) -> Path:
    return Path(url.removeprefix("file://"))


def list_data_urls(table: Table) -> list[str]:
    return [task.file.file_path for task in table.scan().plan_files()]


def cut_after_avro_header(path: Path) -> None:
    content = path.read_bytes()
    path.write_bytes(content[: content.index(content[-16:]) + 16])


def create_nanosecond_rows(values: list[int]) -> pa.Table:
    field = pa.field("at", pa.timestamp("ns"), metadata={"PARQUET:field_id": "1"})
    return pa.table([values], schema=pa.schema([field]))


def test_nanoseconds_in_a_directory_round_down_at_any_depth(warehouse):
    times = pa.array(NANOSECONDS, pa.timestamp("ns"))
    columns = {"at": times, "event": pa.StructArray.from_arrays([times], ["at"])}
    columns["clock"] = pa.array([1, 1100, 1200], pa.time64("ns"))
    warehouse.write_file("db/scans/a.parquet", columns)
    sql = 'SELECT count(DISTINCT "at"), count(DISTINCT event), count(DISTINCT clock) FROM db.scans'
    assert warehouse.run_query(sql) == [(2, 2, 2)]
    sql = """SELECT "at"::text FROM db.scans WHERE "at" < '1970-01-01'"""
    assert warehouse.run_query(sql) == [("1969-12-31 23:59:59.999999",)]


@pytest.mark.parametrize("name", ["by_bounds", "by_partition", "with_deletes"])
def test_iceberg_nanoseconds_are_pruned_in_microseconds_and_deleted_exactly(warehouse, name):
    # pyiceberg cannot write format 3. A `long` has the bounds and partitions of a `timestamp_ns`.
    table = warehouse.create_table(name, pa.schema({"at": pa.int64()}))
    if name == "by_partition":
        table.update_spec().add_identity("at").commit()
    serialize = DataFileStatistics.to_serialized_dict
    # The files are replaced below, which their recorded column sizes would reveal.
    with patch.object(
        DataFileStatistics, "to_serialized_dict", lambda it: serialize(it) | {"column_sizes": {}}
    ):
        for value in NANOSECONDS:
            table.append(pa.table({"at": [value]}))
    for path in map(get_path, list_data_urls(table)):
        rows = create_nanosecond_rows(pq.ParquetFile(path).read()["at"].to_pylist())
        other = pa.field("other", pa.int64(), metadata={"PARQUET:field_id": "9"})
        without_column = pa.table([[0]], schema=pa.schema([other]))
        pq.write_table(without_column if name == "by_partition" else rows, path)
    if name == "with_deletes":
        commit_deletes(table, create_nanosecond_rows([1100]), [1])

    def change_type(document: dict) -> None:
        document["schemas"][0]["fields"][0]["type"] = "timestamp_ns"
        document["format-version"] = 3

    warehouse.publish_table(table, change_type)
    sql = f'SELECT "at", count(*) FROM db.{name} WHERE "at" %s GROUP BY 1'
    expected = [(EPOCH.replace(microsecond=1), 1 if name == "with_deletes" else 2)]
    assert warehouse.run_query(sql % "= '1970-01-01 00:00:00.000001'") == expected
    assert warehouse.run_query(sql % ">= '1970-01-01'") == expected
    expected = [(datetime(1969, 12, 31, 23, 59, 59, 999999), 1)]
    assert warehouse.run_query(sql % "< '1970-01-01'") == expected
    sql = f"""SELECT count(*) FROM db."{name}$partitions" WHERE (data)."at".min < '1970-01-01'"""
    assert warehouse.run_query(sql) == [(1,)]


def test_directory_widens_units_and_unsigned_integers(warehouse):
    end_of_time = datetime(9999, 12, 31)
    for name, values, types in [
        ("a", [EPOCH, time(1), 2**63], [pa.timestamp("ns"), pa.time64("ns"), pa.uint64()]),
        ("b", [end_of_time, time(2), -1], [pa.timestamp("us"), pa.time32("ms"), pa.int64()]),
    ]:
        arrays = [pa.array([value], type_) for value, type_ in zip(values, types, strict=True)]
        warehouse.write_file(f"db/units/{name}.parquet", dict(zip("xyz", arrays, strict=True)))
    expected = [(EPOCH, time(1), Decimal(2**63)), (end_of_time, time(2), Decimal(-1))]
    assert warehouse.run_query("SELECT * FROM db.units ORDER BY x") == expected


@pytest.mark.parametrize("second_unit", ["ns", "us"])
def test_durations_in_different_units_are_not_compared(warehouse, second_unit):
    name, hour = f"durations_{second_unit}", timedelta(hours=1)
    for row_id, unit in enumerate(["ns", second_unit]):
        duration = pa.duration(unit)
        columns = {
            "id": [row_id],
            "transit": pa.array([hour], duration),
            "legs": pa.array([[{"wait": hour}]], pa.large_list(pa.struct({"wait": duration}))),
            "stops": pa.array([{"a": hour}], pa.map_(pa.string(), duration)),
        }
        warehouse.write_file(f"db/{name}/{row_id}.parquet", columns)
    assert warehouse.run_query(f"SELECT sum(id) FROM db.{name}") == [(1,)]
    for expression in ["transit", "(legs[1]).wait", "stops['a']"]:
        sql = f"SELECT count(*) FROM db.{name} WHERE {expression} = 3600000000000"
        if second_unit == "ns":
            assert warehouse.run_query(sql) == [(2,)]
        else:
            with pytest.raises(FeatureNotSupported, match=r"Microsecond in .*1\.parquet"):
                warehouse.run_query(sql)


def create_duration_table(unit: str, waits: list[int | None]) -> pa.Table:
    stop = pa.struct({"city": pa.string(), "wait": pa.duration(unit)})
    stops = [{"city": unit, "wait": wait} for wait in waits]
    columns = {
        "id": pa.array(range(len(waits)), pa.int64()),
        "stop": pa.array(stops, stop),
        "legs": pa.array([[it] * index for index, it in enumerate(stops)], pa.list_(stop)),
        "hubs": pa.array([{"a": it} for it in stops], pa.map_(pa.string(), stop)),
        "route": pa.array([{"origin": it} for it in stops], pa.struct({"origin": stop})),
        "transit": pa.array(waits, pa.duration(unit)),
    }
    return pa.table(columns)


def write_duration_files(warehouse, name: str, waits_by_unit: dict[str, list[int | None]]) -> None:
    for unit, waits in waits_by_unit.items():
        rows = create_duration_table(unit, waits)
        warehouse.write_file(f"db/{name}/{unit}.parquet", rows)


def test_unit_of_a_file_without_durations_is_ignored(warehouse):
    write_duration_files(warehouse, "nulls", {"ms": [], "ns": [None] * 3, "us": [None, 5]})
    values = ["transit", "(stop).wait", "(legs[1]).wait", "(hubs['a']).wait"]
    for value in values:
        assert warehouse.run_query(f"SELECT max({value}) FROM db.nulls") == [(5,)]

    write_duration_files(warehouse, "nulls", {"s": [None, 1]})
    for value in values:
        with pytest.raises(FeatureNotSupported, match="is a duration"):
            warehouse.run_query(f"SELECT max({value}) FROM db.nulls")


def test_fields_beside_a_duration_in_two_units_are_readable(warehouse):
    write_duration_files(warehouse, "trips", {"ns": [1, 2], "us": [1, 2]})
    materialized = "WITH t AS MATERIALIZED (SELECT stop, random() r FROM db.trips)"
    for sql in [
        "SELECT (stop).city FROM db.trips WHERE id = 1 AND (stop).city <> ''",
        "SELECT DISTINCT (route).origin.city FROM db.trips",
        "SELECT (hubs['a']).city FROM db.trips GROUP BY 1",
        "SELECT (legs[1]).city FROM db.trips WHERE cardinality(legs) > 0",
        "SELECT leg.city FROM db.trips, unnest(legs) leg",
        "SELECT DISTINCT (a.stop).city FROM db.trips a JOIN db.trips b USING (id)",
        "SELECT (s).city FROM (SELECT stop s FROM db.trips ORDER BY id LIMIT 2) t",
    ]:
        assert sorted(warehouse.run_query(sql)) == [("ns",), ("us",)], sql
    for sql in [
        "SELECT stop FROM db.trips",
        "SELECT (route).origin FROM db.trips",
        "SELECT (route).origin.wait FROM db.trips",
        "SELECT id FROM db.trips WHERE (stop).wait = 1",
        "SELECT id FROM db.trips ORDER BY stop",
        "SELECT count(DISTINCT stop) FROM db.trips",
        "SELECT count(*) FROM (SELECT stop FROM db.trips UNION SELECT stop FROM db.trips) t",
        "SELECT count(*) FROM db.trips a JOIN db.trips b USING (stop)",
        "SELECT rank() OVER (ORDER BY stop) FROM db.trips",
        "SELECT to_json(stop)::text FROM db.trips",
        "SELECT to_json(t)::text FROM (SELECT stop FROM db.trips) t",
        "SELECT leg.wait FROM db.trips, unnest(legs) leg",
        "SELECT b FROM db.trips, unnest(legs) leg (a, b)",
        "SELECT ((SELECT stop FROM db.trips LIMIT 1)).wait",
        "SELECT (SELECT max(transit) FROM db.trips)",
        f"{materialized} SELECT (a.stop).wait FROM t a JOIN t b USING (r)",
    ]:
        with pytest.raises(FeatureNotSupported, match="is a duration"):
            warehouse.run_query(sql)


def test_null_in_a_required_column_is_null(warehouse):
    rows = pa.table({"id": [1, 2], "carrier": [5, None], "stop": [{"n": 1}, {"n": None}]})
    table = warehouse.create_table("required", rows.schema)
    table.append(rows)

    def require_fields(document: dict) -> None:
        _, carrier, stop = document["schemas"][0]["fields"]
        carrier["required"] = stop["required"] = stop["type"]["fields"][0]["required"] = True

    warehouse.publish_table(table, require_fields)
    for condition in ["carrier IS NULL", "(stop).n IS NULL"]:
        assert warehouse.run_query(f"SELECT id FROM db.required WHERE {condition}") == [(2,)]
    sql = "SELECT 7 NOT IN (SELECT carrier FROM db.required), count(carrier) FROM db.required"
    assert warehouse.run_query(sql) == [(None, 1)]
    sql = """SELECT is_nullable FROM information_schema.columns
             WHERE table_name = 'required' ORDER BY ordinal_position"""
    assert warehouse.run_query(sql) == [("YES",), ("NO",), ("NO",)]


def test_not_in_is_an_ordinary_join_only_if_no_key_can_be_null(warehouse):
    keys = {"id": [1, 2, 3], "small": pa.array([2, 3, 4], pa.int32()), "name": ["a", "b", "c"]}
    rows = pa.table({**keys, "parent": [None, 1, 1]})
    table = warehouse.create_table("keys", rows.schema)
    table.append(rows)
    warehouse.publish_table(table)
    for condition, expected_count, is_null_aware in [
        ("id NOT IN (SELECT small FROM db.keys)", 1, False),
        ("(id, name) NOT IN (SELECT id, name FROM db.keys WHERE small > 3)", 2, False),
        ("id = 3 OR id NOT IN (SELECT small FROM db.keys)", 2, False),
        ("id NOT IN (SELECT parent FROM db.keys)", 0, True),
        ("parent NOT IN (SELECT small FROM db.keys)", 2, True),
        ("id NOT IN (SELECT parent FROM db.keys WHERE parent IS NOT NULL AND id > 1)", 2, False),
        ("parent IS NOT NULL AND parent NOT IN (SELECT small FROM db.keys)", 2, False),
        ("id NOT IN (SELECT parent FROM db.keys WHERE parent IS NOT NULL OR id = 1)", 0, True),
        ("id NOT IN (SELECT parent FROM db.keys WHERE nullif(id, 2) IS NOT NULL)", 0, True),
        ("parent NOT IN (SELECT parent + 1 FROM db.keys WHERE parent IS NOT NULL)", 2, True),
        ("id NOT IN (SELECT small FROM db.keys GROUP BY ROLLUP (small))", 0, True),
        ("id NOT IN (SELECT b.id FROM db.keys a LEFT JOIN db.keys b ON a.small = b.id)", 0, True),
        ("id NOT IN (SELECT id + 9 FROM db.keys UNION ALL SELECT parent FROM db.keys)", 0, True),
    ]:
        sql = f"SELECT count(*) FROM db.keys WHERE {condition}"
        assert warehouse.run_query(sql) == [(expected_count,)], condition
        plan = str(warehouse.run_query(f"EXPLAIN {sql}"))
        assert ("null_aware" in plan) == is_null_aware, condition


@pytest.mark.parametrize("format_version", [1, 2])
def test_time_of_an_expired_snapshot_selects_no_other(warehouse, format_version):
    name = f"expired_{format_version}"
    table = create_three_snapshots(warehouse, name)
    first, second, _ = table.metadata.snapshots

    def publish_log(snapshot_indexes: list[int]) -> None:
        def edit(document: dict) -> None:
            snapshots = document["snapshots"]
            for index, snapshot in enumerate(snapshots):
                snapshot["timestamp-ms"] = 1000 * index
                snapshot["sequence-number"] *= format_version - 1
            document["snapshots"] = [snapshots[index] for index in sorted({*snapshot_indexes})]
            document["snapshot-log"] = [
                {"snapshot-id": snapshots[index]["snapshot-id"], "timestamp-ms": 1000 * seconds}
                for seconds, index in zip(
                    [*snapshot_indexes[:3], 3], snapshot_indexes, strict=False
                )
            ]

        warehouse.publish_table(table, edit)

    def count_rows(seconds: float) -> int:
        instant = datetime.fromtimestamp(seconds, UTC)
        sql = f"SELECT count(*) FROM db.{name} FOR TIMESTAMP AS OF TIMESTAMPTZ '{instant}'"
        return warehouse.run_query(sql)[0][0]

    assert second.parent_snapshot_id == first.snapshot_id
    # The last entry is a rollback.
    publish_log([0, 1, 2, 0])
    assert [count_rows(seconds) for seconds in (0.5, 1.5, 2.5, 3.5)] == [1, 2, 3, 1]
    publish_log([0, 2])
    assert [count_rows(seconds) for seconds in (0, 2.5)] == [1, 3]
    with pytest.raises(InvalidParameterValue, match="has expired"):
        count_rows(1.5)


@pytest.mark.parametrize(
    ("successor", "has_metadata_log"),
    [("same", False), ("other", False), ("other", True), ("append", False), ("append", True)],
)
def test_time_of_a_rollback_to_an_expired_snapshot_selects_no_other(
    warehouse, successor, has_metadata_log
):
    name = f"rolled_back_{successor}_{int(has_metadata_log)}"
    table = create_three_snapshots(warehouse, name)
    first, second, third = (snapshot.snapshot_id for snapshot in table.metadata.snapshots)
    for snapshot_id in [first, {"same": third, "other": second}.get(successor)]:
        sleep(0.005)
        if snapshot_id is None:
            table.append(pa.table({"id": [3]}))
        else:
            table.manage_snapshots().set_current_snapshot(snapshot_id).commit()
    third_millis, rollback_millis, _ = (it.timestamp_ms for it in table.metadata.snapshot_log[-3:])
    table.maintenance.expire_snapshots().by_id(first).commit()
    warehouse.publish_table(table, lambda it: has_metadata_log or it.pop("metadata-log"))

    def count_rows(millis: int) -> int:
        instant = datetime.fromtimestamp((millis + 0.5) / 1000, UTC)
        sql = f"SELECT count(*) FROM db.{name} FOR TIMESTAMP AS OF TIMESTAMPTZ '{instant}'"
        return warehouse.run_query(sql)[0][0]

    with pytest.raises(InvalidParameterValue, match="has expired"):
        count_rows(rollback_millis)
    assert count_rows(rollback_millis - 1 if has_metadata_log else third_millis) == 3


def test_time_before_a_rollback_is_read_after_an_expiry_that_truncates_the_log(warehouse):
    table = create_three_snapshots(warehouse, "truncated_log")
    _, second, third = table.metadata.snapshots
    sleep(0.005)
    table.manage_snapshots().set_current_snapshot(second.snapshot_id).commit()

    def expire_first_snapshot(document: dict) -> None:
        del document["snapshots"][0], document["snapshot-log"][0], document["metadata-log"]

    warehouse.publish_table(table, expire_first_snapshot)
    instant = datetime.fromtimestamp((third.timestamp_ms + 2.5) / 1000, UTC)
    sql = f"SELECT count(*) FROM db.truncated_log FOR TIMESTAMP AS OF TIMESTAMPTZ '{instant}'"
    assert warehouse.run_query(sql) == [(3,)]


@pytest.mark.parametrize("log_length", [1, 3, 100])
def test_time_before_a_fast_forward_is_read_after_an_expiry(warehouse, log_length):
    name = f"fast_forward_{log_length}"
    table = create_three_snapshots(warehouse, name)
    first, _, third = table.metadata.snapshots
    sleep(0.005)
    properties = {"write.metadata.previous-versions-max": str(log_length)}
    table.transaction().set_properties(properties).commit_transaction()
    table.manage_snapshots().create_branch(third.snapshot_id, "audit").commit()
    table.append(pa.table({"id": [3]}), branch="audit")
    sleep(0.005)
    table.manage_snapshots().set_current_snapshot(ref_name="audit").commit()
    fast_forward_millis = table.metadata.snapshot_log[-1].timestamp_ms
    for _ in range(4):
        table.append(pa.table({"id": [4]}))
    table.maintenance.expire_snapshots().by_id(first.snapshot_id).commit()
    warehouse.publish_table(table)
    for millis, expected_count in [
        (third.timestamp_ms + 2, 3),
        (fast_forward_millis - 2, 3),
        (fast_forward_millis, 4),
    ]:
        instant = datetime.fromtimestamp((millis + 0.5) / 1000, UTC)
        sql = f"SELECT count(*) FROM db.{name} FOR TIMESTAMP AS OF TIMESTAMPTZ '{instant}'"
        assert warehouse.run_query(sql) == [(expected_count,)]


def test_version_after_a_deleted_one_is_read_despite_the_hint(warehouse):
    table = create_three_snapshots(warehouse, "gap")
    warehouse.publish_table(table)
    hint = warehouse.write_text("db/gap/metadata/version-hint.text", "1")
    assert warehouse.run_query("SELECT count(*) FROM db.gap") == [(3,)]
    table.append(pa.table({"id": [3]}))
    hint.with_name("v3.metadata.json").hardlink_to(get_path(table.metadata_location))
    assert warehouse.run_query("SELECT count(*) FROM db.gap") == [(4,)]


@pytest.mark.parametrize(
    ("versions", "gap"), [([2, 11, 150, 153, 950, 998, 1001, 1050], 2), ([150, 10_500], 850)]
)
def test_version_after_a_gap_is_found_on_s3(stand_in, warehouse, versions, gap):
    table, bucket = create_three_snapshots(warehouse, f"gap_{gap}"), f"version-gap-{gap}"
    stand_in.create_bucket(bucket)
    client, document = stand_in.create_client("s3"), json.loads(table.metadata.model_dump_json())

    def write_object(name: str, text: str) -> None:
        client.put_object(Bucket=bucket, Key=f"db/t/metadata/{name}", Body=text)

    environment = stand_in.get_environment()
    with (
        run_cluster(f"s3://{bucket}", node_count=1, environment=environment) as cluster,
        psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
    ):
        for hint in versions:
            write_object("version-hint.text", str(hint))
            for version in [hint, hint + gap]:
                document["schemas"][0]["fields"][0]["name"] = f"v{version}"
                write_object(f"v{version}.metadata.json", json.dumps(document))
                cursor = connection.execute("SELECT * FROM db.t LIMIT 0", prepare=False)
                assert cursor.description[0].name == f"v{version}"


def test_commit_of_another_catalog_is_awaited_and_then_refused(warehouse):
    table = create_three_snapshots(warehouse, "shared")
    warehouse.publish_table(table)
    assert warehouse.run_query("SELECT count(*) FROM db.shared") == [(3,)]
    table.append(pa.table({"id": [3]}))
    path = get_path(table.metadata_location)
    with pytest.raises(FeatureNotSupported, match=f"another catalog, .*{path.name}"):
        warehouse.run_query("SELECT count(*) FROM db.shared")
    publisher = threading.Timer(0.2, os.link, [path, path.with_name("v2.metadata.json")])
    publisher.start()
    assert warehouse.run_query("SELECT count(*) FROM db.shared") == [(4,)]
    publisher.join()


def test_commit_of_another_catalog_that_was_staged_before_the_published_one_is_awaited(warehouse):
    table = create_three_snapshots(warehouse, "staged")
    warehouse.publish_table(table)
    table.append(pa.table({"id": [3]}))
    path = get_path(table.metadata_location)
    document = json.loads(path.read_text())
    document["last-updated-ms"] = document["metadata-log"][-1]["timestamp-ms"] - 1
    path.write_text(json.dumps(document))
    publisher = threading.Timer(0.5, os.link, [path, path.with_name("v2.metadata.json")])
    publisher.start()
    assert warehouse.run_query("SELECT count(*) FROM db.staged") == [(4,)]
    publisher.join()


def test_republished_version_reverts_a_commit_of_another_catalog(warehouse):
    table, sql = create_three_snapshots(warehouse, "reverted"), "SELECT count(*) FROM db.reverted"
    first_path = get_path(table.metadata_location)
    table.append(pa.table({"id": [3]}))
    for version, path in enumerate([first_path, get_path(table.metadata_location), first_path], 1):
        os.link(path, path.with_name(f"v{version}.metadata.json"))
    for _ in range(2):
        assert warehouse.run_query(sql) == [(3,)]
    warehouse.catalog.drop_table("db.reverted")
    table = warehouse.catalog.register_table("db.reverted", first_path.as_uri())
    table.append(pa.table({"id": [4, 5]}))
    with pytest.raises(FeatureNotSupported, match="another catalog"):
        warehouse.run_query(sql)
    os.link(get_path(table.metadata_location), first_path.with_name("v4.metadata.json"))
    assert warehouse.run_query(sql) == [(5,)]


def test_new_tag_of_another_catalog_does_not_refuse_the_table(warehouse):
    table = create_three_snapshots(warehouse, "tagged")
    warehouse.publish_table(table)
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "audit").commit()
    assert warehouse.run_query("SELECT count(*) FROM db.tagged") == [(3,)]


def test_commit_of_another_catalog_that_keeps_the_rows_does_not_refuse_the_table(warehouse):
    table = create_three_snapshots(warehouse, "compacted")
    warehouse.publish_table(table)
    table.append(pa.table({"id": pa.array([], pa.int64())}))
    assert warehouse.run_query("SELECT count(*) FROM db.compacted") == [(3,)]
    document = json.loads(table.metadata.model_dump_json())
    document["snapshots"][-1]["summary"] = {"operation": "replace", "added-data-files": "1"}
    name = f"metadata/00009-{uuid.uuid4()}.metadata.json"
    warehouse.write_text(f"db/compacted/{name}", json.dumps(document))
    assert warehouse.run_query("SELECT count(*) FROM db.compacted") == [(3,)]


def test_rejected_commit_of_another_catalog_does_not_refuse_the_table(warehouse, monkeypatch):
    table = create_three_snapshots(warehouse, "rejected")
    table.transaction().set_properties({"commit.retry.num-retries": "1"}).commit_transaction()
    table.transaction().set_properties({"commit.retry.min-wait-ms": "1"}).commit_transaction()
    warehouse.publish_table(table)
    write_metadata = warehouse.catalog._write_metadata

    def write_and_reject(*arguments, **options) -> None:
        write_metadata(*arguments, **options)
        raise CommitFailedException

    monkeypatch.setattr(warehouse.catalog, "_write_metadata", write_and_reject)
    with pytest.raises(CommitFailedException):
        table.append(pa.table({"id": [3]}))
    for _ in range(2):
        assert warehouse.run_query("SELECT count(*) FROM db.rejected") == [(3,)]


def test_temporary_file_of_a_hadoop_commit_is_ignored(warehouse):
    table = create_three_snapshots(warehouse, "interrupted")
    warehouse.publish_table(table)
    table.append(pa.table({"id": [3]}))
    path = get_path(table.metadata_location)
    path.rename(path.with_name(f"{uuid.UUID(int=0x48172053 << 96)}.metadata.json"))
    assert warehouse.run_query("SELECT count(*) FROM db.interrupted") == [(3,)]


def test_bucket_of_a_uuid_prunes_nothing(warehouse):
    ids = [uuid.UUID(int=value) for value in range(4)]
    rows = pa.table({"id": pa.array([it.bytes for it in ids], pa.binary(16))})
    rows = rows.append_column("bucket", pa.array([3] * len(ids), pa.int32()))
    table = warehouse.create_table("uuid_buckets", rows.schema)
    table.update_spec().add_identity("bucket").commit()
    table.append(rows)

    def declare_buckets(document: dict) -> None:
        document["schemas"][0]["fields"][0]["type"] = "uuid"
        document["partition-specs"][-1]["fields"][0] |= {"source-id": 1, "transform": "bucket[16]"}

    warehouse.publish_table(table, declare_buckets)
    for row_id in ids:
        sql = f"SELECT count(*) FROM db.uuid_buckets WHERE id = '{row_id}'"
        assert warehouse.run_query(sql) == [(1,)]


@pytest.mark.parametrize("kind", ["manifest", "list"])
@pytest.mark.parametrize(
    ("part", "old", "new", "error_type"),
    [
        ("path", b"/db/", b"/dc/", psycopg.errors.UndefinedFile),
        ("scheme", b"file:", b"bile:", InvalidParameterValue),
        ("port", b"file:///", b"s3://:1/", InvalidParameterValue),
    ],
)
def test_manifest_with_a_damaged_path_is_read_again_after_its_repair(
    warehouse, kind, part, old, new, error_type
):
    name = f"damaged_{kind}_{part}"
    table = warehouse.create_table(name, pa.schema({"id": pa.int64()}))
    table.transaction().set_properties(
        {"write.avro.compression-codec": "null"}
    ).commit_transaction()
    table.append(pa.table({"id": [1]}))
    warehouse.publish_table(table)
    path = get_path(table.current_snapshot().manifests(table.io)[0].manifest_path)
    if kind == "list":
        path = get_path(table.current_snapshot().manifest_list)
    content = path.read_bytes()
    path.write_bytes(content.replace(old, new))
    with pytest.raises(error_type):
        warehouse.run_query(f"SELECT sum(id) FROM db.{name}")
    path.write_bytes(content)
    assert warehouse.run_query(f"SELECT sum(id) FROM db.{name}") == [(1,)]


def test_cached_bounds_of_a_date_do_not_prune_it_as_a_timestamp(warehouse):
    rows = pa.table({"shipped": [date(2024, 5, 1)]})
    table = warehouse.create_table("promoted", rows.schema)
    table.append(rows)
    warehouse.publish_table(table)
    sql = "SELECT count(*) FROM db.promoted WHERE shipped >= DATE '2024-01-01'"
    assert warehouse.run_query(sql) == [(1,)]
    table.append(rows)

    def promote_and_expire(document: dict) -> None:
        document["schemas"][0]["fields"][0]["type"] = "timestamp"
        expire_parents(document)

    warehouse.publish_table(table, promote_and_expire)
    assert warehouse.run_query(sql) == [(2,)]


def test_double_default_has_all_its_digits(warehouse):
    table, value = create_three_snapshots(warehouse, "defaults"), 35 / 38
    nested = {"id": 4, "name": "x", "required": False, "type": "double", "initial-default": value}
    struct = {"type": "struct", "fields": [nested]}
    fields = [
        nested | {"id": 2},
        {"id": 3, "name": "s", "required": False, "type": struct, "initial-default": {}},
    ]
    warehouse.publish_table(table, lambda it: it["schemas"][0]["fields"].extend(fields))
    assert warehouse.run_query("SELECT DISTINCT x, (s).x FROM db.defaults") == [(value, value)]


def write_julian_file(warehouse: Warehouse, name: str, metadata: dict) -> None:
    # These are 0001-01-01 and 1500-03-01 in the Julian calendar.
    days = [-719164, -171595, 0]
    micros = pa.array([day * 86400 * 10**6 + 1 for day in days], pa.timestamp("us", "UTC"))
    rows = pa.table({"day": pa.array(days, pa.date32()), "at": micros}, metadata=metadata)
    pq.write_table(rows, warehouse.write_text(f"db/{name}/a.parquet", ""), row_group_size=1)


@pytest.mark.parametrize(
    ("name", "metadata"),
    [("legacy", SPARK_LEGACY), ("spark_2", {"org.apache.spark.version": "2.4.8"})],
)
def test_julian_dates_keep_their_fields(warehouse, name, metadata):
    write_julian_file(warehouse, name, metadata)
    for condition in ["day = '1500-03-01'", """"at" = '1500-03-01 00:00:00.000001Z'"""]:
        assert warehouse.run_query(f"SELECT count(*) FROM db.{name} WHERE {condition}") == [(1,)]
    days = [date(1, 1, 1), date(1500, 3, 1), date(1970, 1, 1)]
    sql = f'SELECT day, "at"::date FROM db.{name} ORDER BY 1'
    assert warehouse.run_query(sql) == [(day, day) for day in days]


@pytest.mark.parametrize(
    ("zone", "offset_hours"),
    [
        ("Europe/Paris", 1),
        ("America/Los_Angeles", -8),
        ("+08:00", 8),
        ("EST", -5),
        ("MST", -7),
        ("HST", -10),
    ],
)
def test_legacy_timestamps_keep_their_local_time(warehouse, zone, offset_hours):
    # In the Julian calendar, 1500-03-01 is ten days after the Gregorian day of that name.
    local_times = [datetime(1500, 3, 1, 0, 30), datetime(1850, 1, 1), datetime(1899, 12, 30)]
    stored = [local_times[0] + timedelta(days=10), *local_times[1:]]
    times = [it.replace(tzinfo=UTC) - timedelta(hours=offset_hours) for it in stored]
    rows = pa.table({"t": times}, metadata=SPARK_LEGACY | {"org.apache.spark.timeZone": zone})
    name = f"local_{offset_hours + 12}"
    pq.write_table(rows, warehouse.write_text(f"db/{name}/a.parquet", ""), row_group_size=1)
    sql_zone = zone if "/" in zone else f"Etc/GMT{-offset_hours:+}"
    sql = f"SELECT t AT TIME ZONE '{sql_zone}' FROM db.{name}"
    assert warehouse.run_query(f"{sql} ORDER BY t") == [(it,) for it in local_times]
    sql += f" WHERE t = TIMESTAMPTZ '1850-01-01 00:00 {sql_zone}'"
    assert warehouse.run_query(sql) == [(local_times[1],)]


@pytest.mark.parametrize("zone", ["EST", "MST", "HST"])
def test_julian_timestamps_of_a_zone_that_depends_on_java_are_refused(warehouse, zone):
    name = f"zoned_{zone.lower()}"
    metadata = {"org.apache.spark.version": "4.2.0", "org.apache.spark.timeZone": zone}
    write_julian_file(warehouse, name, SPARK_LEGACY | metadata)
    assert warehouse.run_query(f"SELECT min(day) FROM db.{name}") == [(date(1, 1, 1),)]
    with pytest.raises(FeatureNotSupported, match="before 1900"):
        warehouse.run_query(f'SELECT min("at") FROM db.{name}')


@pytest.mark.parametrize(
    ("zone", "shift_seconds"),
    [("Asia/Manila", [86_160, -240]), ("Africa/Harare", [-620, -620]), ("CET", [0, 0])],
)
def test_legacy_timestamps_of_a_revised_zone_are_the_instants_of_spark(
    warehouse, zone, shift_seconds
):
    times, name = [datetime(year, 1, 1, tzinfo=UTC) for year in (1800, 1880)], zone[-3:].lower()
    rows = pa.table({"t": times}, metadata=SPARK_LEGACY | {"org.apache.spark.timeZone": zone})
    pq.write_table(rows, warehouse.write_text(f"db/revised_{name}/a.parquet", ""))
    expected = [
        (it + timedelta(seconds=shift),) for it, shift in zip(times, shift_seconds, strict=True)
    ]
    assert warehouse.run_query(f"SELECT t FROM db.revised_{name} ORDER BY t") == expected


def test_excluded_legacy_timestamp_does_not_refuse_the_query(warehouse):
    times = [datetime(1899, 12, 31, 23, tzinfo=UTC), datetime(2026, 1, 1, tzinfo=UTC)]
    metadata = SPARK_LEGACY | {"org.apache.spark.timeZone": "Europe/Berlin"}
    rows = pa.table({"delivered_at": times}, metadata=metadata)
    pq.write_table(rows, warehouse.write_text("db/sentinel/a.parquet", ""))
    sql = "SELECT count(*) FROM db.sentinel WHERE delivered_at > '2020-01-01'"
    assert warehouse.run_query(sql) == [(1,)]


def test_two_columns_with_one_name_are_refused(warehouse):
    rows = pa.table([[1], [2]], names=["id", "id"])
    pq.write_table(rows, warehouse.write_text("db/twice/a.parquet", ""))
    with pytest.raises(FeatureNotSupported, match='two fields named "id"'):
        warehouse.run_query("SELECT * FROM db.twice")


def test_struct_whose_fields_the_name_mapping_omits_is_refused(warehouse):
    table = warehouse.import_file("unmapped", {"stop": [{"n": 1}]})
    properties = {"schema.name-mapping.default": json.dumps([{"field-id": 1, "names": ["stop"]}])}
    warehouse.publish_table(table, lambda document: document["properties"].update(properties))
    with pytest.raises(FeatureNotSupported, match="name mapping"):
        warehouse.run_query("SELECT * FROM db.unmapped")


def test_names_that_resemble_other_formats_are_read(warehouse):
    for path in ["delta_20260102", "base_20260101", "delta_20260102_20260103", "_old/metadata"]:
        warehouse.write_file(f"db/loads/{path}/a.parquet", {"id": [1]})
    assert warehouse.run_query("SELECT count(*) FROM db.loads") == [(3,)]


def test_numbered_local_file_is_read_unless_it_is_an_upload(warehouse):
    for row_id, name in enumerate(["a.parquet", "batch#2"], 1):
        with warehouse.write_text(f"db/batches/{name}", "").open("wb") as output:
            pq.write_table(pa.table({"id": [row_id]}), output)
    warehouse.write_text("db/batches/b.parquet#1", "PAR1")
    assert warehouse.run_query("SELECT id FROM db.batches ORDER BY 1") == [(1,), (2,)]


def test_partition_name_may_have_any_letter(warehouse):
    rows = pa.table({"länder": ["DE", "FR"], "日付": [1, 2]})
    table = warehouse.create_table("countries", rows.schema)
    table.update_spec().add_identity("länder").add_identity("日付").commit()
    table.append(rows)
    warehouse.publish_table(table)
    assert warehouse.run_query("SELECT * FROM db.countries WHERE länder = 'FR'") == [("FR", 2)]


@pytest.mark.parametrize("has_metadata_log", [True, False])
def test_totals_that_are_too_high_survive_an_expiry(warehouse, has_metadata_log):
    name = f"miscounted_{int(has_metadata_log)}"
    table = warehouse.import_file(name, {"id": [1]})
    table.add_files(list_data_urls(table), check_duplicate_files=False)
    table.delete("id = 1")
    # With one manifest, only the earlier metadata shows that the list is whole.
    for _ in range(1 if has_metadata_log else 2):
        table.append(pa.table({"id": [2]}))
    table.maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
    assert int(table.current_snapshot().summary["total-data-files"]) > len(list_data_urls(table))
    warehouse.publish_table(table, lambda it: has_metadata_log or it.pop("metadata-log"))
    assert warehouse.run_query(f"SELECT DISTINCT id FROM db.{name}") == [(2,)]


@pytest.mark.parametrize(
    ("manifest_count", "writer_name"),
    [
        (1, "java"),
        (250, "pyiceberg"),
        pytest.param(
            1,
            "pyiceberg",
            marks=pytest.mark.xfail(
                strict=True, raises=DataCorrupted, reason="PROM-8: it equals a truncated list"
            ),
        ),
    ],
)
def test_miscounted_snapshot_without_a_parent_is_read(warehouse, manifest_count, writer_name):
    name = f"orphan_{writer_name}_{manifest_count}"
    table = warehouse.import_file(name, {"id": [1]})
    table.add_files(list_data_urls(table), check_duplicate_files=False)
    table.delete("id = 1")
    table.append(pa.table({"id": [2]}))
    snapshot = table.current_snapshot()
    (manifest,) = snapshot.manifests(table.io)
    for other in table.metadata.snapshots:
        table.io.delete(other.manifest_list)
    output = table.io.new_output(snapshot.manifest_list)
    ids = snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number
    writer = write_manifest_list(2, output, *ids, "null")
    if writer_name == "java":
        writer._meta["iceberg.schema"] = "{}"
    with writer:
        writer.add_manifests([manifest] * manifest_count)

    def edit(document: dict) -> None:
        expire_parents(document)
        totals = dict.fromkeys(["total-data-files", "total-records"], str(manifest_count + 1))
        document["snapshots"][0]["summary"] |= totals

    warehouse.publish_table(table, edit)
    assert warehouse.run_query(f"SELECT sum(id) FROM db.{name}") == [(2 * manifest_count,)]


@pytest.mark.parametrize("name", ["cut_after_delete", "cut_after_expiry", "cut_inline"])
def test_cut_that_the_summary_contradicts_is_refused_until_it_is_repaired(warehouse, name):
    table = create_three_snapshots(warehouse, name)
    if name == "cut_after_delete":
        table.delete("id = 0")
    snapshot = table.current_snapshot()
    urls = [manifest.manifest_path for manifest in snapshot.manifests(table.io)]

    def edit(document: dict) -> None:
        if name == "cut_inline":
            del document["snapshots"][-1]["manifest-list"]
            document["snapshots"][-1]["manifests"] = urls
        else:
            remove_totals(document)
        if name == "cut_after_expiry":
            expire_parents(document)
            del document["metadata-log"]

    warehouse.publish_table(table, edit)
    path = get_path(urls[1] if name == "cut_inline" else snapshot.manifest_list)
    backup = path.read_bytes()
    cut_after_avro_header(path)
    with pytest.raises(DataCorrupted, match="truncated"):
        warehouse.run_query(f"SELECT count(*) FROM db.{name}")
    path.write_bytes(backup)
    assert warehouse.run_query(f"SELECT sum(id) FROM db.{name}") == [(3,)]


def test_overwritten_data_file_is_refused_until_it_is_restored(warehouse):
    warehouse.publish_table(warehouse.import_file("overwritten", {"id": [1, 2]}))
    warehouse.write_file("db/overwritten/data/a.parquet", {"id": [7, 8, 9]})
    with pytest.raises(DataCorrupted, match=r"a\.parquet: it was overwritten"):
        warehouse.run_query("SELECT sum(id) FROM db.overwritten")
    warehouse.write_file("db/overwritten/data/a.parquet", {"id": [1, 2]})
    assert warehouse.run_query("SELECT sum(id) FROM db.overwritten") == [(3,)]


def test_imported_file_that_was_encoded_again_is_read(warehouse):
    warehouse.publish_table(table := warehouse.import_file("reencoded", {"id": list(range(1000))}))
    path = get_path(list_data_urls(table)[0])
    pq.write_table(pq.read_table(path), path, compression="gzip", use_dictionary=False)
    assert warehouse.run_query("SELECT sum(id) FROM db.reencoded") == [(499_500,)]


def test_overwritten_file_without_field_ids_that_exceeds_its_bounds_is_refused(warehouse):
    warehouse.publish_table(warehouse.import_file("corrected", {"n": [1, 1, 2]}))
    warehouse.write_file("db/corrected/data/a.parquet", {"n": [1, 2, 9]})
    with pytest.raises(DataCorrupted, match=r"a\.parquet: it was overwritten"):
        warehouse.run_query("SELECT n FROM db.corrected")


@pytest.mark.parametrize("content", ["data", "deletes"])
def test_overwritten_file_with_the_same_size_and_another_row_count_is_refused(warehouse, content):
    name = f"recounted_{content}"
    table = warehouse.import_file(name, {"id": [1, 2, 2]})
    positions = pa.table({"file_path": list_data_urls(table) * 3, "pos": [0, 1, 1]})
    commit_deletes(table, positions)
    warehouse.publish_table(table)
    (path,) = warehouse.directory.glob(f"db/{name}/data/{'a' if content == 'data' else content}*")
    size, compression = path.stat().st_size, "none" if content == "data" else "snappy"
    pq.write_table(pq.read_table(path)[:2], path, compression=compression)
    assert path.stat().st_size == size
    with pytest.raises(DataCorrupted, match="it has 2 rows, but its manifest records 3"):
        warehouse.run_query(f"SELECT count(*) FROM db.{name}")


@pytest.mark.parametrize(
    ("name", "values"), [("number", [2, 4, 9]), ("day", [date(2026, 1, day) for day in (2, 4, 9)])]
)
def test_footer_that_exceeds_the_bounds_in_its_manifest_is_refused(warehouse, name, values):
    table_name, (low, middle, high) = f"bounds_of_{name}", values
    rows = pa.table({name: [low, middle]})
    table = warehouse.create_table(table_name, rows.schema)
    table.append(rows)
    warehouse.publish_table(table)
    path, sql = get_path(list_data_urls(table)[0]), f"SELECT {name} FROM db.{table_name}"
    backup = path.read_bytes()
    pq.write_table(pa.table({name: [low, high]}, schema=pq.read_schema(path)), path)
    with pytest.raises(DataCorrupted, match=f'{path.name}: it was overwritten.*"{name}"'):
        warehouse.run_query(sql)
    path.write_bytes(backup)
    assert warehouse.run_query(sql) == [(low,), (middle,)]


@pytest.mark.parametrize(("name", "prefix"), [("respelled", "file:/"), ("moved", "file:///old/")])
def test_position_deletes_with_another_url_apply_or_are_refused(warehouse, name, prefix):
    table = warehouse.create_table(name, pa.schema({"id": pa.int64()}))
    table.append(pa.table({"id": [1, 2]}))
    url = list_data_urls(table)[0].replace("file:///", prefix)
    commit_deletes(table, pa.table({"file_path": [url], "pos": [0]}))
    warehouse.publish_table(table)
    if name == "moved":
        with pytest.raises(DataCorrupted, match="if the table was moved"):
            warehouse.run_query("SELECT * FROM db.moved")
    else:
        assert warehouse.run_query("SELECT * FROM db.respelled") == [(2,)]


@pytest.mark.parametrize("directory", ["db/namesakes", "imports"])
def test_position_delete_spares_a_file_with_the_same_name(warehouse, directory):
    name = Path(directory).name
    table = warehouse.create_table(name, pa.schema({"id": pa.int64()}))
    suffix = "1/00000000-0000-0000-0000-000000000000-0.parquet"
    urls = [
        warehouse.write_file(f"{directory}/{year}/{suffix}", {"id": [year]}).as_uri()
        for year in (2025, 2026)
    ]
    table.add_files(urls)
    commit_deletes(table, pa.table({"file_path": urls[:1], "pos": [0]}))
    warehouse.publish_table(table)
    assert warehouse.run_query(f"SELECT * FROM db.{name}") == [(2026,)]


def test_repaired_file_leaves_nothing_in_the_caches(warehouse, tmp_path):
    columns = {"amount": [0x1111111111111111], "note": ["text"]}
    warehouse.publish_table(warehouse.import_file("repaired", columns))
    path = warehouse.directory / "db/repaired/data/a.parquet"
    backup, note = path.read_bytes(), pq.read_metadata(path).row_group(0).column(1)
    # The amount decodes to another value, and the note does not decode.
    damaged = bytearray(backup.replace(b"\x11" * 8, b"\x12" * 8, 1))
    damaged[note.dictionary_page_offset : note.dictionary_page_offset + 8] = b"\xff" * 8
    path.write_bytes(damaged)
    options = {"node_count": 1, "node_arguments": [f"--cache-dir={tmp_path}"]}
    for is_restarted in [False, True]:
        with (
            run_cluster(warehouse.directory.as_uri(), **options) as cluster,
            psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
        ):
            if not is_restarted:
                with pytest.raises(DataCorrupted):
                    connection.execute("SELECT * FROM db.repaired")
                path.write_bytes(backup)
            rows = connection.execute("SELECT * FROM db.repaired").fetchall()
            assert rows == [(0x1111111111111111, "text")]


def test_file_that_proves_corrupt_at_one_node_is_read_again_at_all(warehouse):
    amount = 0x1111111111111111
    warehouse.publish_table(
        warehouse.import_file("everywhere", {"amount": [amount], "note": ["a"]})
    )
    path = warehouse.directory / "db/everywhere/data/a.parquet"
    pq.write_table(pq.read_table(path), path, compression="none", write_statistics=False)
    backup, note = path.read_bytes(), pq.read_metadata(path).row_group(0).column(1)
    damaged = bytearray(backup.replace(b"\x11" * 8, b"\x12" * 8, 1))
    damaged[note.dictionary_page_offset : note.dictionary_page_offset + 8] = b"\xff" * 8
    path.write_bytes(damaged)
    queries = [
        "SELECT max(amount) FROM db.everywhere",
        "SELECT amount FROM db.everywhere",
        "SELECT max(b.amount) FROM db.everywhere a JOIN db.everywhere b USING (amount)",
    ]
    with run_cluster(warehouse.directory.as_uri(), node_count=3) as cluster:

        def collect_amounts() -> set[int]:
            amounts = set()
            for node_index in range(3):
                with psycopg.connect(cluster.get_dsn(node_index), autocommit=True) as connection:
                    for sql in [*map(make_distinct, queries * 3), *queries]:
                        amounts.add(connection.execute(sql).fetchone()[0])
            return amounts

        assert collect_amounts() == {0x1212121212121212}
        with psycopg.connect(cluster.get_dsn()) as connection, pytest.raises(DataCorrupted):
            connection.execute("SELECT note FROM db.everywhere")
        # Peers are told asynchronously.
        sleep(1)
        path.write_bytes(backup)
        assert collect_amounts() == {amount}


def test_each_equality_delete_file_is_decoded_once(warehouse):
    table, commit_count = warehouse.import_file("upserts", {"id": range(10), "n": [0] * 10}), 12
    expected = dict.fromkeys(range(10), 0)
    with (
        run_cluster(warehouse.directory.as_uri(), node_count=1) as cluster,
        psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
    ):
        for version in range(1, commit_count + 1):
            keys = pa.array([version % 7, 9, None][: 1 + version % 3], pa.int64())
            commit_deletes(table, pa.table({"id": keys}), [1])
            table.append(pa.table({"id": keys, "n": [version] * len(keys)}))
            path = get_path(table.metadata_location)
            path.with_name(f"v{version}.metadata.json").hardlink_to(path)
            expected |= dict.fromkeys(keys.to_pylist(), version)
            rows = connection.execute("SELECT id, n FROM db.upserts ORDER BY id").fetchall()
            assert rows == list(expected.items())
        metrics = requests.get(f"{cluster.get_http_url()}/metrics", timeout=10).text
    assert f"shoal_scan_delete_loads_total {commit_count}" in metrics.splitlines()


def test_large_equality_key_column_is_also_selected(warehouse):
    keys = [os.urandom(1000) for _ in range(40_000)]
    table = warehouse.import_file("large_keys", {"key": keys})
    field = pa.field("key", pa.binary(), metadata={"PARQUET:field_id": "1"})
    commit_deletes(table, pa.table([keys[-1:]], schema=pa.schema([field])), [1])
    warehouse.publish_table(table)
    # The row group exceeds a sixteenth of the limit, so its pages are streamed.
    with (
        run_cluster(warehouse.directory.as_uri(), node_count=1, memory_limit="512MiB") as cluster,
        psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
    ):
        sql = "SELECT count(*), max(key) FROM db.large_keys"
        assert connection.execute(sql).fetchall() == [(len(keys) - 1, max(keys[:-1]))]


def write_changed_page(warehouse: Warehouse, name: str, new_value: int) -> None:
    """Write 1, 500 and 1000, and then change the 500 in the page."""
    path = warehouse.write_file(f"db/{name}/a.parquet", {"n": [1, 500, 1000]})
    path.write_bytes(path.read_bytes().replace(*(struct.pack("<q", it) for it in (500, new_value))))


def test_changed_value_outside_the_recorded_bounds_is_refused(warehouse):
    write_changed_page(warehouse, "outside", 5000)
    with pytest.raises(DataCorrupted, match="outside its recorded bounds"):
        warehouse.run_query("SELECT sum(n) FROM db.outside")


def test_files_of_a_spark_job_are_read_once_all_are_moved(warehouse):
    old_job, job = uuid.uuid4(), uuid.uuid4()

    def write_part(directory: str, job_id: uuid.UUID, value: int) -> Path:
        name = f"part-{value:05}-{job_id}.c000.snappy.parquet"
        return warehouse.write_file(f"db/jobs/{directory}day=1/{name}", {"n": [value]})

    def compute_sum() -> int:
        return warehouse.run_query("SELECT sum(n) FROM db.jobs")[0][0]

    os.utime(write_part("", old_job, 1), (1, 1))
    os.utime(warehouse.write_text("db/jobs/_SUCCESS", ""), (2, 2))
    moved_path, pending_path = write_part("", job, 2), write_part("_temporary/0/task_1/", job, 4)
    assert compute_sum() == 1
    pending_path.rename(moved_path.with_name(pending_path.name))
    assert compute_sum() == 7
    # A speculative attempt leaves a file behind.
    write_part("_temporary/0/_temporary/attempt_1/", job, 4)
    assert compute_sum() == 7
    partition_job = uuid.uuid4()
    write_part("", partition_job, 16)
    pending_path = write_part("day=1/_temporary/0/task_1/", partition_job, 32)
    assert compute_sum() == 7
    # A concurrent job's marker does not show that this one has finished.
    warehouse.write_text("db/jobs/day=1/_SUCCESS", "")
    assert compute_sum() == 7
    pending_path.rename(moved_path.with_name(pending_path.name))
    assert compute_sum() == 55


def test_spark_task_with_one_file_name_in_two_partitions_is_read_once_both_are_moved(warehouse):
    name = f"part-00000-{uuid.uuid4()}.c000.snappy.parquet"
    warehouse.write_file("db/task/day=0/old.parquet", {"n": [1]})
    warehouse.write_file(f"db/task/day=1/{name}", {"n": [2]})
    pending_path = warehouse.write_file(f"db/task/_temporary/0/task_1/day=2/{name}", {"n": [4]})
    assert warehouse.run_query("SELECT sum(n) FROM db.task") == [(1,)]
    pending_path.parent.rename(warehouse.directory / "db/task/day=2")
    warehouse.write_file(f"db/task/_temporary/0/_temporary/attempt_1/day=2/{name}", {"n": [4]})
    assert warehouse.run_query("SELECT sum(n) FROM db.task") == [(7,)]


def test_spark_job_with_a_stalled_attempt_is_refused_whatever_the_modification_times(warehouse):
    """The attempt is running, or it failed and the job has finished. A copy has any order."""
    write_orders = [
        "marker attempt first second other",
        "other first marker second attempt",
        "other marker first attempt second",
        "other first second attempt",
    ]

    def check_refusal(write_order: str) -> None:
        name, suffix = write_order.replace(" ", "_"), f"{uuid.uuid4()}-c000.parquet"
        paths = {
            "marker": "_SUCCESS",
            "other": "z.parquet",
            "first": f"part-00001-{suffix}",
            "second": f"part-00002-{suffix}",
            "attempt": f"_temporary/0/_temporary/attempt_1/part-00000-{suffix}",
        }
        for seconds, key in enumerate(write_order.split(), 1):
            os.utime(
                warehouse.write_file(f"db/{name}/{paths[key]}", {"n": [1]}), (seconds, seconds)
            )
        sql = f"SELECT sum(n) FROM db.{name}"
        with psycopg.connect(warehouse.connection.info.dsn, autocommit=True) as connection:
            with pytest.raises(FeatureNotSupported, match=f"{paths['attempt']}.*delete the _temp"):
                connection.execute(sql)
            (warehouse.directory / "db" / name / paths["attempt"]).unlink()
            assert connection.execute(sql).fetchall() == [(3,)]

    with ThreadPoolExecutor() as executor:
        list(executor.map(check_refusal, write_orders))


def test_spark_job_whose_attempt_is_writing_is_ignored(warehouse):
    _, temporary_path = write_partly_moved_task(warehouse, "writing")
    warehouse.write_text("db/writing/_SUCCESS", "")
    timer = threading.Timer(1.5, temporary_path.write_bytes, [temporary_path.read_bytes() * 2])
    timer.start()
    assert warehouse.run_query("SELECT sum(n) FROM db.writing") == [(1,)]
    timer.join()


def write_partly_moved_task(warehouse: Warehouse, table_name: str) -> tuple[Path, Path]:
    """Return the paths of the task's moved file and of its temporary file."""
    directory, name = f"db/{table_name}", f"part-00000-{uuid.uuid4()}"
    warehouse.write_file(f"{directory}/old.parquet", {"n": [1]})
    attempt_directory = f"{directory}/_temporary/0/_temporary/attempt_1"
    return (
        warehouse.write_file(f"{directory}/{name}-c000.parquet", {"n": [2]}),
        warehouse.write_file(f"{attempt_directory}/{name}-c001.parquet", {"n": [4]}),
    )


def test_spark_job_that_may_have_finished_is_not_ignored(warehouse):
    _, temporary_path = write_partly_moved_task(warehouse, "ambiguous_job")
    with pytest.raises(FeatureNotSupported, match=temporary_path.name):
        warehouse.run_query("SELECT sum(n) FROM db.ambiguous_job")
    temporary_path.unlink()
    assert warehouse.run_query("SELECT sum(n) FROM db.ambiguous_job") == [(3,)]


def test_superseded_attempt_does_not_hide_a_spark_job(warehouse):
    moved_path, temporary_path = write_partly_moved_task(warehouse, "superseded")
    pq.write_table(pa.table({"n": [8, 16]}), temporary_path.with_name(moved_path.name))
    assert warehouse.run_query("SELECT sum(n) FROM db.superseded") == [(3,)]


@pytest.mark.parametrize(("is_last_file", "expected_sum"), [(True, 7), (False, 1)])
def test_spark_task_that_moves_its_files_fails_no_query(warehouse, is_last_file, expected_sum):
    name = f"moving_{expected_sum}"
    moved_path, path = write_partly_moved_task(warehouse, name)
    if not is_last_file:
        path.with_name(path.name.replace("-c001.", "-c002.")).hardlink_to(path)
    timer = threading.Timer(1.5, path.rename, [moved_path.with_name(path.name)])
    timer.start()
    assert warehouse.run_query(f"SELECT sum(n) FROM db.{name}") == [(expected_sum,)]
    timer.join()


def test_spark_task_that_copies_a_large_file_fails_no_query(warehouse):
    moved_path, path = write_partly_moved_task(warehouse, "copying")
    pq.write_table(pa.table({"n": [4], "payload": [bytes(50 << 20)]}), path, compression="none")
    timer = threading.Timer(7, path.rename, [moved_path.with_name(path.name)])
    timer.start()
    assert warehouse.run_query("SELECT sum(n) FROM db.copying") == [(7,)]
    timer.join()
