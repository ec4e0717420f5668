"""What a manifest's counts, sizes and bounds prove, and the faults that leave no trace."""

import shutil
import struct
import uuid
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.errors import (
    DataCorrupted,
    FeatureNotSupported,
    InvalidParameterValue,
    SerializationFailure,
)
from pyiceberg.io.pyarrow import parquet_file_to_data_file

from shoal_check.cluster import run_cluster
from support.local_nodes import make_distinct
from support.nodes import wait_until
from tables.test_inexact_bounds import append_file
from tables.test_table_consistency import cut_after_avro_header, get_path
from tables.test_undetectable_input import publish_with_fixed_times
from tables.test_unusual_tables import create_three_snapshots, edit_footer, expire_parents
from tables.test_unusual_tables import warehouse as warehouse


def mark_known_bug(reason: str, raises: type[Exception] = AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def assert_rows_or_refusal(warehouse, sql: str, expected: list[tuple]) -> None:
    with suppress(DataCorrupted, InvalidParameterValue):
        assert warehouse.run_query(sql) == expected


def test_limit_does_not_trust_the_null_count_of_a_field_of_a_struct(warehouse):
    readings = [{"celsius": 5.0} if it <= 20 else None for it in range(30)]
    rows = pa.table({"id": range(30), "reading": readings})
    table = warehouse.create_table("readings", rows.schema)
    field_id = table.schema().find_field("reading.celsius").field_id
    for start in [0, 10, 20]:
        path = warehouse.write_text(f"db/readings/data/{start}.parquet", "")
        pq.write_table(rows.slice(start, 10).cast(table.schema().as_arrow()), path)
        file = parquet_file_to_data_file(table.io, table.metadata, path.as_uri())
        # Iceberg's Java library counts a double in a NULL struct neither as a value nor as a NULL.
        file.value_counts[field_id] = 10 if start < 20 else 1
        file.null_value_counts[field_id] = file.nan_value_counts[field_id] = 0
        file.lower_bounds[field_id] = file.upper_bounds[field_id] = struct.pack("<d", 5.0)
        append_file(table, file)
    warehouse.publish_table(table)
    source = "FROM db.readings WHERE (reading).celsius > 0"
    rows = warehouse.run_query(f"SELECT id {source} ORDER BY id DESC LIMIT 3")
    assert rows == [(20,), (19,), (18,)]


@pytest.mark.parametrize("has_ids", [True, False])
def test_overwritten_file_of_another_size_is_refused(warehouse, has_ids):
    name, rows = f"resized_{int(has_ids)}", pa.table({"status": ["new", "open"]})
    table = warehouse.create_table(name, rows.schema)
    table.append(rows)
    warehouse.publish_table(table)
    (path,) = warehouse.directory.glob(f"db/{name}/data/*.parquet")
    schema = pq.read_schema(path) if has_ids else None
    pq.write_table(pa.table({"status": ["new", "on hold"]}, schema), path)
    with pytest.raises(DataCorrupted, match="it was overwritten: its size"):
        warehouse.run_query(f"SELECT status FROM db.{name}")


def test_intact_file_with_a_wrong_size_in_its_manifest_is_read(warehouse):
    table = warehouse.create_table("missized", pa.schema({"n": pa.int64()}))
    path = warehouse.write_text("db/missized/data/a.parquet", "")
    pq.write_table(pa.table({"n": [1, 2]}, table.schema().as_arrow()), path)
    file = parquet_file_to_data_file(table.io, table.metadata, path.as_uri())
    file[5] = file.file_size_in_bytes - 100
    append_file(table, file)
    warehouse.publish_table(table)
    assert warehouse.run_query("SELECT sum(n) FROM db.missized") == [(3,)]


def test_decimal_bounds_that_an_import_copied_do_not_prune(warehouse):
    values = pa.array([Decimal("0.1"), Decimal(1), Decimal(2)], pa.decimal128(20, 2))
    path = warehouse.write_file("db/copied/data/a.parquet", {"d": values}, "Polars")
    edit_footer(path, struct.pack(">q", 200), struct.pack(">q", 100))
    table = warehouse.create_table("copied", pq.read_schema(path))
    table.add_files([path.as_uri()])
    warehouse.publish_table(table)
    assert warehouse.run_query("SELECT count(*) FROM db.copied WHERE d > 1.5") == [(1,)]


@mark_known_bug("K9: the page has no checksum")
def test_changed_value_in_a_page_without_a_checksum_is_refused(warehouse):
    path = warehouse.write_file("db/changed_page/a.parquet", {"n": [1, 500, 1000]})
    path.write_bytes(path.read_bytes().replace(struct.pack("<q", 500), struct.pack("<q", 501)))
    assert_rows_or_refusal(warehouse, "SELECT sum(n) FROM db.changed_page", [(1501,)])


@mark_known_bug("K10: manifests have no checksum of a file")
@pytest.mark.parametrize("compression", ["none", "gzip"], ids=["same_size", "imported"])
def test_overwritten_file_with_the_same_row_count_is_refused(warehouse, compression):
    table = warehouse.import_file(f"same_count_{compression}", {"n": [1, 2, 4]})
    warehouse.publish_table(table)
    path = get_path(f"{table.location()}/data/a.parquet")
    pq.write_table(pa.table({"n": [1, 3, 4]}), path, compression=compression)
    assert_rows_or_refusal(warehouse, f"SELECT sum(n) FROM db.same_count_{compression}", [(7,)])


@mark_known_bug("K11: a pruned file is not opened")
def test_file_with_wrong_bounds_in_its_manifest_is_not_pruned(warehouse):
    warehouse.publish_table(warehouse.import_file("wrong_bounds", {"n": [1, 2]}))
    warehouse.write_file("db/wrong_bounds/data/a.parquet", {"n": [1, 9]})
    assert_rows_or_refusal(warehouse, "SELECT n FROM db.wrong_bounds WHERE n = 9", [(9,)])


@mark_known_bug("K12: no count reveals the truncation")
def test_truncated_manifest_list_of_a_snapshot_without_counts_is_refused(warehouse):
    table = create_three_snapshots(warehouse, "no_counts")

    def remove_counts(document: dict) -> None:
        expire_parents(document)
        document["metadata-log"], document["snapshots"][0]["summary"] = [], {"operation": "append"}

    warehouse.publish_table(table, remove_counts)
    cut_after_avro_header(get_path(table.current_snapshot().manifest_list))
    assert_rows_or_refusal(warehouse, "SELECT count(*) FROM db.no_counts", [(3,)])


@mark_known_bug("K13: a directory has no commits")
def test_half_of_a_write_to_a_directory_is_not_read(warehouse):
    warehouse.write_file("db/unmarked/old.parquet", {"n": [1]})
    warehouse.write_file("db/unmarked/new-0.parquet", {"n": [2]})
    assert_rows_or_refusal(warehouse, "SELECT sum(n) FROM db.unmarked", [(1,)])


def test_half_of_a_dynamic_overwrite_of_a_directory_is_not_read(warehouse):
    job_id, directory = uuid.uuid4(), warehouse.directory / "db/dynamic"
    staging, sql = f".spark-staging-{job_id}", "SELECT sum(n) FROM db.dynamic"
    for part in range(2):
        warehouse.write_file(f"db/dynamic/p={part}/old.parquet", {"n": [1]})
        warehouse.write_file(f"db/dynamic/{staging}/p={part}/part-0-{job_id}.parquet", {"n": [10]})

    def copy_partition(name: str) -> None:
        shutil.rmtree(directory / name)
        shutil.copytree(directory / staging / name, directory / name)

    assert warehouse.run_query(sql) == [(2,)]
    copy_partition("p=0")
    with pytest.raises(SerializationFailure, match="INSERT OVERWRITE"):
        warehouse.run_query(sql)
    copy_partition("p=1")
    assert warehouse.run_query(sql) == [(20,)]


@mark_known_bug("WRONG-86: a running job has the same files", FeatureNotSupported)
def test_finished_spark_job_with_the_file_of_a_failed_attempt_is_read(warehouse):
    suffix = f"{uuid.uuid4()}-c000.parquet"
    warehouse.write_file("db/stale/old.parquet", {"n": [1]})
    warehouse.write_file(
        f"db/stale/_temporary/0/_temporary/attempt_1/part-00001-{suffix}", {"n": [4]}
    )
    warehouse.write_file(f"db/stale/part-00000-{suffix}", {"n": [2]})
    warehouse.write_text("db/stale/_SUCCESS", "")
    assert warehouse.run_query("SELECT sum(n) FROM db.stale") == [(3,)]


@mark_known_bug("PROM-29: a successful commit leaves the same files", FeatureNotSupported)
def test_failed_commit_of_another_catalog_does_not_refuse_the_table(warehouse):
    table = create_three_snapshots(warehouse, "failed")
    warehouse.publish_table(table)
    committed_url = table.metadata_location
    table.append(pa.table({"id": [3]}))
    warehouse.catalog.drop_table("db.failed")
    warehouse.catalog.register_table("db.failed", committed_url)
    assert warehouse.run_query("SELECT count(*) FROM db.failed") == [(3,)]


@mark_known_bug("K14: no retained file has the rollback")
def test_time_of_a_rollback_without_a_trace_selects_no_other_snapshot(warehouse):
    table = create_three_snapshots(warehouse, "rolled_back")
    first, second, _ = (snapshot.snapshot_id for snapshot in table.metadata.snapshots)
    for snapshot_id in [first, second]:
        table.manage_snapshots().set_current_snapshot(snapshot_id).commit()

    def expire_first_snapshot(document: dict) -> None:
        del document["snapshots"][0]
        entries = document["snapshot-log"]
        document["snapshot-log"] = [it for it in entries if it["snapshot-id"] != first]

    publish_with_fixed_times(warehouse, table, expire_first_snapshot)
    instant = datetime.fromtimestamp(3.5, UTC)
    sql = f"SELECT count(*) FROM db.rolled_back FOR TIMESTAMP AS OF TIMESTAMPTZ '{instant}'"
    assert_rows_or_refusal(warehouse, sql, [(1,)])


@pytest.mark.parametrize("is_ledger_kept", [True, False])
def test_disk_cache_of_a_stopped_node_does_not_outlive_a_repair(
    warehouse, tmp_path, is_ledger_kept
):
    amount, name = 0x1111111111111111, f"offline_{is_ledger_kept}".lower()
    path = warehouse.write_file(
        f"db/{name}/data/a.parquet", {"amount": [amount], "note": ["a"]}, write_statistics=False
    )
    table = warehouse.create_table(name, pq.read_schema(path))
    table.add_files([path.as_uri()])
    warehouse.publish_table(table)
    backup, note = path.read_bytes(), pq.read_metadata(path).row_group(0).column(1)
    damaged = bytearray(backup.replace(b"\x11" * 8, b"\x12" * 8, 1))
    damaged[note.dictionary_page_offset : note.dictionary_page_offset + 8] = b"\xff" * 8
    path.write_bytes(damaged)
    ledger = tmp_path / "ledger"
    ledger.mkdir()

    @contextmanager
    def connect_to_new_node(*arguments: str):
        options = {"node_count": 1, "ledger_url": ledger.as_uri() if is_ledger_kept else None}
        with (
            run_cluster(
                warehouse.directory.as_uri(), node_arguments=arguments, **options
            ) as cluster,
            psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
        ):
            yield connection

    def read_amounts_with_disk_cache() -> set[tuple]:
        with connect_to_new_node(f"--cache-dir={tmp_path}/cache") as connection:
            queries = map(make_distinct, [f"SELECT amount FROM db.{name}"] * 5)
            return {connection.execute(sql).fetchone() for sql in queries}

    assert read_amounts_with_disk_cache() == {(0x1212121212121212,)}
    with connect_to_new_node() as connection:
        with pytest.raises(DataCorrupted):
            connection.execute(f"SELECT note FROM db.{name}")
        wait_until(lambda: not is_ledger_kept or any(ledger.glob("damaged-files/*[0-9]")))
    path.write_bytes(backup)
    assert read_amounts_with_disk_cache() == {(amount,)}
