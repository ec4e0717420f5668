"""Queries on a table whose requests stall, beside a query on another table of its bucket."""

import json
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.http_mocks import run_s3_proxy
from support.local_nodes import LocalNodes, run_query
from support.nodes import wait_until
from tables.test_table_resources import start_node_with_catalog

QUERY_COUNT = 300
SHARED_PERMIT_COUNT = 256
# A stalled read holds its permit for at least 20 s.
HEALTHY_QUERY_TIMEOUT_SECONDS = 10


def test_stalled_table_does_not_block_another_table(binary_directory, stand_in, tmp_path):
    bucket, filesystem = f"lake-{secrets.token_hex(4)}", stand_in.create_filesystem()
    stand_in.create_bucket(bucket)
    pq.write_table(pa.table({"id": [1]}), f"{bucket}/db/events/0.parquet", filesystem=filesystem)
    # Queries share a table's listing, so each stalls on the manifest list of its own snapshot.
    directory = f"{bucket}/db/archive/metadata"
    snapshots = [
        {"snapshot-id": it, "timestamp-ms": 0, "manifest-list": f"s3://{directory}/snap-{it}.avro"}
        for it in range(1, QUERY_COUNT + 1)
    ]
    schema = {"type": "struct", "fields": []}
    with filesystem.open_output_stream(f"{directory}/v1.metadata.json") as output:
        output.write(
            json.dumps({"format-version": 1, "schema": schema, "snapshots": snapshots}).encode()
        )
    stalled_paths, may_continue = [], threading.Event()

    def stall_request(request) -> None:
        if "snap-" in request.path:
            stalled_paths.append(request.path)
            may_continue.wait()

    with (
        run_s3_proxy(stand_in, stall_request) as proxy,
        LocalNodes(binary_directory, tmp_path, memory_limit="1GiB") as nodes,
        ThreadPoolExecutor(QUERY_COUNT + 1) as executor,
    ):
        node = start_node_with_catalog(nodes, f"s3://{bucket}", proxy)
        try:
            for snapshot in snapshots:
                sql = f"SELECT count(*) FROM db.archive FOR VERSION AS OF {snapshot['snapshot-id']}"
                executor.submit(run_query, node, sql)
            wait_until(lambda: len(stalled_paths) >= SHARED_PERMIT_COUNT)
            healthy_query = executor.submit(run_query, node, "SELECT id FROM db.events")
            assert healthy_query.result(HEALTHY_QUERY_TIMEOUT_SECONDS) == [(1,)]
        finally:
            may_continue.set()


def test_stalled_read_of_one_version_does_not_block_a_later_version(
    binary_directory, stand_in, tmp_path
):
    bucket, filesystem = f"lake-{secrets.token_hex(4)}", stand_in.create_filesystem()
    stand_in.create_bucket(bucket)
    is_stalled, may_continue = threading.Event(), threading.Event()

    def commit_version(version: int) -> None:
        document = {"format-version": 1, "schema": {"type": "struct", "fields": []}}
        path = f"{bucket}/db/t/metadata/v{version}.metadata.json"
        with filesystem.open_output_stream(path) as output:
            output.write(json.dumps(document).encode())

    def stall_request(request) -> None:
        if request.path.endswith("/v1.metadata.json"):
            is_stalled.set()
            may_continue.wait()

    with (
        run_s3_proxy(stand_in, stall_request) as proxy,
        LocalNodes(binary_directory, tmp_path) as nodes,
        ThreadPoolExecutor() as executor,
    ):
        node = start_node_with_catalog(nodes, f"s3://{bucket}", proxy)
        try:
            commit_version(1)
            stalled_query = executor.submit(run_query, node, "SELECT count(*) FROM db.t")
            wait_until(is_stalled.is_set)
            commit_version(2)
            later_query = executor.submit(run_query, node, "SELECT count(*) FROM db.t")
            assert later_query.result(HEALTHY_QUERY_TIMEOUT_SECONDS) == [(0,)]
        finally:
            may_continue.set()
        assert stalled_query.result() == [(0,)]


def test_stalled_listing_does_not_block_another_table(binary_directory, stand_in, tmp_path):
    bucket, filesystem = f"lake-{secrets.token_hex(4)}", stand_in.create_filesystem()
    stand_in.create_bucket(bucket)
    for name in ("archive", "events"):
        path = f"{bucket}/db/{name}/0.parquet"
        pq.write_table(pa.table({"id": [1]}), path, filesystem=filesystem)
    is_stalled, may_continue = threading.Event(), threading.Event()

    def stall_request(request) -> None:
        if "archive" in request.path:
            is_stalled.set()
            may_continue.wait()

    with (
        run_s3_proxy(stand_in, stall_request) as proxy,
        LocalNodes(binary_directory, tmp_path, memory_limit="1GiB") as nodes,
        ThreadPoolExecutor(QUERY_COUNT + 1) as executor,
    ):
        node = start_node_with_catalog(nodes, f"s3://{bucket}", proxy)
        try:
            for _ in range(QUERY_COUNT):
                executor.submit(run_query, node, "SELECT id FROM db.archive")
            wait_until(is_stalled.is_set)
            healthy_query = executor.submit(run_query, node, "SELECT id FROM db.events")
            assert healthy_query.result(HEALTHY_QUERY_TIMEOUT_SECONDS) == [(1,)]
        finally:
            may_continue.set()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="PROM-77: they fill the reserve too")
def test_many_stalled_directories_do_not_block_another_table(binary_directory, stand_in, tmp_path):
    stand_in.create_bucket(bucket := f"lake-{secrets.token_hex(4)}")
    names = [f"archive{index}" for index in range(QUERY_COUNT)]
    for name in [*names, "events"]:
        (directory := stand_in.root / bucket / "db" / name).mkdir(parents=True)
        pq.write_table(pa.table({"id": [1]}), directory / "0.parquet")
    stalled_paths, may_continue = set(), threading.Event()

    def stall_request(request) -> None:
        if "archive" in request.path:
            stalled_paths.add(request.path)
            may_continue.wait()

    with (
        ThreadPoolExecutor(len(names) + 1) as executor,
        run_s3_proxy(stand_in, stall_request) as proxy,
        LocalNodes(binary_directory, tmp_path) as nodes,
    ):
        node = start_node_with_catalog(nodes, f"s3://{bucket}", proxy)
        try:
            for name in names:
                executor.submit(run_query, node, f"SELECT id FROM db.{name}")
            wait_until(lambda: len(stalled_paths) >= SHARED_PERMIT_COUNT)
            healthy_query = executor.submit(run_query, node, "SELECT id FROM db.events")
            assert healthy_query.result(3) == [(1,)]
        finally:
            may_continue.set()
