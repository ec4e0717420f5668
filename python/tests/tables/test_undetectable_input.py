"""Faults that no reader can detect: pairs of histories that leave identical bytes.

Each history returns its right answer. No reader can give both, so Shoal gives that of the history
without the fault, or refuses the table if that history is as likely as the other.
"""

import random
import shutil
import struct
from unittest.mock import patch

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.errors import DataCorrupted, FeatureNotSupported
from pyiceberg.conversions import to_bytes
from pyiceberg.io.pyarrow import parquet_file_to_data_file
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestWriterV2,
    write_manifest_list,
)
from pyiceberg.typedef import Record
from pyiceberg.types import LongType

from tables.test_inexact_bounds import append_file
from tables.test_table_consistency import cut_after_avro_header, get_path
from tables.test_unusual_tables import create_three_snapshots, expire_parents
from tables.test_unusual_tables import warehouse as warehouse


def replay_histories(warehouse, name, write_history):
    """Run `write_history(is_faulty)` both ways with equal IDs. Return the faultless answer."""
    directory, contents, answers = warehouse.directory / "db" / name, [], []
    for is_faulty in [False, True]:
        shutil.rmtree(directory, ignore_errors=True)
        with patch("os.urandom", random.Random(name).randbytes):
            answers.append(write_history(is_faulty))
        if warehouse.catalog.table_exists(f"db.{name}"):
            warehouse.catalog.drop_table(f"db.{name}")
        for path in directory.glob("metadata/0*.metadata.json"):
            path.unlink()
        contents.append({it: it.read_bytes() for it in directory.rglob("*") if it.is_file()})
    assert contents[0] == contents[1]
    assert answers[0] != answers[1]
    return answers[0]


def publish_with_fixed_times(warehouse, table, edit=lambda _: None):
    """Publish as if the table's n-th change of snapshot had happened n seconds after the epoch."""

    def set_times(document):
        document["last-updated-ms"], document["metadata-log"] = 60_000, []
        for entries in [document["snapshots"], document["snapshot-log"]]:
            for index, entry in enumerate(entries):
                entry["timestamp-ms"] = 1000 * index
        edit(document)

    warehouse.publish_table(table, set_times)


def test_changed_value_in_a_page_without_a_checksum(warehouse):
    def write_history(is_faulty):
        values = [1, 500 if is_faulty else 501, 1000]
        path = warehouse.write_file("db/page/a.parquet", {"n": values})
        path.write_bytes(path.read_bytes().replace(struct.pack("<q", 500), struct.pack("<q", 501)))
        return [(sum(values),)]

    expected = replay_histories(warehouse, "page", write_history)
    assert warehouse.run_query("SELECT sum(n) FROM db.page") == expected


@pytest.mark.parametrize("compression", ["none", "gzip"], ids=["same_size", "other_size"])
def test_overwritten_file_with_the_same_row_count_and_bounds(warehouse, compression):
    name = f"overwritten_{compression}"

    def write_history(is_faulty):
        values = [1, 2 if is_faulty else 3, 4]
        publish_with_fixed_times(warehouse, warehouse.import_file(name, {"n": values}))
        path = warehouse.directory / f"db/{name}/data/a.parquet"
        pq.write_table(pa.table({"n": [1, 3, 4]}), path, compression=compression)
        return [(sum(values),)]

    expected = replay_histories(warehouse, name, write_history)
    assert warehouse.run_query(f"SELECT sum(n) FROM db.{name}") == expected


def test_overwritten_equality_delete_file(warehouse):
    """Without the fault, the writer recorded a wrong count and size, as in tables from Impala."""

    def write_history(is_faulty):
        table = warehouse.import_file("equality", {"n": [1, 2, 4]})
        keys = [1] if is_faulty else [1, 2]
        path = warehouse.write_file("db/equality/data/deletes.parquet", {"n": keys})
        delete_file = DataFile.from_args(
            content=DataFileContent.EQUALITY_DELETES,
            file_path=path.as_uri(),
            file_format=FileFormat.PARQUET,
            partition=Record(),
            record_count=1,
            file_size_in_bytes=warehouse.write_file("one_key", {"n": [1]}).stat().st_size,
            equality_ids=[1],
        )
        delete_file.spec_id = 0
        with patch.object(ManifestWriterV2, "content", return_value=ManifestContent.DELETES):
            append_file(table, delete_file)
        publish_with_fixed_times(warehouse, table)
        warehouse.write_file("db/equality/data/deletes.parquet", {"n": [1, 2]})
        return [(7 - sum(keys),)]

    expected = replay_histories(warehouse, "equality", write_history)
    assert warehouse.run_query("SELECT sum(n) FROM db.equality") == expected


def test_wrong_bounds_of_a_pruned_file(warehouse):
    """Either the manifest or the file is wrong. Only opening the pruned file shows even that."""

    def write_history(is_faulty):
        values = [1, 9 if is_faulty else 2]
        path = warehouse.write_file("db/bounds/data/a.parquet", {"n": values})
        table = warehouse.create_table("bounds", pq.read_schema(path))
        data_file = parquet_file_to_data_file(table.io, table.metadata, path.as_uri())
        data_file.upper_bounds[1] = to_bytes(LongType(), 2)
        append_file(table, data_file)
        publish_with_fixed_times(warehouse, table)
        warehouse.write_file("db/bounds/data/a.parquet", {"n": [1, 9]})
        return [(values.count(9),)]

    expected = replay_histories(warehouse, "bounds", write_history)
    assert warehouse.run_query("SELECT count(*) FROM db.bounds WHERE n = 9") == expected


def write_empty_or_truncated_list(warehouse, name, is_truncated, summary):
    """The last commit overwrites the table with three rows, or with none. Its parents expire."""
    table = create_three_snapshots(warehouse, name)
    snapshot = table.current_snapshot()
    manifests = snapshot.manifests(table.io) if is_truncated else []
    for other in table.metadata.snapshots:
        table.io.delete(other.manifest_list)
    output = table.io.new_output(snapshot.manifest_list)
    ids = snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number
    with write_manifest_list(2, output, *ids, "null") as writer:
        writer.add_manifests(manifests)
    cut_after_avro_header(get_path(snapshot.manifest_list))

    def edit(document):
        expire_parents(document)
        document["snapshots"][0]["summary"] = {"operation": "overwrite", **summary}

    publish_with_fixed_times(warehouse, table, edit)
    return [(len(manifests),)]


def test_truncated_manifest_list_of_a_snapshot_without_counts(warehouse):
    def write_history(is_faulty):
        return write_empty_or_truncated_list(warehouse, "uncounted", is_faulty, {})

    expected = replay_histories(warehouse, "uncounted", write_history)
    assert warehouse.run_query("SELECT count(*) FROM db.uncounted") == expected


def test_miscounted_snapshot_without_a_parent_is_refused_like_a_truncated_one(warehouse):
    def write_history(is_faulty):
        totals = {"total-data-files": "3", "total-records": "3"}
        return write_empty_or_truncated_list(warehouse, "miscounted", is_faulty, totals)

    replay_histories(warehouse, "miscounted", write_history)
    with pytest.raises(DataCorrupted, match="truncated"):
        warehouse.run_query("SELECT count(*) FROM db.miscounted")


def test_crashed_commit_of_another_catalog_is_refused_like_an_unpublished_one(warehouse):
    table = create_three_snapshots(warehouse, "crashed")
    warehouse.publish_table(table)
    previous_url = table.metadata_location
    table.append(pa.table({"id": [3]}))
    # The commit itself is only an update in the other catalog's database.
    directory, contents, row_counts = warehouse.directory / "db/crashed", [], []
    for current_url in [table.metadata_location, previous_url]:
        warehouse.catalog.drop_table("db.crashed")
        row_counts.append(
            warehouse.catalog.register_table("db.crashed", current_url).scan().count()
        )
        contents.append({it: it.read_bytes() for it in directory.rglob("*") if it.is_file()})
    assert contents[0] == contents[1]
    assert row_counts == [4, 3]
    with pytest.raises(FeatureNotSupported, match="another catalog"):
        warehouse.run_query("SELECT count(*) FROM db.crashed")


def test_half_of_a_write_to_a_directory_without_markers(warehouse):
    def write_history(is_faulty):
        warehouse.write_file("db/half/old.parquet", {"n": [1]})
        pending_values = [2, 4] if is_faulty else [2]
        warehouse.write_file("db/half/new-0.parquet", {"n": [pending_values.pop(0)]})
        return [(1 if pending_values else 3,)]

    expected = replay_histories(warehouse, "half", write_history)
    assert warehouse.run_query("SELECT sum(n) FROM db.half") == expected


def test_rollback_to_an_expired_snapshot_without_a_trace(warehouse):
    def write_history(is_faulty):
        table = create_three_snapshots(warehouse, "rollback")
        first, second, _ = (snapshot.snapshot_id for snapshot in table.metadata.snapshots)
        for snapshot_id in [first, second] if is_faulty else [second]:
            table.manage_snapshots().set_current_snapshot(snapshot_id).commit()

        def expire_first_snapshot(document):
            """Leave a gap in the log, as pyiceberg does, but keep the parent ID, as Java does."""
            del document["snapshots"][0]
            entries = document["snapshot-log"]
            entries[-1]["timestamp-ms"] = 4000
            document["snapshot-log"] = [it for it in entries if it["snapshot-id"] != first]

        publish_with_fixed_times(warehouse, table, expire_first_snapshot)
        return [(1 if is_faulty else 3,)]

    expected = replay_histories(warehouse, "rollback", write_history)
    instant = "TIMESTAMPTZ '1970-01-01 00:00:03.5+00'"
    sql = f"SELECT count(*) FROM db.rollback FOR TIMESTAMP AS OF {instant}"
    assert warehouse.run_query(sql) == expected
