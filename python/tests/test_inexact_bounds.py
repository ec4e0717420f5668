"""Intact files whose bounds or partition values are not what the specification requires."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest
from psycopg.errors import DataCorrupted
from pyiceberg.conversions import to_bytes
from pyiceberg.io.pyarrow import _dataframe_to_data_files as write_data_files
from pyiceberg.manifest import DataFile
from pyiceberg.table import Table
from pyiceberg.transforms import DayTransform, HourTransform, YearTransform
from pyiceberg.types import LongType
from test_unusual_tables import warehouse as warehouse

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
