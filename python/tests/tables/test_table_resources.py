"""The memory that loading tables takes, and a cache disk that stalls."""

import gzip
import itertools
import json
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from datetime import UTC, datetime
from pathlib import Path

import flask
import pyarrow as pa
import pytest
from psycopg.errors import ProgramLimitExceeded
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import write_manifest_list

from catalogs.test_catalogs import create_command
from memory.test_memory_limits import MIB, PREFIX, read_peak_bytes
from shoal_tpch.warehouse import publish_table
from support.catalog_servers import create_sqlite_writer, run_vending_rest
from support.http_mocks import run_s3_proxy
from support.local_nodes import (
    LocalNodes,
    call_api,
    connect_postgres,
    make_distinct,
    run_query,
    submit_query,
)
from support.nodes import TIMEOUT_SECONDS, get_metric, run_node, wait_until

REQUEST_DELAY_SECONDS = 0.2
# A node with a limit of 512 MiB may read two files of this size at a time.
LARGE_FILE_BYTES = 24 * MIB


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

    def delay_read(self, request) -> None:
        if request.command == "GET":
            self.delay_request(request)


def start_node_with_catalog(nodes: LocalNodes, catalog_url: str, proxy) -> dict:
    command = nodes.create_command("--disable=hedging")
    command[command.index(f"--catalog={nodes.root_url}/warehouse")] = f"--catalog={catalog_url}"
    return nodes.enter_context(run_node(command, nodes.directory, proxy.get_environment()))


def test_large_manifests_and_new_metadata_are_read_two_at_a_time(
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
        manifest[1] = LARGE_FILE_BYTES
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
        LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes,
        ThreadPoolExecutor(4) as executor,
    ):
        node = start_node_with_catalog(nodes, catalog.properties["warehouse"], proxy)
        queries = map(make_distinct, ["SELECT sum(id) FROM db.t"] * 4)
        results = executor.map(lambda sql: run_query(node, sql), queries)
        assert list(results) == [[(6,)]] * 4
    assert (counters[0].max_running_count, counters[1].total_count) == (2, 1)


def test_earlier_metadata_files_are_read_once_and_two_at_a_time(
    binary_directory, stand_in, tmp_path
):
    catalog = create_sqlite_writer(stand_in, tmp_path)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}))
    table.append(pa.table({"id": [1]}))
    table.append(pa.table({"id": [2]}))
    queries = []
    # Time travel consults the metadata file that a rollback supersedes.
    for snapshot in table.snapshots() * 2:
        url, millis = table.metadata_location, table.metadata.last_updated_ms
        content = table.io.new_input(url).open().read()
        with table.io.new_output(url).create(overwrite=True) as file:
            file.write(content.ljust(LARGE_FILE_BYTES))
        instant = datetime.fromtimestamp((millis + 0.5) / 1000, UTC)
        queries.append(f"SELECT sum(id) FROM db.t FOR TIMESTAMP AS OF TIMESTAMPTZ '{instant}'")
        time.sleep(0.005)
        table.manage_snapshots().set_current_snapshot(snapshot.snapshot_id).commit()
    publish_table(table)
    counter = RequestCounter(r"/0000[2-5]-[^/]*\.metadata\.json$")
    with (
        run_s3_proxy(stand_in, counter.delay_read) as proxy,
        LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes,
        ThreadPoolExecutor(8) as executor,
    ):
        node = start_node_with_catalog(nodes, catalog.properties["warehouse"], proxy)
        results = executor.map(lambda sql: run_query(node, sql), map(make_distinct, queries * 4))
        assert list(results) == [[(3,)], [(1,)]] * 8
    assert (counter.total_count, counter.max_running_count) == (4, 2)


@pytest.mark.parametrize("is_published", [True, False], ids=["hadoop", "sql_catalog"])
def test_large_metadata_files_of_several_tables_are_read_two_at_a_time(
    binary_directory, stand_in, tmp_path, is_published
):
    catalog = create_sqlite_writer(stand_in, tmp_path)
    catalog.create_namespace("db")
    for index in range(4):
        table = catalog.create_table(f"db.t{index}", pa.schema({"id": pa.int64()}))
        content = table.io.new_input(table.metadata_location).open().read()
        for url in [table.metadata_location, f"{table.location()}/metadata/v1.metadata.json"]:
            with table.io.new_output(url).create(overwrite=True) as file:
                file.write(content.ljust(LARGE_FILE_BYTES))
    counter = RequestCounter(r"\.metadata\.json$")
    with (
        run_s3_proxy(stand_in, counter.delay_read) as proxy,
        LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes,
    ):
        url = catalog.properties["warehouse" if is_published else "uri"]
        node = start_node_with_catalog(nodes, url, proxy)
        sql = "SELECT count(*) FROM information_schema.columns WHERE table_schema = 'db'"
        assert run_query(node, sql) == [(4,)]
    assert counter.max_running_count == 2


def test_stalled_read_of_large_metadata_does_not_block_another_table(
    binary_directory, stand_in, tmp_path
):
    catalog = create_sqlite_writer(stand_in, tmp_path)
    catalog.create_namespace("db")
    for index in range(2):
        table = catalog.create_table(f"db.t{index}", pa.schema({"id": pa.int64()}))
        content = table.io.new_input(table.metadata_location).open().read()
        with table.io.new_output(table.metadata_location).create(overwrite=True) as file:
            file.write(content.ljust(5 * MIB))
    is_stalled, is_other_read, may_continue = (threading.Event() for _ in range(3))

    def stall_read(request) -> None:
        if request.command == "GET" and "/t0/" in request.path:
            is_stalled.set()
            may_continue.wait()
        elif request.command == "GET" and "/t1/" in request.path:
            is_other_read.set()

    with (
        run_s3_proxy(stand_in, stall_read) as proxy,
        LocalNodes(binary_directory, tmp_path, memory_limit="1GiB") as nodes,
        ThreadPoolExecutor() as executor,
    ):
        node = start_node_with_catalog(nodes, catalog.properties["uri"], proxy)
        try:
            executor.submit(run_query, node, "SELECT * FROM db.t0")
            if not is_stalled.wait(TIMEOUT_SECONDS):
                pytest.fail("the metadata of db.t0 was not read")
            executor.submit(run_query, node, "SELECT * FROM db.t1")
            assert is_other_read.wait(2)
        finally:
            may_continue.set()


def test_large_responses_of_a_rest_catalog_are_read_two_at_a_time_until_their_size_is_known(
    binary_directory, minio, tmp_path
):
    # The start and end of the last request for each table. Earlier ones may have been abandoned.
    intervals = {}
    # Once it is set, no response is sent until all four tables are requested.
    barrier = None

    def pad_response(response):
        intervals[flask.request.path] = interval = [time.monotonic()]
        response.headers.remove("ETag")
        if barrier:
            barrier.wait(TIMEOUT_SECONDS)
        response.set_data(response.get_data().ljust(5 * MIB))
        time.sleep(REQUEST_DELAY_SECONDS)
        interval.append(time.monotonic())
        return response

    def intercept_request(_) -> None:
        is_for_credentials = "X-Iceberg-Access-Delegation" in flask.request.headers
        if "/tables/" in flask.request.path and not is_for_credentials:
            flask.after_this_request(pad_response)

    with run_vending_rest(minio, tmp_path) as server:
        server.writer.create_namespace("db")
        for index in range(4):
            server.writer.create_table(f"db.t{index}", pa.schema({"id": pa.int64()}))
        server.rest_server.intercept_request = intercept_request
        command = create_command(binary_directory, server, tmp_path)
        command += ["--memory-limit=512MiB", "--disable=hedging"]
        with run_node(command, tmp_path, server.environment) as node:
            sql = "SELECT count(*) FROM information_schema.columns WHERE table_schema = 'db'"
            assert run_query(node, sql) == [(4,)]
            # A hedge of an abandoned request could arrive after the request that replaces it.
            assert get_metric(node, "shoal_catalog_hedges_total") == 0
            assert len(intervals) == 4
            for start, _ in intervals.values():
                assert sum(lower <= start <= upper for lower, upper in intervals.values()) <= 2
            barrier = threading.Barrier(4)
            queries = [f"SELECT count(*) FROM db.t{index}" for index in range(4)]
            with ThreadPoolExecutor(4) as executor:
                assert list(executor.map(lambda it: run_query(node, it), queries)) == [[(0,)]] * 4
            assert not barrier.broken


def test_manifest_is_read_again_after_a_failure_whose_result_nobody_fetched(
    binary_directory, tmp_path
):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        uri, warehouse = f"sqlite:///{tmp_path}/catalog.db", f"{nodes.root_url}/warehouse"
        catalog = SqlCatalog("tables", uri=uri, warehouse=warehouse)
        catalog.create_namespace("db")
        properties = {"write.avro.compression-codec": "null"}
        table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}), properties=properties)
        table.append(pa.table({"id": [1]}))
        publish_table(table)
        (path,) = (tmp_path / "warehouse/db/t/metadata").glob("*-m0.avro")
        content = path.read_bytes()
        path.write_bytes(content.replace(b"/db/", b"/dc/"))
        node = nodes.start_node()
        query_id = submit_query(node, "SELECT sum(id) FROM db.t")
        wait_until(lambda: "58P01" in call_api(node, f"/v1/queries/{query_id}").text)
        path.write_bytes(content)
        assert run_query(node, "SELECT sum(id) FROM db.t") == [(1,)]


def test_first_query_does_not_wait_for_a_listing_of_all_manifests(
    binary_directory, stand_in, tmp_path
):
    catalog = create_sqlite_writer(stand_in, tmp_path)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}))
    table.append(pa.table({"id": [1]}))
    publish_table(table)
    directory = stand_in.root / table.location().removeprefix("s3://") / "metadata"
    for index in range(4000):
        (directory / f"{1 + index % 9}{index:07x}-m0.avro").touch()
    has_answered, page_numbers = threading.Event(), itertools.count(2)

    def block_third_page(request) -> None:
        if "continuation-token" in request.path and next(page_numbers) > 2:
            has_answered.wait(TIMEOUT_SECONDS)

    with (
        run_s3_proxy(stand_in, block_third_page) as proxy,
        LocalNodes(binary_directory, tmp_path) as nodes,
    ):
        node = start_node_with_catalog(nodes, catalog.properties["warehouse"], proxy)
        with connect_postgres(node) as connection:
            connection.execute("SET statement_timeout = '20s'")
            assert connection.execute("SELECT sum(id) FROM db.t").fetchall() == [(1,)]
        has_answered.set()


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


@pytest.mark.parametrize("snapshot_count", [1000, 40_000])
def test_query_on_many_tables_with_large_metadata_stays_within_the_memory_limit(
    binary_directory, tmp_path, snapshot_count
):
    summary = {"operation": "append", "padding": "x" * (8 * MIB // snapshot_count)}
    snapshot = {"timestamp-ms": 0, "manifest-list": "unused", "summary": summary}
    document = {"format-version": 1, "schema": {"type": "struct", "fields": []}}
    document["snapshots"] = [snapshot | {"snapshot-id": it} for it in range(snapshot_count)]
    (tmp_path / "metadata.json").write_text(json.dumps(document).ljust(16 * MIB))
    for index in range(32):
        directory = tmp_path / f"warehouse/db/t{index}/metadata"
        directory.mkdir(parents=True)
        (directory / "v1.metadata.json").hardlink_to(tmp_path / "metadata.json")
    sql = " UNION ALL ".join(f"SELECT count(*) FROM db.t{index}" for index in range(32))
    with LocalNodes(binary_directory, tmp_path, memory_limit="768MiB") as nodes:
        node = nodes.start_node(prefix=PREFIX)
        if snapshot_count == 1000:
            assert run_query(node, sql) == [(0,)] * 32
        else:
            with pytest.raises(ProgramLimitExceeded, match="metadata of the query's tables"):
                run_query(node, sql)
        assert run_query(node, "SELECT count(*) FROM db.t0") == [(0,)]
        assert read_peak_bytes(node) < 768 * MIB


def test_simultaneous_queries_share_the_limit_on_table_metadata(
    binary_directory, stand_in, tmp_path
):
    catalog = create_sqlite_writer(stand_in, tmp_path)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}))
    table.append(pa.table({"id": [1]}))
    document = json.loads(table.metadata.model_dump_json())
    snapshot = {"timestamp-ms": 0, "manifest-list": "unused"}
    document["snapshots"] += [snapshot | {"snapshot-id": it} for it in range(60_000)]
    (tmp_path / "metadata.json").write_text(json.dumps(document))
    for index in range(10):
        directory = stand_in.root / f"{table.location().removeprefix('s3://')}{index}/metadata"
        directory.mkdir(parents=True)
        (directory / "v1.metadata.json").hardlink_to(tmp_path / "metadata.json")
    may_continue = threading.Event()

    def stall_manifest_list(request) -> None:
        if request.path.endswith(".avro"):
            may_continue.wait()

    with (
        run_s3_proxy(stand_in, stall_manifest_list) as proxy,
        LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes,
        ThreadPoolExecutor(10) as executor,
    ):
        node = start_node_with_catalog(nodes, catalog.properties["warehouse"], proxy)
        queries = [f"SELECT id FROM db.t{index}" for index in range(10)]
        futures = [executor.submit(run_query, node, sql) for sql in queries]
        try:
            error = next(as_completed(futures, TIMEOUT_SECONDS)).exception()
        finally:
            may_continue.set()
        assert (error.sqlstate, "table metadata" in str(error)) == ("53000", True)
        wait(futures)
        assert [run_query(node, sql) for sql in queries] == [[(1,)]] * 10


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
