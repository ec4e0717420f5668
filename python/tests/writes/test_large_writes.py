"""The memory of a commit and the number of its files grow no faster than the write needs."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow.parquet as pq
import pytest
from psycopg import errors
from pyiceberg.table import StaticTable

from support.local_nodes import LocalNodes, connect_postgres, run_query
from writes.test_large_manifests import read_peak_mib

PARTITION_COUNT = 200
SNAPSHOT_COUNT = 15_000
#: A manifest has up to 4,096 files.
STAGED_FILE_COUNT = 4200


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        nodes.start_node("--allow-writes")
        nodes.lake = tmp_path / "warehouse" / "db"
        yield nodes


def execute_statement(nodes, sql):
    with connect_postgres(nodes.nodes[0]) as connection:
        return connection.execute(sql).rowcount


def read_metadata(nodes, version):
    return json.loads((nodes.lake / f"t/metadata/v{version}.metadata.json").read_text())


def write_metadata(nodes, version, metadata):
    (nodes.lake / f"t/metadata/v{version}.metadata.json").write_text(json.dumps(metadata))


def test_partitioned_write_makes_one_file_for_each_partition(nodes):
    rows = np.arange(100 * PARTITION_COUNT)
    columns = {f"c{index}": rows * index for index in range(18)}
    nodes.write_table("db.source", columns | {"day": rows % PARTITION_COUNT})
    sql = "CREATE TABLE db.daily PARTITIONED BY (day) AS TABLE db.source"
    assert execute_statement(nodes, sql) == len(rows)
    paths = list((nodes.lake / "daily").rglob("*.parquet"))
    # The files of the first 16 partitions may end early.
    assert len(paths) <= PARTITION_COUNT + 16
    files = [pq.read_table(it)["c1"].to_pylist() for it in paths]
    assert all(it == sorted(it) and len({id % PARTITION_COUNT for id in it}) == 1 for it in files)
    assert sorted(id for it in files for id in it) == list(rows)


def test_concurrent_inserts_hold_no_tree_of_a_long_history(nodes):
    execute_statement(nodes, "CREATE TABLE db.t AS SELECT 0 AS id")
    metadata = read_metadata(nodes, 1)
    (current,) = metadata["snapshots"]
    earlier = [current | {"snapshot-id": it} for it in range(1, SNAPSHOT_COUNT)]
    write_metadata(nodes, 2, metadata | {"snapshots": [*earlier, current]})
    assert run_query(nodes.nodes[0], "SELECT count(*) FROM db.t") == [(1,)]
    initial_mib = read_peak_mib(nodes.nodes[0])
    with ThreadPoolExecutor() as executor:
        list(executor.map(execute_statement, [nodes] * 2, ["INSERT INTO db.t VALUES (1)"] * 2))
    # With trees, each of the two takes about 150 MiB.
    assert read_peak_mib(nodes.nodes[0]) - initial_mib < 130
    assert read_metadata(nodes, 4)["snapshots"][:-2] == [*earlier, current]
    assert run_query(nodes.nodes[0], "SELECT count(*) FROM db.t") == [(3,)]


def test_write_that_would_make_its_table_unreadable_is_refused(nodes):
    execute_statement(nodes, "CREATE TABLE db.t AS SELECT 0 AS id")
    metadata = read_metadata(nodes, 1)
    padding_length = (512 << 20) // 100 * 10 - len(json.dumps(metadata)) - 100
    write_metadata(nodes, 2, metadata | {"statistics": [{"padding": "x" * padding_length}]})
    with pytest.raises(errors.ProgramLimitExceeded, match="expire snapshots"):
        execute_statement(nodes, "INSERT INTO db.t VALUES (1)")
    assert not (nodes.lake / "t/metadata/v3.metadata.json").exists()


def test_first_step_of_a_large_write_has_only_its_last_files(nodes):
    source = f"SELECT id FROM generate_series(1, {STAGED_FILE_COUNT}) AS g(id)"
    sql = f"CREATE TABLE db.t PARTITIONED BY (id) AS {source}"
    assert execute_statement(nodes, sql) == STAGED_FILE_COUNT
    (step,) = (nodes.directory / "ledger").rglob("*.step-0")
    assert step.stat().st_size < 200_000
    table = StaticTable.from_metadata(str(nodes.lake / "t/metadata/v1.metadata.json"))
    snapshot = table.current_snapshot()
    entries = [
        entry for it in snapshot.manifests(table.io) for entry in it.fetch_manifest_entry(table.io)
    ]
    assert Counter(it.sequence_number for it in entries) == {1: STAGED_FILE_COUNT}
    paths = list((nodes.lake / "t").rglob("*.parquet"))
    assert {it.data_file.file_path for it in entries} == {it.as_uri() for it in paths}
    totals = [snapshot.summary[f"total-{it}"] for it in ("data-files", "records", "files-size")]
    assert totals == [str(len(paths))] * 2 + [str(sum(it.stat().st_size for it in paths))]
    assert run_query(nodes.nodes[0], "SELECT id FROM db.t WHERE id = 77") == [(77,)]
