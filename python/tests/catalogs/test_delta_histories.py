"""A Delta table has the same rows whatever a node has read of it before."""

import json
import shutil
import uuid
from datetime import date
from decimal import Decimal
from pathlib import Path
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from psycopg.errors import DataCorrupted, FeatureNotSupported

from tables.test_table_consistency import SPARK_LEGACY
from tables.test_unusual_tables import warehouse as warehouse


def write_commit(directory: Path, version: int, *actions: dict) -> None:
    (directory / "_delta_log").mkdir(exist_ok=True)
    (directory / f"_delta_log/{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def create_table(directory: Path, rows: pa.Table, field: dict, path="a.parquet", mode="none"):
    """Write version 0, with one column and one file."""
    (directory / path).parent.mkdir(parents=True)
    pq.write_table(rows, directory / path)
    schema = {"type": "struct", "fields": [{"name": "n", "nullable": True, "metadata": {}} | field]}
    metadata = {"id": str(uuid.uuid4()), "format": {"provider": "parquet", "options": {}}}
    metadata |= {"schemaString": json.dumps(schema), "partitionColumns": []}
    metadata["configuration"] = {"delta.columnMapping.mode": mode}
    add = {"path": quote(path), "partitionValues": {}, "size": (directory / path).stat().st_size}
    write_commit(
        directory,
        0,
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {"metaData": metadata},
        {"add": add | {"modificationTime": 1, "dataChange": True}},
    )


def append_values(directory: Path, *values: int, **options) -> None:
    for value in values:
        write_deltalake(directory, pa.table({"id": [value]}), mode="append", **options)


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("prefix", ["", "{}/", "file:{}/"], ids=["relative", "absolute", "uri"])
def test_file_is_removed_under_another_spelling_of_its_path(warehouse, prefix, has_checkpoint):
    name = f"spelling_{uuid.uuid4().hex}"
    directory = warehouse.directory / "db" / name
    create_table(directory, pa.table({"n": [1]}), {"type": "long"}, "New York é 100%/a.parquet")
    if has_checkpoint:
        DeltaTable(directory).create_checkpoint()
    path = prefix.format(directory) + "New York é 100%25/a.parquet"
    write_commit(directory, 1, {"remove": {"path": path, "dataChange": True}})
    assert warehouse.run_query(f"SELECT n FROM db.{name}") == []
    assert warehouse.run_query(f"SELECT n FROM db.{name} FOR VERSION AS OF 0") == [(1,)]


def test_earlier_version_follows_a_restore_from_a_backup(warehouse, tmp_path):
    directory = warehouse.directory / "db/restored"
    append_values(directory, 0)
    shutil.copytree(directory, tmp_path / "backup")
    for values in [(1, 2), (11, 12)]:
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "backup", directory)
        append_values(directory, *values)
        sql = "SELECT max(id) FROM db.restored FOR VERSION AS OF 1"
        assert warehouse.run_query(sql) == [(values[0],)]


def test_name_of_a_table_does_not_decide_the_kind_of_an_error(warehouse):
    directory, sql = warehouse.directory / "db/unsupported", "SELECT count(*) FROM db.unsupported"
    append_values(directory, 0, 1)
    assert warehouse.run_query(sql) == [(2,)]
    DeltaTable(directory).create_checkpoint()
    (directory / f"_delta_log/{0:020}.json").unlink()
    rows = pa.table({"id": [2], "note": ["new"]})
    write_deltalake(directory, rows, mode="append", schema_mode="merge")
    assert warehouse.run_query(sql) == [(3,)]


@pytest.mark.parametrize(
    ("stored", "type_name", "expected"),
    [
        (pa.array([-719_164], pa.date32()), "date", date(1, 1, 1)),
        (pa.array([2], pa.int32()), "double", 2.0),
        (pa.array([Decimal("1.25")], pa.decimal128(9, 2)), "decimal(12,4)", Decimal("1.25")),
    ],
)
def test_column_that_is_mapped_by_id_is_converted(warehouse, stored, type_name, expected):
    name = f"mapped_{uuid.uuid4().hex}"
    field = pa.field("col-1", stored.type, metadata={"PARQUET:field_id": "1"})
    rows = pa.table([stored], pa.schema([field], SPARK_LEGACY))
    mapping = {"delta.columnMapping.id": 1, "delta.columnMapping.physicalName": "col-1"}
    declaration = {"type": type_name, "metadata": mapping}
    create_table(warehouse.directory / "db" / name, rows, declaration, mode="id")
    assert warehouse.run_query(f"SELECT n FROM db.{name}") == [(expected,)]


def test_char_column_is_not_padded_or_pruned_by_its_padded_bounds(warehouse):
    field = pa.field("n", pa.string(), metadata={"__CHAR_VARCHAR_TYPE_STRING": "char(5)"})
    write_deltalake(warehouse.directory / "db/padded", pa.table([["HAM  "]], pa.schema([field])))
    for value in ("HAM", "HAM  "):
        assert warehouse.run_query(f"SELECT n FROM db.padded WHERE n = '{value}'") == [("HAM",)]


@pytest.mark.parametrize("row_count", [1, 300_000], ids=["small", "large"])
def test_overwritten_file_of_another_size_is_refused(warehouse, row_count):
    directory = warehouse.directory / f"db/resized_{row_count}"
    create_table(directory, pa.table({"n": range(row_count)}), {"type": "long"})
    pq.write_table(pa.table({"n": range(1, row_count + 2)}), directory / "a.parquet")
    with pytest.raises(DataCorrupted, match="its size is not"):
        warehouse.run_query(f"SELECT sum(n) FROM db.{directory.name}")


def convert_to_iceberg(warehouse, name: str):
    table = warehouse.create_table(name, pa.schema({"id": pa.int64()}))
    table.add_files([it.as_uri() for it in warehouse.directory.glob(f"db/{name}/*.parquet")])
    return table


def test_table_that_was_read_follows_its_migration_to_iceberg(warehouse):
    append_values(warehouse.directory / "db/migrated", 1)
    assert warehouse.run_query("SELECT sum(id) FROM db.migrated") == [(1,)]
    table = convert_to_iceberg(warehouse, "migrated")
    table.append(pa.table({"id": [2]}))
    warehouse.publish_table(table)
    assert warehouse.run_query("SELECT sum(id) FROM db.migrated") == [(3,)]
    append_values(warehouse.directory / "db/migrated", 4)
    with pytest.raises(FeatureNotSupported, match="version 1 is later than the Iceberg metadata"):
        warehouse.run_query("SELECT sum(id) FROM db.migrated")


def test_lagging_metadata_of_uniform_is_not_read(warehouse):
    append_values(warehouse.directory / "db/uniform", 1)
    table = convert_to_iceberg(warehouse, "uniform")
    warehouse.publish_table(table, lambda it: it["properties"].update({"delta-version": "0"}))
    assert warehouse.run_query("SELECT sum(id) FROM db.uniform") == [(1,)]
    append_values(warehouse.directory / "db/uniform", 2)
    assert warehouse.run_query("SELECT sum(id) FROM db.uniform") == [(3,)]
