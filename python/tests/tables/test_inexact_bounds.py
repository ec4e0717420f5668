"""Intact files whose statistics or partition values are not what the specification requires."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest
from psycopg.errors import DataCorrupted
from pyiceberg.conversions import to_bytes
from pyiceberg.io.pyarrow import _dataframe_to_data_files as write_data_files
from pyiceberg.manifest import DataFile, write_manifest_list
from pyiceberg.table import Table
from pyiceberg.transforms import DayTransform, HourTransform, YearTransform
from pyiceberg.types import LongType

from tables.test_unusual_tables import warehouse as warehouse

NEW_YEAR = datetime(2026, 1, 1, tzinfo=UTC)


def write_file(table: Table, values: list) -> DataFile:
    (data_file,) = write_data_files(table.metadata, pa.table({"c": values}), table.io)
    return data_file


def append_file(table: Table, data_file: DataFile) -> None:
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(data_file)


@pytest.mark.parametrize("transform", [YearTransform(), DayTransform(), HourTransform()], ids=str)
@pytest.mark.parametrize("offset_hours", [-5, 14])
def test_partitions_in_local_time_lose_no_rows(warehouse, transform, offset_hours):
    """DuckDB 1.5 applies the transform in its session's time zone."""
    name = f"local_{transform}_{offset_hours + 12}"
    table = warehouse.create_table(name, pa.schema({"c": pa.timestamp("us", "UTC")}))
    table.update_spec().add_field("c", transform, "period").commit()
    local_midnight = NEW_YEAR - timedelta(hours=offset_hours)
    times = []
    for start in [local_midnight - timedelta(days=1), local_midnight]:
        hours = [0] if str(transform) == "hour" else [0, 12, 23]
        values = [start + timedelta(hours=hour) for hour in hours]
        times += values
        local_file = write_file(table, [start + timedelta(hours=offset_hours)])
        unpartitioned = table.metadata.model_copy(update={"default_spec_id": 0})
        (data_file,) = write_data_files(unpartitioned, pa.table({"c": values}), table.io)
        data_file[3], data_file.spec_id = local_file.partition, table.spec().spec_id
        append_file(table, data_file)
    warehouse.publish_table(table)
    assert warehouse.run_query(f"SELECT c FROM db.{name} ORDER BY c") == [(it,) for it in times]
    for value in times:
        assert warehouse.run_query(f"SELECT c FROM db.{name} WHERE c = '{value}'") == [(value,)]


def test_timestamp_bounds_in_whole_milliseconds_lose_no_rows(warehouse):
    """Delta Lake's UniForm truncates them."""
    table = warehouse.create_table("milliseconds", pa.schema({"c": pa.timestamp("us", "UTC")}))
    times = [NEW_YEAR + timedelta(days=day, microseconds=80_999) for day in range(2)]
    for value in times:
        data_file = write_file(table, [value])
        bound = to_bytes(table.schema().find_type("c"), value.replace(microsecond=80_000))
        data_file.lower_bounds[1] = data_file.upper_bounds[1] = bound
        append_file(table, data_file)
    warehouse.publish_table(table)
    sql = "SELECT c FROM db.milliseconds"
    assert warehouse.run_query(f"{sql} ORDER BY c") == [(it,) for it in times]
    assert warehouse.run_query(f"{sql} WHERE c = '{times[1]}'") == [(times[1],)]


def test_wrong_bounds_are_refused_only_if_they_pruned_a_file(warehouse):
    """iceberg-rust 0.5 records the upper bound of one row group for the whole file."""
    table = warehouse.create_table("low_bounds", pa.schema({"c": pa.int64()}))
    for values in [[1, 9], [6, 20]]:
        data_file = write_file(table, values)
        data_file.upper_bounds[1] = to_bytes(LongType(), values[0] + 1)
        append_file(table, data_file)
    warehouse.publish_table(table)
    for condition in ["true", "c > 0", "c % 100 > 0"]:
        assert warehouse.run_query(f"SELECT sum(c) FROM db.low_bounds WHERE {condition}") == [(36,)]
    with pytest.raises(DataCorrupted, match="its manifest is wrong"):
        warehouse.run_query("SELECT sum(c) FROM db.low_bounds WHERE c > 5")


@pytest.mark.parametrize("has_commit_totals", [False, True])
def test_statistics_of_a_whole_commit_lose_no_rows(warehouse, has_commit_totals):
    """ClickHouse 26.5 sums the files' null counts, and 26.3 also their row counts and sizes."""
    name = f"summed_{int(has_commit_totals)}"
    table = warehouse.create_table(name, pa.schema({"c": pa.int64()}))
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        for values in [[None, 1], [None, 3], [4, 5]]:
            data_file = write_file(table, values)
            data_file.value_counts.clear()
            data_file.column_sizes[1], data_file.null_value_counts[1] = 54, 2
            if has_commit_totals:
                data_file[4], data_file[5] = 6, 3 * data_file.file_size_in_bytes
            append.append_data_file(data_file)
    warehouse.publish_table(table)
    for clause, expected_count in [
        ("", 6),
        ("LIMIT 5", 5),
        ("WHERE c = 1", 1),
        ("WHERE c IS NOT NULL", 4),
    ]:
        assert len(warehouse.run_query(f"SELECT c FROM db.{name} {clause}")) == expected_count


def test_manifest_with_the_size_and_file_count_of_a_whole_commit_is_read(warehouse):
    """ClickHouse 26.3 records them for each manifest of a partitioned table."""
    table = warehouse.import_file("summed_manifests", {"c": [1]})
    snapshot = table.current_snapshot()
    (manifest,) = snapshot.manifests(table.io)
    manifest[1], manifest[8] = 3 * manifest.manifest_length, 3
    assert manifest.existing_files_count == 3
    table.io.delete(snapshot.manifest_list)
    output = table.io.new_output(snapshot.manifest_list)
    with write_manifest_list(2, output, snapshot.snapshot_id, None, 1, "null") as writer:
        writer.add_manifests([manifest])
    warehouse.publish_table(table)
    assert warehouse.run_query("SELECT c FROM db.summed_manifests") == [(1,)]


@pytest.mark.parametrize("field_name", ["file_size", "column_size"])
def test_file_with_one_wrong_size_is_read(warehouse, field_name):
    table = warehouse.create_table(field_name, pa.schema({"c": pa.list_(pa.int64())}))
    data_file = write_file(table, [[1, 2]])
    if field_name == "file_size":
        data_file[5] *= 2
    else:
        data_file.column_sizes[2] *= 2
    append_file(table, data_file)
    warehouse.publish_table(table)
    assert warehouse.run_query(f"SELECT c FROM db.{field_name}") == [([1, 2],)]
