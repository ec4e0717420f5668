"""No answer that was computed from a damaged file outlasts the file's restoration."""

import os
from pathlib import Path
from uuid import uuid4

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.errors import DataCorrupted

from shoal_tpch.warehouse import create_catalog
from support.local_nodes import LocalNodes, run_query
from support.nodes import get_metric, wait_until

SQL = "SELECT sum(amount) FROM db.t"
AMOUNT, DAMAGED_AMOUNT = 0x1111111111111111, 0x1212121212121212


def create_table(nodes: LocalNodes) -> Path:
    """Return the path of the only file with an amount. Its name has a UUID, as most have."""
    directory = nodes.directory / "warehouse/db/t/data"
    directory.mkdir(parents=True)
    paths = [directory / f"{uuid4()}.parquet" for _ in range(8)]
    for path in paths:
        rows = pa.table({"amount": [AMOUNT * (path == paths[0])], "note": ["a"]})
        pq.write_table(rows, path, compression="none", write_statistics=False)
    catalog = create_catalog(nodes.catalog_url)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", rows.schema)
    table.add_files([path.as_uri() for path in paths])
    metadata = Path(table.metadata_location.removeprefix("file://"))
    metadata.with_name("v1.metadata.json").hardlink_to(metadata)
    return paths[0]


def damage_file(path: Path) -> bytes:
    """Change `amount`, make `note` unreadable, and return the file's former content."""
    backup, note = path.read_bytes(), pq.read_metadata(path).row_group(0).column(1)
    damaged = bytearray(backup.replace(AMOUNT.to_bytes(8), DAMAGED_AMOUNT.to_bytes(8), 1))
    damaged[note.dictionary_page_offset : note.dictionary_page_offset + 8] = b"\xff" * 8
    path.write_bytes(damaged)
    return backup


@pytest.mark.parametrize(
    ("arguments", "metric"),
    [
        ([], "shoal_queries_shared_total"),
        (
            ["--test-switch=force-incremental,no-query-sharing"],
            'shoal_incremental_queries_total{outcome="answered"}',
        ),
    ],
    ids=["shared", "incremental"],
)
def test_reused_answer_follows_a_restored_file(binary_directory, tmp_path, arguments, metric):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        path = create_table(nodes)
        backup = damage_file(path)
        node = nodes.start_node(*arguments)
        assert [run_query(node, SQL) for _ in range(4)] == [[(DAMAGED_AMOUNT,)]] * 4
        reuse_count = get_metric(node, metric)
        assert reuse_count > 0

        with pytest.raises(DataCorrupted):
            run_query(node, "SELECT note FROM db.t")
        path.write_bytes(backup)

        assert [run_query(node, SQL) for _ in range(4)] == [[(AMOUNT,)]] * 4
        assert get_metric(node, metric) > reuse_count


@pytest.mark.parametrize("switches", [[], ["--test-switch=force-incremental,no-query-sharing"]])
def test_value_that_was_read_after_the_error_follows_a_restored_file(
    binary_directory, tmp_path, switches
):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        path = create_table(nodes)
        backup, node = damage_file(path), nodes.start_node(*switches)
        with pytest.raises(DataCorrupted):
            run_query(node, "SELECT note FROM db.t")
        assert [run_query(node, SQL) for _ in range(4)] == [[(DAMAGED_AMOUNT,)]] * 4
        # Like `cp -p`, it keeps the inode and the modification time.
        status = path.stat()
        path.write_bytes(backup)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        assert run_query(node, SQL) == [(AMOUNT,)]


def test_peer_that_met_no_error_follows_a_restored_file(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        path = create_table(nodes)
        backup, first, second = damage_file(path), nodes.start_node(), nodes.start_node()
        wait_until(lambda: get_metric(first, "shoal_cluster_members") == 2)
        with pytest.raises(DataCorrupted):
            run_query(first, "SELECT note FROM db.t")
        assert [run_query(first, SQL) for _ in range(4)] == [[(DAMAGED_AMOUNT,)]] * 4
        path.write_bytes(backup)
        # The news of the damage is asynchronous.
        wait_until(lambda: run_query(second, SQL) == [(AMOUNT,)])
        assert run_query(first, SQL) == [(AMOUNT,)]
