"""Delta tables of two independent writers, delta-rs and Sail, equal their writers' own reads."""

import json
import shutil
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from pyroaring import BitMap

from support.local_nodes import LocalNodes, call_api, run_query, submit_query
from support.nodes import get_metric
from support.spark import normalize_rows, run_sail

START = datetime(2026, 1, 1, tzinfo=UTC)
Z85_DIGITS = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"


@dataclass
class Lake:
    """The writers use the files that the stand-in serves to two nodes."""

    nodes: LocalNodes

    def get_directory(self, name: str) -> Path:
        return self.nodes.directory / "warehouse/db" / name

    def run_query(self, sql: str, node_index: int = 0) -> list[tuple]:
        return run_query(self.nodes.nodes[node_index], sql)

    def check_query(self, sql: str, expected_rows) -> None:
        expected = normalize_rows(expected_rows)
        for index in [0, 1, 0]:
            assert normalize_rows(self.run_query(sql, index)) == expected, sql

    def read_with_delta_rs(self, name: str, sql: str) -> list[dict]:
        reader = QueryBuilder().register(name, DeltaTable(self.get_directory(name)))
        return pa.table(reader.execute(sql.format(name)).read_all()).to_pylist()

    def compare_with_delta_rs(self, name: str, sql: str = "SELECT * FROM {}") -> None:
        rows = self.read_with_delta_rs(name, sql)
        self.check_query(sql.format(f"db.{name}"), (row.values() for row in rows))

    def get_metric(self, name: str) -> float:
        return get_metric(self.nodes.nodes[0], f"shoal_catalog_{name}_total")

    def commit_actions(self, name: str, actions: list[dict]) -> None:
        """Commit what neither writer can."""
        log = self.get_directory(name) / "_delta_log"
        version = max(int(it.stem) for it in log.glob("?" * 20 + ".json")) + 1
        (log / ".next").write_text("".join(json.dumps(it) + "\n" for it in actions))
        (log / ".next").rename(log / f"{version:020}.json")

    def find_action(self, name: str, kind: str) -> dict:
        """Return the latest action of `kind`."""
        paths = sorted((self.get_directory(name) / "_delta_log").glob("?" * 20 + ".json"))
        actions = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
        return [it[kind] for it in actions if kind in it][-1]


@pytest.fixture(scope="module")
def lake(binary_directory, stand_in) -> Iterator[Lake]:
    with LocalNodes(binary_directory, stand_in.root / "delta", "s3://delta") as nodes:
        for _ in range(2):
            nodes.start_node(environment=stand_in.get_environment())
        nodes.wait_for_members()
        yield Lake(nodes)


def create_rows(ids: range) -> pa.Table:
    columns = {
        "id": ids,
        "region": [["eu", "a b/c=%:é", None][it % 3] for it in ids],
        "day": [date(2026, 1, 1 + it % 2) for it in ids],
        "small": pa.array([it % 100 for it in ids], pa.int8()),
        "ratio": pa.array([float("nan") if it == 7 else it / 4 for it in ids], pa.float32()),
        "price": pa.array([Decimal(10**20 + it) / 100 for it in ids], pa.decimal128(30, 2)),
        "created": [START + timedelta(microseconds=999 + 1000 * it) for it in ids],
        "local": [datetime(2026, 1, 1, 1, 2, it % 60) for it in ids],
        "text": ["x" * 70 + str(it) if it % 5 else None for it in ids],
        "info": [{"weight": it, "tags": ["a", None]} for it in ids],
    }
    return pa.table(columns)


def test_table_of_delta_rs_equals_its_read_after_each_change(lake):
    directory = lake.get_directory("orders")
    retention = {"delta.logRetentionDuration": "interval 0 seconds"}
    options = {"partition_by": ["region", "day"], "mode": "append"}

    def add_column() -> None:
        rows = create_rows(range(60, 70)).append_column("note", [["new"] * 10])
        write_deltalake(directory, rows, schema_mode="merge", **options)

    def clean_log() -> None:
        write_deltalake(directory, create_rows(range(70, 72)), schema_mode="merge", **options)
        DeltaTable(directory).create_checkpoint()
        DeltaTable(directory).cleanup_metadata()
        assert not (directory / f"_delta_log/{0:020}.json").exists()

    for change in [
        lambda: write_deltalake(
            directory, create_rows(range(30)), configuration=retention, **options
        ),
        lambda: write_deltalake(directory, create_rows(range(30, 60)), **options),
        lambda: DeltaTable(directory).delete("id % 4 = 1"),
        lambda: DeltaTable(directory).update({"small": "0"}, predicate="id > 50"),
        add_column,
        lambda: DeltaTable(directory).restore(2),
        lambda: DeltaTable(directory).optimize.compact(),
        lambda: DeltaTable(directory).vacuum(0, dry_run=False, enforce_retention_duration=False),
        clean_log,
    ]:
        change()
        lake.compare_with_delta_rs("orders")
    # The rows are filtered here, because delta-rs prunes by the bounds that it rounds.
    rows = lake.read_with_delta_rs("orders", "SELECT * FROM {}")
    for condition, is_match in {
        "region = 'a b/c=%:é'": lambda it: it["region"] == "a b/c=%:é",
        "region IS NULL AND day = '2026-01-02'": lambda it: not it["region"] and it["day"].day == 2,
        "created >= '2026-01-01 00:00:00.071999Z'": lambda it: it["id"] == 71,
        "price = 1000000000000000000.70": lambda it: it["id"] == 70,
        "ratio > 1000": lambda it: it["id"] == 7,
        "text IS NULL": lambda it: it["text"] is None,
        f"text = '{'x' * 70}71'": lambda it: it["id"] == 71,
        "(info).weight >= 70": lambda it: it["id"] >= 70,
    }.items():
        expected = [[it["id"]] for it in rows if is_match(it)]
        assert expected, condition
        lake.check_query(f"SELECT id FROM db.orders WHERE {condition}", expected)
    lake.compare_with_delta_rs("orders", "SELECT id FROM {} ORDER BY id DESC LIMIT 3")
    assert ("orders",) in lake.run_query("SHOW TABLES FROM db")


@pytest.fixture(scope="module")
def sail(tmp_path_factory):
    with run_sail(tmp_path_factory.mktemp("sail")) as run_sql:
        yield run_sql


@pytest.mark.parametrize(
    ("mode", "checkpoints"), [("none", "classic"), ("name", "v2"), ("id", "classic")]
)
def test_table_of_sail_equals_its_read_after_each_change(lake, sail, mode, checkpoints):
    name = f"mapped_{mode}"
    properties = {
        "columnMapping.mode": mode,
        "checkpointPolicy": checkpoints,
        "checkpointInterval": 3,
        "enableDeletionVectors": "true",
        "enableTypeWidening": "true",
    }
    sail(
        f"""CREATE TABLE {name} (id INT, part STRING, items ARRAY<STRUCT<a: INT, b: STRING>>,
            created TIMESTAMP) USING delta PARTITIONED BY (part)
        LOCATION '{lake.get_directory(name)}'
        TBLPROPERTIES ({", ".join(f"'delta.{key}' = '{it}'" for key, it in properties.items())})"""
    )
    values = """id, 'p' || id % 2, array(named_struct('a', CAST(id AS INT), 'b', 'x')),
        TIMESTAMP '2026-01-01 00:00:00.123456'"""
    changes = [
        f"INSERT INTO {name} SELECT {values} FROM range(20)",
        f"DELETE FROM {name} WHERE id IN (3, 19)",
        f"UPDATE {name} SET id = 44 WHERE id = 4",
        f"DELETE FROM {name} WHERE id < 2",
        f"ALTER TABLE {name} ALTER COLUMN id TYPE BIGINT",
        f"INSERT INTO {name} SELECT {values} FROM range(50, 53)",
        f"MERGE INTO {name} t USING (SELECT 5 AS id) s ON t.id = s.id WHEN MATCHED THEN DELETE",
    ]
    history = [[]]
    for change in changes:
        sail(change)
        expected = sail(f"SELECT id, part, created, items FROM {name}")
        history.append([row[:2] for row in expected])
        sql = f"SELECT id, part, created, (items[1]).a, (items[1]).b FROM db.{name}"
        lake.check_query(sql, [[*row[:3], *row[3][0]] for row in expected])
        for sql in [
            "SELECT count(*), min(id), max(id) FROM {}",
            "SELECT id FROM {} ORDER BY id LIMIT 2",
        ]:
            lake.check_query(sql.format(f"db.{name}"), sail(sql.format(name)))
    assert list(lake.get_directory(name).glob("**/deletion_vector_*.bin"))
    # An earlier version is replayed from a checkpoint.
    for version, expected in enumerate(history):
        lake.check_query(f"SELECT id, part FROM db.{name} FOR VERSION AS OF {version}", expected)

    if mode != "none":
        # The first column is renamed, and a new one takes its name.
        metadata = lake.find_action(name, "metaData")
        schema = json.loads(metadata["schemaString"])
        mapping = {"delta.columnMapping.id": 99, "delta.columnMapping.physicalName": "col-new"}
        schema["fields"].append(schema["fields"][0] | {"metadata": mapping})
        schema["fields"][0]["name"] = "key"
        metadata["configuration"]["delta.columnMapping.maxColumnId"] = "99"
        lake.commit_actions(name, [{"metaData": metadata | {"schemaString": json.dumps(schema)}}])
        sql = "SELECT key, id FROM {} WHERE key > 10"
        expected = sail(sql.format(f"delta.`{lake.get_directory(name)}`"))
        assert [44, None] in expected
        lake.check_query(sql.format(f"db.{name}"), expected)


def test_inline_deletion_vector(lake):
    configuration = {"delta.enableDeletionVectors": "true"}
    write_deltalake(
        lake.get_directory("inline"), pa.table({"id": range(5)}), configuration=configuration
    )
    lake.compare_with_delta_rs("inline")
    # A magic number, and one 32-bit bitmap for the high half 0.
    vector = struct.pack("<IQI", 1681511377, 1, 0) + BitMap([0, 3]).serialize()
    words = struct.unpack(f">{len(vector) // 4}I", vector)
    text = "".join(Z85_DIGITS[it // 85**power % 85] for it in words for power in range(4, -1, -1))
    descriptor = {"storageType": "i", "pathOrInlineDv": text, "sizeInBytes": len(vector)}
    add = lake.find_action("inline", "add")
    remove = {"path": add["path"], "dataChange": True}
    add["deletionVector"] = descriptor | {"cardinality": 2}
    lake.commit_actions("inline", [{"remove": remove}, {"add": add}])
    lake.check_query("SELECT id FROM db.inline", [[1], [2], [4]])
    lake.compare_with_delta_rs("inline")


def test_time_travel_and_the_pinned_version(lake):
    directory, times = lake.get_directory("history"), []
    for value in range(3):
        write_deltalake(directory, pa.table({"id": [value]}), mode="overwrite")
        # The store's times are whole seconds.
        time.sleep(1.05)
        times.append(datetime.now(UTC))
        time.sleep(1.05 * (value < 2))
    for value, moment in enumerate(times):
        lake.check_query(f"SELECT id FROM db.history FOR TIMESTAMP AS OF '{moment}'", [[value]])
    for clause in ["VERSION AS OF 3", "VERSION AS OF -1", "TIMESTAMP AS OF '2001-01-01'"]:
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="does not exist"):
            lake.run_query(f"SELECT id FROM db.history FOR {clause}")
    node = lake.nodes.nodes[0]
    status = call_api(node, f"/v1/queries/{submit_query(node, 'SELECT id FROM db.history')}")
    assert status.json()["snapshots"] == {"db.history": "2"}


def test_each_query_sees_one_current_version_while_commits_land(lake):
    directory, is_done, committed = lake.get_directory("live"), threading.Event(), [0]
    configuration = {"delta.checkpointInterval": "4"}
    write_deltalake(directory, pa.table({"version": [0, 0]}), configuration=configuration)

    def read_versions(node_index: int) -> int:
        query_count = 0
        while not is_done.is_set():
            oldest = committed[0]
            sql = """SELECT count(*), max(version), (SELECT count(DISTINCT version) FROM db.live)
                FROM db.live"""
            ((row_count, version, version_count),) = lake.run_query(sql, node_index)
            assert version >= oldest
            assert (row_count, version_count) == (2 * version + 2, version + 1)
            query_count += 1
        return query_count

    with ThreadPoolExecutor(2) as pool:
        query_counts = pool.map(read_versions, range(2))
        try:
            for version in range(1, 40):
                write_deltalake(directory, pa.table({"version": [version] * 2}), mode="append")
                committed[0] = version
                if version % 10 == 0:
                    DeltaTable(directory).optimize.compact()
                time.sleep(0.02)
        finally:
            is_done.set()
        assert min(query_counts) > 1


def test_table_that_is_created_again_is_not_confused_with_the_old_one(lake):
    directory = lake.get_directory("again")
    for value, commit_count in [(1, 2), (2, 2), (3, 1), (4, 3)]:
        for _ in range(commit_count):
            write_deltalake(directory, pa.table({"id": [value]}), mode="append")
        lake.check_query("SELECT id FROM db.again", [[value]] * commit_count)
        shutil.rmtree(directory)
    with pytest.raises(psycopg.errors.UndefinedTable):
        lake.run_query("SELECT id FROM db.again")


def test_directory_that_is_converted_is_read_through_its_log(lake):
    lake.nodes.write_table("db.converted", {"id": [1]})
    lake.check_query("SELECT id FROM db.converted", [[1]])
    write_deltalake(lake.get_directory("converted"), pa.table({"id": [2]}))
    lake.check_query("SELECT id FROM db.converted", [[2]])


def test_long_log_and_a_checkpoint_in_parts(lake):
    directory = lake.get_directory("long")
    log = directory / "_delta_log"
    write_deltalake(directory, pa.table({"id": [0]}))
    lake.compare_with_delta_rs("long")
    # After 1,000 commits a node starts again from a checkpoint.
    for version in range(1, 1010):
        (log / f"{version:020}.json").write_text('{"commitInfo": {}}\n')
    for value in range(1, 3):
        write_deltalake(directory, pa.table({"id": [value]}), mode="append")
        lake.compare_with_delta_rs("long")

    write_deltalake(directory, pa.table({"id": [3]}), mode="append")
    DeltaTable(directory).create_checkpoint()
    checkpoint = max(log.glob("*.checkpoint.parquet"))
    actions = pq.read_table(checkpoint)
    shutil.rmtree(log)
    log.mkdir()
    for index, part in enumerate([actions[:3], actions[3:]], 1):
        pq.write_table(part, log / f"{checkpoint.stem}.{index:010}.{2:010}.parquet")
    lake.check_query("SELECT id FROM db.long", [[0], [1], [2], [3]])


def test_unknown_features_and_damage_are_refused(lake):
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    for feature in ["timeCrystals", "catalogManaged"]:
        name = feature.lower()
        write_deltalake(lake.get_directory(name), pa.table({"id": [1]}))
        lake.compare_with_delta_rs(name)
        features = {"readerFeatures": [feature], "writerFeatures": [feature, "inCommitTimestamp"]}
        metadata = lake.find_action(name, "metaData")
        metadata["configuration"]["delta.enableInCommitTimestamps"] = "true"
        actions = [{"commitInfo": {"inCommitTimestamp": 1}}, {"protocol": protocol | features}]
        lake.commit_actions(name, [*actions, {"metaData": metadata}])
        with pytest.raises(
            psycopg.errors.FeatureNotSupported, match=f"(?i){feature}|catalog-managed"
        ):
            lake.run_query(f"SELECT id FROM db.{name}")

    for value in range(3):
        write_deltalake(lake.get_directory("damaged"), pa.table({"id": [value]}), mode="append")
    commit = lake.get_directory("damaged") / f"_delta_log/{1:020}.json"
    content = commit.read_bytes()
    for damage in [lambda: commit.write_bytes(content[:-20]), commit.unlink]:
        damage()
        with pytest.raises(psycopg.errors.DataCorrupted, match="invalid Delta log in s3://delta"):
            lake.run_query("SELECT id FROM db.damaged")
    commit.write_bytes(content)
    commit.with_name(f"{3:020}.json#1").write_bytes(content[:-20])
    lake.compare_with_delta_rs("damaged")


def test_commit_to_a_table_of_100_000_files_costs_only_its_entries(lake):
    """Only the files that the queries read exist."""
    directory, file_count = lake.get_directory("large"), 100_000
    write_deltalake(directory, pa.table({"id": [-1], "day": [0]}), partition_by=["day"])

    def create_add(value: int, exists: bool = False) -> dict:
        path, size = directory / f"{value}.parquet", 500
        if exists:
            pq.write_table(pa.table({"id": [value]}), path)
            size = path.stat().st_size
        bounds = {"minValues": {"id": value}, "maxValues": {"id": value}, "nullCount": {"id": 0}}
        add = {"path": f"{value}.parquet", "partitionValues": {"day": str(value // 1000)}}
        add |= {"size": size, "modificationTime": value, "dataChange": True}
        return {"add": add | {"stats": json.dumps({"numRecords": 1, **bounds})}}

    lake.commit_actions("large", [create_add(it, it == 777) for it in range(file_count)])
    DeltaTable(directory).create_checkpoint()
    assert lake.run_query("SELECT id, day FROM db.large WHERE id = 777") == [(777, 0)]
    assert lake.get_metric("delta_indexed_files") > file_count

    names = ["delta_log_reads", "delta_log_bytes", "delta_indexed_files"]
    for value in range(file_count, file_count + 3):
        remove = {"remove": {"path": f"{value - 1}.parquet", "dataChange": True}}
        lake.commit_actions("large", [create_add(value, True), remove])
        if value == file_count + 1:
            DeltaTable(directory).create_checkpoint()
        before = [lake.get_metric(name) for name in names]
        sql = f"SELECT id FROM db.large WHERE id >= {file_count - 1}"
        assert lake.run_query(sql) == [(value,)]
        read_count, read_bytes, indexed_count = (
            lake.get_metric(name) - it for name, it in zip(names, before, strict=True)
        )
        assert (read_count, read_bytes < 1000, indexed_count < file_count / 50) == (1, True, True)
