"""The file indexes of Delta tables and directories stay within a node's memory."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from psycopg.errors import OutOfMemory, ProgramLimitExceeded, QueryCanceled

from catalogs.test_delta_histories import write_commit
from memory.test_encoding_memory import limit_growth
from memory.test_memory_limits import PREFIX
from support.local_nodes import LocalNodes, connect_postgres, run_query
from support.nodes import get_metric, wait_until

INDEXED_FILES = "shoal_catalog_delta_indexed_files_total"
#: Long paths give an index of about 40 MiB from few files.
FILE_COUNT, PATH_PREFIX = 5000, "p" * 4000


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        run_query(nodes.start_node(prefix=PREFIX), "SELECT 1")
        yield nodes


def add_pruned_files(directory: Path, version: int, file_count: int) -> None:
    statistics = '{"numRecords": 1, "minValues": {"id": 1}, "maxValues": {"id": 1}}'
    add = {"partitionValues": {}, "size": 1, "dataChange": True, "stats": statistics}
    add["modificationTime"] = version
    paths = (f"{PATH_PREFIX}{version}-{it}" for it in range(file_count))
    write_commit(directory, version, *({"add": add | {"path": it}} for it in paths))


def create_large_table(nodes: LocalNodes, commit_count: int = 1) -> Path:
    """Only its row with the ID -1 has a file."""
    write_deltalake(directory := nodes.directory / "warehouse/db/t0", pa.table({"id": [-1]}))
    for version in range(1, commit_count + 1):
        add_pruned_files(directory, version, FILE_COUNT)
    DeltaTable(directory).create_checkpoint()
    return directory


def count_rows_of(sources: list[str]) -> str:
    return " UNION ALL ".join(f"SELECT count(*) FROM {it} WHERE id < 0" for it in sources)


def test_versions_of_a_delta_table_share_their_index(nodes):
    directory, node, versions = create_large_table(nodes), nodes.nodes[0], range(2, 14)
    for version in versions:
        add_pruned_files(directory, version, 1)
    sql = count_rows_of([f"db.t0 FOR VERSION AS OF {it}" for it in versions])
    with limit_growth(node, 300):
        assert run_query(node, sql) == [(1,)] * len(versions)


def test_version_is_replayed_from_a_cached_earlier_one(nodes):
    directory, node = nodes.directory / "warehouse/db/t", nodes.nodes[0]
    for version in range(8):
        mode = "overwrite" if version == 4 else "append"
        write_deltalake(directory, pa.table({"id": [version]}), mode=mode)
    sql = "SELECT sum(id) FROM db.t FOR VERSION AS OF {}"
    assert run_query(node, sql.format(2)) == [(3,)]
    read_count = get_metric(node, "shoal_catalog_delta_log_reads_total")
    assert run_query(node, sql.format(3)) == [(6,)]
    assert get_metric(node, "shoal_catalog_delta_log_reads_total") - read_count <= 2
    DeltaTable(directory, version=5).create_checkpoint()
    for version in range(5):
        (directory / f"_delta_log/{version:020}.json").unlink()
    assert [run_query(node, sql.format(it)) for it in [5, 6]] == [[(9,)], [(15,)]]


def test_versions_with_other_statistics_of_a_file_do_not_share_it(nodes):
    write_deltalake(directory := nodes.directory / "warehouse/db/t", pa.table({"id": [-1]}))
    (file,) = directory.glob("*.parquet")
    add = {"path": file.name, "size": file.stat().st_size, "modificationTime": 1}
    add |= {"partitionValues": {}, "dataChange": False}
    for version, bound in [(1, -1), (2, 5)]:
        bounds = f'"minValues": {{"id": {bound}}}, "maxValues": {{"id": {bound}}}'
        write_commit(directory, version, {"add": add | {"stats": f'{{"numRecords": 1, {bounds}}}'}})
    assert run_query(nodes.nodes[0], count_rows_of(["db.t FOR VERSION AS OF 1"])) == [(1,)]


def test_many_delta_tables_load_in_turns_and_one_query_of_all_fails_alone(nodes):
    directory, node, names = create_large_table(nodes), nodes.nodes[0], [f"t{i}" for i in range(12)]
    for name in names[1:]:
        shutil.copytree(directory, directory.with_name(name), copy_function=os.link)
    sql = "SELECT count(*) FROM information_schema.columns WHERE table_schema = 'db'"
    with limit_growth(node, 400):
        assert run_query(node, sql) == [(len(names),)]
        with pytest.raises(OutOfMemory, match="the file index"):
            run_query(node, count_rows_of([f"db.{it}" for it in names]))
        assert run_query(node, count_rows_of(["db.t0", "db.t1"])) == [(1,), (1,)]


def test_delta_table_beyond_the_limit_is_refused(nodes):
    create_large_table(nodes, commit_count=7)
    with pytest.raises((ProgramLimitExceeded, OutOfMemory), match="the file index of"):
        run_query(nodes.nodes[0], count_rows_of(["db.t0"]))


@pytest.mark.parametrize("source", ["db.t0", "db.t0 FOR VERSION AS OF 2"])
def test_later_replay_continues_after_its_query_has_timed_out(nodes, source):
    directory, node = create_large_table(nodes, commit_count=0), nodes.nodes[0]
    run_query(node, count_rows_of(["db.t0"]))
    for version in [1, 2, 3]:
        add_pruned_files(directory, version, FILE_COUNT // 2)
    if source != "db.t0":
        run_query(node, count_rows_of(["db.t0"]))
    indexed_count = get_metric(node, INDEXED_FILES)
    read_count = get_metric(node, "shoal_catalog_delta_log_reads_total")
    with connect_postgres(node) as connection, ThreadPoolExecutor() as pool:
        query = pool.submit(connection.execute, count_rows_of([source]))
        wait_until(lambda: get_metric(node, "shoal_catalog_delta_log_reads_total") > read_count)
        connection.cancel_safe()
        assert isinstance(query.exception(), QueryCanceled | None)
    assert run_query(node, count_rows_of([source])) == [(1,)]
    assert get_metric(node, INDEXED_FILES) - indexed_count < 2 * FILE_COUNT


def test_directory_that_exceeds_its_cache_is_kept(nodes):
    node, file_count = nodes.nodes[0], 4000
    nodes.write_table(name := "db.t." + ".".join(["d" * 250] * 12), {"id": [1]})
    file = nodes.directory.joinpath("warehouse", *name.split("."), "0.parquet")
    for index in range(1, file_count):
        file.with_name(f"{index}.parquet").hardlink_to(file)
    assert run_query(node, "SELECT id FROM db.t LIMIT 0") == []
    request_count = get_metric(node, "shoal_storage_requests_total")
    assert run_query(node, "SELECT id + 1 FROM db.t LIMIT 0") == []
    assert get_metric(node, "shoal_storage_requests_total") - request_count < file_count / 10
