"""Tables that other writers leave in an unusual state are read rightly or refused by name."""

import json
import re
import shutil
import struct
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.errors import DataCorrupted, FeatureNotSupported
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import write_manifest_list
from pyiceberg.table import Table

from shoal_check.cluster import run_cluster
from support.local_nodes import make_distinct


@dataclass
class Warehouse:
    directory: Path
    catalog: SqlCatalog
    connection: psycopg.Connection

    def run_query(self, sql: str) -> list[tuple]:
        return self.connection.execute(sql).fetchall()

    def write_file(self, path: str, columns: dict, writer_name: str = "", **options) -> Path:
        """Write a Parquet file without field IDs."""
        file = self.write_text(path, "")
        pq.write_table(pa.table(columns), file, compression="none", **options)
        if writer_name:
            actual_name = pq.read_metadata(file).created_by
            edit_footer(file, actual_name.encode(), writer_name.ljust(len(actual_name)).encode())
        return file

    def write_text(self, path: str, text: str) -> Path:
        file = self.directory / path
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
        return file

    def create_table(self, name: str, schema: pa.Schema) -> Table:
        location = (self.directory / "db" / name).as_uri()
        return self.catalog.create_table(f"db.{name}", schema, location=location)

    def import_file(self, name: str, columns: dict) -> Table:
        file = self.write_file(f"db/{name}/data/a.parquet", columns)
        table = self.create_table(name, pq.read_schema(file))
        table.add_files([file.as_uri()])
        return table

    def publish_table(self, table: Table, edit: Callable[[dict], object] = lambda _: None) -> None:
        document = json.loads(table.metadata.model_dump_json())
        edit(document)
        self.write_text(f"db/{table.name()[-1]}/metadata/v1.metadata.json", json.dumps(document))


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


def edit_footer(file: Path, old: bytes, new: bytes) -> None:
    content = file.read_bytes()
    start = len(content) - 8 - struct.unpack("<I", content[-8:-4])[0]
    assert old in content[start:]
    assert len(old) == len(new)
    file.write_bytes(content[:start] + content[start:].replace(old, new))


def test_recreated_table_with_equal_paths_and_sizes_has_its_own_rows(warehouse):
    for rates in [10, 20, 30], [10, 25, 30]:
        warehouse.publish_table(warehouse.import_file("rates", {"rate": rates}))
        sql = "SELECT sum(rate) FROM db.rates"
        for text in [*map(make_distinct, [sql] * 3), sql]:
            assert warehouse.run_query(text) == [(sum(rates),)]
        warehouse.catalog.drop_table("db.rates")
        shutil.rmtree(warehouse.directory / "db/rates")


@pytest.mark.parametrize(
    ("name", "writer_name", "maximum"),
    [("reversed", "", 5), ("categorical", "fastparquet-python version 1", 20)],
)
def test_wrong_integer_bounds_are_ignored(warehouse, name, writer_name, maximum):
    file = warehouse.write_file(f"db/{name}/a.parquet", {"n": [30, 10, 20, 20]}, writer_name)
    edit_footer(file, struct.pack("<q", 30), struct.pack("<q", maximum))
    for condition, expected in [("n = 30", 1), ("n <= 25", 3)]:
        sql = f"SELECT count(*) FROM db.{name} WHERE {condition}"
        assert warehouse.run_query(sql) == [(expected,)]


def test_decimal_bounds_of_early_arrow_are_ignored(warehouse):
    values = pa.array([Decimal("0.1"), Decimal(1), Decimal(2)], pa.decimal128(18, 2))
    file = warehouse.write_file("db/decimals/a.parquet", {"d": values}, "parquet-cpp version 1.5.1")
    edit_footer(file, struct.pack(">q", 200), struct.pack(">q", 100))
    assert warehouse.run_query("SELECT count(*) FROM db.decimals WHERE d > 1.5") == [(1,)]


def test_ducklake_directory_is_refused(warehouse):
    warehouse.write_file(f"db/duck/ducklake-{uuid.uuid4()}.parquet", {"id": [1]})
    with pytest.raises(FeatureNotSupported, match="DuckLake"):
        warehouse.run_query("SELECT * FROM db.duck")


@pytest.mark.parametrize(
    ("marker", "format_name"),
    [
        ("_delta_log/0.json", "Delta"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/v1.metadata.json", "Iceberg"),
    ],
)
def test_table_in_the_position_of_a_namespace_has_no_tables(warehouse, marker, format_name):
    namespace = format_name.lower()
    warehouse.write_text(f"{namespace}/{marker}", "{}")
    for name in "data", "region=eu":
        warehouse.write_file(f"{namespace}/{name}/a.parquet", {"id": [1]})
        with pytest.raises(FeatureNotSupported, match=format_name):
            warehouse.run_query(f'SELECT * FROM {namespace}."{name}"')
    sql = f"SELECT table_name FROM information_schema.tables WHERE table_schema = '{namespace}'"
    assert warehouse.run_query(sql) == []


def test_databricks_markers_select_the_files(warehouse):
    names = [f"part-0-tid-{job}-{attempt}.parquet" for job, attempt in [(1, 0), (2, 0), (2, 1)]]
    for index, name in enumerate(names):
        warehouse.write_file(f"db/jobs/{name}", {"id": [index]})
    warehouse.write_text("db/jobs/_committed_1", json.dumps({"added": names[:1], "removed": []}))
    warehouse.write_text("db/jobs/_started_2", "")
    assert warehouse.run_query("SELECT id FROM db.jobs") == [(0,)]
    commit = {"added": names[2:], "removed": names[:1]}
    warehouse.write_text("db/jobs/_committed_2", json.dumps(commit))
    assert warehouse.run_query("SELECT id FROM db.jobs") == [(2,)]


def test_unfinished_hadoop_copy_is_ignored(warehouse):
    for name in "a.parquet", "a.parquet._COPYING_":
        warehouse.write_file(f"db/copied/{name}", {"id": [1]})
    assert warehouse.run_query("SELECT id FROM db.copied") == [(1,)]


@pytest.mark.parametrize(
    ("other_value", "writer_name", "expected"),
    [
        ("a", "DuckDB version v1.4.1", 1),
        ("b", "DuckDB version v1.5.0", 2),
        ("c", "", 2),
        (7, "", 1),
    ],
)
def test_partition_named_null_has_its_writers_meaning(
    warehouse, other_value, writer_name, expected
):
    for value in other_value, "NULL":
        warehouse.write_file(f"db/null_{other_value}/k={value}/a.parquet", {"id": [1]}, writer_name)
    assert warehouse.run_query(f"SELECT count(k) FROM db.null_{other_value}") == [(expected,)]


def test_partition_value_precedes_a_column_that_is_mapped_by_name(warehouse):
    path = "db/regions/data/a.parquet"
    file = warehouse.write_file(path, {"id": [1, 2], "region": ["eu", "eu"]})
    table = warehouse.create_table("regions", pq.read_schema(file))
    table.update_spec().add_identity("region").commit()
    table.add_files([file.as_uri()])
    warehouse.write_file(path, {"id": [1, 2], "region": [None, "EU"]})
    warehouse.publish_table(table)
    for condition in "true", "region = 'eu'":
        sql = f"SELECT * FROM db.regions WHERE {condition} ORDER BY id"
        assert warehouse.run_query(sql) == [(1, "eu"), (2, "eu")]


def test_partition_values_are_matched_by_field_id(warehouse):
    rows = pa.table({"a": [1], "b": [2]})
    table = warehouse.create_table("reordered", rows.schema)
    table.update_spec().add_identity("a").add_identity("b").commit()
    table.transaction().set_properties(
        {"write.metadata.metrics.default": "none"}
    ).commit_transaction()
    table.append(pa.concat_tables([rows, pa.table({"a": [2, 2], "b": [1, 1]})]))
    warehouse.publish_table(table, lambda it: it["partition-specs"][-1]["fields"].reverse())
    assert warehouse.run_query("SELECT * FROM db.reordered WHERE a = 1") == [(1, 2)]


def test_file_without_ids_or_mapping_is_refused_if_names_and_positions_disagree(warehouse):
    table = warehouse.import_file("swapped", {"id": [1], "price": [2], "quantity": [3]})
    warehouse.write_file("db/swapped/data/a.parquet", {"id": [1], "quantity": [3], "price": [2]})
    warehouse.publish_table(table, lambda document: document["properties"].clear())
    assert warehouse.run_query("SELECT id FROM db.swapped") == [(1,)]
    with pytest.raises(FeatureNotSupported, match="name mapping"):
        warehouse.run_query("SELECT price FROM db.swapped")


def test_name_mapping_that_contradicts_the_schema_is_refused(warehouse):
    table = warehouse.import_file("migrated", {"r": [{"x": 1}], "n": [2]})
    mapping = [
        {"field-id": 1, "names": ["r"], "fields": [{"field-id": 2, "names": ["x"]}]},
        {"field-id": 3, "names": ["n"]},
    ]
    properties = {"schema.name-mapping.default": json.dumps(mapping)}
    warehouse.publish_table(table, lambda document: document["properties"].update(properties))
    with pytest.raises(FeatureNotSupported, match="name mapping"):
        warehouse.run_query("SELECT * FROM db.migrated")


def create_three_snapshots(warehouse: Warehouse, name: str) -> Table:
    table = warehouse.create_table(name, pa.schema({"id": pa.int64()}))
    for value in range(3):
        table.append(pa.table({"id": [value]}))
    return table


def expire_parents(document: dict) -> None:
    del document["snapshots"][:-1]


def remove_totals(document: dict) -> None:
    for snapshot in document["snapshots"]:
        entries = snapshot["summary"].items()
        snapshot["summary"] = {key: value for key, value in entries if not re.match("total-", key)}


@pytest.mark.parametrize("edit", [expire_parents, remove_totals])
def test_manifest_list_without_its_last_entry_is_refused(warehouse, edit):
    table = create_three_snapshots(warehouse, edit.__name__)
    snapshot = table.current_snapshot()
    manifests = snapshot.manifests(table.io)
    table.io.delete(snapshot.manifest_list)
    output = table.io.new_output(snapshot.manifest_list)
    ids = snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number
    with write_manifest_list(2, output, *ids, "null") as writer:
        writer.add_manifests(manifests[:-1])
    warehouse.publish_table(table, edit)
    with pytest.raises(DataCorrupted, match="truncated"):
        warehouse.run_query(f"SELECT count(*) FROM db.{edit.__name__}")


def test_intact_table_whose_latest_totals_are_too_high_is_read(warehouse):
    table = create_three_snapshots(warehouse, "miscounted")
    totals = {"total-data-files": "4", "total-records": "4"}
    warehouse.publish_table(table, lambda it: it["snapshots"][-1]["summary"].update(totals))
    assert warehouse.run_query("SELECT count(*) FROM db.miscounted") == [(3,)]
