"""A full ledger store keeps its results readable, and its running queries get an outcome."""

import os
import signal
import threading
import time
from contextlib import suppress

import pytest
import requests

from ledger.test_ledger_retention import (
    DAY_SECONDS,
    age_query,
    fetch_result,
    list_logged_ids,
    list_objects,
    list_result_files,
    save_result,
    start_proxied_node,
    stop_nodes,
    stop_nodes_after_cleanup,
)
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, call_api, is_ready, submit_query
from support.nodes import wait_until

NO_SPACE_REPLY = 507, {}, b"<Error><Code>XMinioStorageFull</Code></Error>"
MD5_SQL = "SELECT md5(n::text) FROM generate_series(1, 60000) t(n)"


@pytest.fixture
def store(start_stand_in):
    with start_stand_in() as store:
        yield store


@pytest.fixture
def nodes(binary_directory, store):
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        yield nodes


def test_node_that_starts_on_a_full_store_serves_results_and_joins_later(nodes, store):
    has_space = threading.Event()

    def refuse_writes(request, body):
        is_refused = request.command == "PUT" and not has_space.is_set()
        return NO_SPACE_REPLY if is_refused else forward_request(store, request, body)

    peer = nodes.start_node(environment=store.get_environment())
    query_id = save_result(peer, MD5_SQL, idempotency_key="key")

    node = start_proxied_node(nodes, store, refuse_writes, "--result-retention=1h")

    wait_until(lambda: is_ready(node))
    assert fetch_result(node, query_id) == fetch_result(peer, query_id)
    assert submit_query(node, MD5_SQL, idempotency_key="key") == query_id
    assert call_api(node, "/v1/queries", sql="SELECT 1").json()["error"]["code"] == "58030"
    has_space.set()
    assert fetch_result(peer, save_result(node)) == [[1]]
    nodes.wait_for_members()


def wait_for_outcome(node: dict, query_id: str) -> dict:
    path = f"/v1/queries/{query_id}"
    wait_until(lambda: call_api(node, path).json()["state"] != "running")
    return call_api(node, path).json()


@pytest.mark.parametrize("node_count", [1, 3])
def test_query_whose_manifest_does_not_fit_fails_and_frees_the_store(nodes, store, node_count):
    is_committing = threading.Event()

    def refuse_writes(request, body):
        if request.command == "PUT" and request.path.endswith(".manifest"):
            is_committing.set()
        if request.command == "PUT" and is_committing.is_set() and list_result_files(store):
            return NO_SPACE_REPLY
        return forward_request(store, request, body)

    nodes.write_table("s.t", {"n": range(6000)}, file_count=6)
    node, *_ = [start_proxied_node(nodes, store, refuse_writes) for _ in range(node_count)]
    nodes.wait_for_members()

    status = wait_for_outcome(node, submit_query(node, "SELECT rpad(n::text, 1000) FROM s.t"))

    assert status["error"]["code"] == "58030"
    assert "no space left" in status["error"]["message"]
    assert fetch_result(node, save_result(node)) == [[1]]


def measure_ledger_bytes(store) -> int:
    size_bytes = 0
    for path in store.root.glob("ledger/**/*"):
        with suppress(FileNotFoundError):
            size_bytes += path.stat().st_size if path.is_file() else 0
    return size_bytes


@pytest.mark.parametrize(
    "excess_bytes",
    [
        0,
        pytest.param(
            1 << 20,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="CRASH-9: a crashed driver's commit may still be applied",
            ),
        ),
    ],
)
def test_query_that_fills_the_store_can_be_cancelled_after_a_crash(nodes, store, excess_bytes):
    quotas = []

    def enforce_quota(request, body):
        """From the first commit, the ledger exceeds its quota by `excess_bytes`."""
        if request.command == "PUT" and request.path.endswith(".manifest") and not quotas:
            quotas.append(measure_ledger_bytes(store) - excess_bytes)
        is_limited = request.command == "PUT" and quotas
        if is_limited and measure_ledger_bytes(store) + len(body) > quotas[0]:
            return NO_SPACE_REPLY
        return forward_request(store, request, body)

    node = start_proxied_node(nodes, store, enforce_quota)
    wait_until(lambda: (store.root / "ledger/shoal-reserved-space").exists())
    query_id = submit_query(node, MD5_SQL)
    wait_until(lambda: quotas)
    os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)
    node = start_proxied_node(nodes, store, enforce_quota)

    assert requests.delete(f"http://{node['http']}/v1/queries/{query_id}").ok

    assert wait_for_outcome(node, query_id)["state"] == "cancelled"
    wait_until(lambda: not list_result_files(store))
    assert fetch_result(node, save_result(node)) == [[1]]


def test_storage_limit_leaves_room_for_every_outcome_across_a_crash(nodes, store):
    refused_paths, may_commit = [], threading.Event()

    def enforce_quota(request, body):
        if request.command == "PUT" and measure_ledger_bytes(store) + len(body) > 9 << 20:
            refused_paths.append(request.path)
            return NO_SPACE_REPLY
        if request.command == "PUT" and ".manifest" in request.path and not may_commit.is_set():
            return 503, {}, b""
        return forward_request(store, request, body)

    limit = "--result-storage-limit=8MiB"
    large_sql = "SELECT md5(n::text) FROM generate_series(1, 100000000) t(n)"
    node = start_proxied_node(nodes, store, enforce_quota, limit)
    crashed_id = submit_query(node, large_sql)
    wait_until(lambda: len(list_result_files(store)) > 4)
    os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)
    may_commit.set()
    node, _ = [start_proxied_node(nodes, store, enforce_quota, limit) for _ in range(2)]

    assert requests.delete(f"http://{node['http']}/v1/queries/{crashed_id}").ok
    wait_until(lambda: not list_result_files(store))
    assert wait_for_outcome(node, submit_query(node, large_sql))["error"]["code"] == "54000"
    wait_until(lambda: not list_result_files(store))
    assert len(fetch_result(node, save_result(node, MD5_SQL))) == 60000
    assert refused_paths == []


@pytest.mark.parametrize("log_days", [0, 7])
def test_store_that_is_over_its_quota_by_more_than_the_reserve_is_collected(nodes, store, log_days):
    node = nodes.start_node(f"--query-log-days={log_days}", environment=store.get_environment())
    query_id = save_result(node)
    stop_nodes_after_cleanup(nodes)
    query_id = age_query(nodes, query_id, 2 * DAY_SECONDS)

    def refuse_writes(request, body):
        is_full = request.command == "PUT" and list_objects(nodes, query_id)
        if is_full and not request.path.endswith("/cluster"):
            return NO_SPACE_REPLY
        return forward_request(store, request, body)

    node = start_proxied_node(nodes, store, refuse_writes)
    deadline = time.monotonic() + 20
    while list_objects(nodes, query_id) and time.monotonic() < deadline:
        time.sleep(0.1)
    assert not list_objects(nodes, query_id)
    assert fetch_result(node, save_result(node)) == [[1]]
    if log_days:
        wait_until(lambda: query_id in list_logged_ids(nodes, log_days))


def test_row_of_a_manifest_that_a_full_store_deleted_outlasts_a_crash(nodes, store):
    node = nodes.start_node(environment=store.get_environment())
    query_id = save_result(node)
    stop_nodes_after_cleanup(nodes)
    query_id = age_query(nodes, query_id, 2 * DAY_SECONDS)

    def refuse_writes(request, body):
        is_refused = request.command == "PUT" and not request.path.endswith("/cluster")
        return NO_SPACE_REPLY if is_refused else forward_request(store, request, body)

    node = start_proxied_node(nodes, store, refuse_writes)
    wait_until(lambda: not list_objects(nodes, query_id))
    os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)

    nodes.start_node(environment=store.get_environment())
    wait_until(lambda: query_id in list_logged_ids(nodes, 7))
