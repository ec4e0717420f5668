"""The memory that loading tables takes, and a cache disk that stalls."""

import gzip
import json
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from catalog_servers import create_sqlite_writer
from http_mocks import run_s3_proxy
from local_nodes import LocalNodes, connect_postgres, run_query
from nodes import run_node, wait_until
from psycopg.errors import ProgramLimitExceeded
from pyiceberg.manifest import write_manifest_list
from test_memory_limits import MIB, PREFIX, read_peak_bytes

from shoal_tpch.warehouse import publish_table

REQUEST_DELAY_SECONDS = 0.2


class RequestCounter:
    """Delays the requests whose path matches, and counts them."""

    def __init__(self, pattern: str):
        self.pattern, self.lock = pattern, threading.Lock()
        self.total_count = self.running_count = self.max_running_count = 0

    def delay_request(self, request) -> None:
        if re.search(self.pattern, request.path):
            with self.lock:
                self.total_count += 1
                self.running_count += 1
                self.max_running_count = max(self.max_running_count, self.running_count)
            time.sleep(REQUEST_DELAY_SECONDS)
            with self.lock:
                self.running_count -= 1


def test_large_manifests_and_new_metadata_are_loaded_one_at_a_time(
    binary_directory, stand_in, tmp_path
):
    catalog = create_sqlite_writer(stand_in, tmp_path)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}))
    for value in range(4):
        table.append(pa.table({"id": [value]}))
    snapshot = table.current_snapshot()
    manifests = snapshot.manifests(table.io)
    for manifest in manifests:
        # The memory for a manifest is reserved by its recorded size.
        manifest[1] = 8 << 20
    table.io.delete(snapshot.manifest_list)
    output = table.io.new_output(snapshot.manifest_list)
    ids = snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number
    with write_manifest_list(2, output, *ids, "null") as writer:
        writer.add_manifests(manifests)
    publish_table(table)

    counters = RequestCounter(r"-m0\.avro$"), RequestCounter(r"/v1\.metadata\.json$")

    def delay_request(request) -> None:
        for counter in counters:
            counter.delay_request(request)

    with (
        run_s3_proxy(stand_in, delay_request) as proxy,
        LocalNodes(binary_directory, tmp_path, memory_limit="1GiB") as nodes,
        ThreadPoolExecutor(4) as executor,
    ):
        command = nodes.create_command("--disable=hedging")
        command[command.index(f"--catalog={nodes.root_url}/warehouse")] = (
            f"--catalog={catalog.properties['warehouse']}"
        )
        node = nodes.enter_context(run_node(command, tmp_path, proxy.get_environment()))
        results = executor.map(lambda _: run_query(node, "SELECT sum(id) FROM db.t"), range(4))
        assert list(results) == [[(6,)]] * 4
    assert (counters[0].max_running_count, counters[1].total_count) == (1, 1)


def test_metadata_of_many_tables_stays_within_the_memory_limit(binary_directory, tmp_path):
    schema = {"type": "struct", "fields": []}
    document = json.dumps({"format-version": 1, "schema": schema}) + " " * (16 << 20)
    (tmp_path / "metadata.json").write_text(document)
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        node = nodes.start_node()
        for index in range(32):
            directory = tmp_path / f"warehouse/db/t{index}/metadata"
            directory.mkdir(parents=True)
            (directory / "v1.metadata.json").hardlink_to(tmp_path / "metadata.json")
            assert run_query(node, f"SELECT count(*) FROM db.t{index}") == [(0,)]
        status = Path(f"/proc/{node['pid']}/status").read_text()
        assert int(re.search(r"RssAnon:\s*(\d+)", status)[1]) < 512 << 10


@pytest.mark.parametrize("is_compressed", [False, True])
def test_large_metadata_file_stays_within_the_memory_limit(
    binary_directory, tmp_path, is_compressed
):
    path = tmp_path / "warehouse/db/t/metadata/v1.metadata.json"
    path.parent.mkdir(parents=True)
    with path.open("wb") as file:
        if is_compressed:
            file.write(gzip.compress(bytes(MIB)) * 600)
        else:
            # The file is sparse, so it takes no disk space.
            file.truncate(600 * MIB)
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        node = nodes.start_node(prefix=PREFIX)
        with pytest.raises(ProgramLimitExceeded, match=path.name):
            run_query(node, "SELECT count(*) FROM db.t")
        assert read_peak_bytes(node) < 512 * MIB


def test_stalled_cache_disk_is_bypassed(binary_directory, tmp_path):
    directory, sql = tmp_path / "cache", "SELECT sum(id) FROM db.t"
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"id": [1, 2]})
        assert run_query(nodes.start_node(f"--cache-dir={directory}"), sql) == [(3,)]
        wait_until(lambda: any(path.stat().st_size for path in directory.rglob("*.index")))
    with (
        LocalNodes(binary_directory, tmp_path) as nodes,
        connect_postgres(nodes.start_node(f"--cache-dir={directory}")) as connection,
    ):
        # Opening a pipe that has no writer blocks.
        for path in directory.rglob("*.data"):
            path.unlink()
            os.mkfifo(path)
        connection.execute("SET statement_timeout = '30s'")
        assert connection.execute(sql).fetchall() == [(3,)]
