"""A query that succeeds quickly has no accept record, and shares the write of its manifest."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from ledger.test_ledger_retention import drain_node, fetch_result, save_result, start_proxied_node
from ledger.test_query_log_recovery import read_log_rows
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, call_api, run_query, submit_query
from support.nodes import get_metric, wait_until

DENIED_REPLY = 403, {}, b"<Error><Code>AccessDenied</Code></Error>"


@pytest.fixture
def store(start_stand_in):
    with start_stand_in() as store:
        yield store


@pytest.fixture
def nodes(binary_directory, store):
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        yield nodes


def count_sharing_queries(query_id: str) -> int:
    """Return 0 for a query with an accept record."""
    return int(query_id, 16) >> 35 & 0xF


def wait_for_short_path(node: dict) -> None:
    wait_until(lambda: count_sharing_queries(save_result(node)))


def test_queries_that_share_a_write_keep_their_own_rows_and_log_rows(nodes, store):
    node, peer = (nodes.start_node(environment=store.get_environment()) for _ in range(2))
    nodes.wait_for_members()
    query_ids = []

    def run_burst() -> bool:
        statements = [f"SELECT {len(query_ids) + index}" for index in range(12)]
        with ThreadPoolExecutor(len(statements)) as pool:
            query_ids.extend(pool.map(lambda sql: save_result(node, sql), statements))
        return max(map(count_sharing_queries, query_ids)) > 1

    wait_until(run_burst)
    accept_count = get_metric(node, r'shoal_ledger_writes_total\{record="accept"\}')
    assert accept_count == list(map(count_sharing_queries, query_ids)).count(0)
    drain_node(node)

    assert [fetch_result(peer, it) for it in query_ids] == [[[n]] for n in range(len(query_ids))]
    drain_node(peer)
    rows = read_log_rows(nodes)
    assert sorted(row["query_id"] for row in rows) == sorted(query_ids)
    assert all(row["planning_ms"] is not None for row in rows)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the binding is a third record")
def test_query_with_an_idempotency_key_takes_two_writes(nodes, store):
    node = nodes.start_node(environment=store.get_environment())
    fetch_result(node, submit_query(node, "SELECT 1", idempotency_key="key"))

    records = ["binding", "accept", "manifest", "shared_manifest"]
    names = [rf'shoal_ledger_writes_total\{{record="{record}"\}}' for record in records]
    assert sum(get_metric(node, name) for name in names) <= 2


def test_query_of_a_short_shape_gets_its_id_while_it_runs(nodes, store):
    node = nodes.start_node(environment=store.get_environment())
    sql = "SELECT sum(n) FROM generate_series(1, {}) t(n)"
    wait_until(lambda: count_sharing_queries(save_result(node, sql.format(10))))

    query_id = submit_query(node, sql.format(10**12))

    assert (store.root / "ledger/active" / query_id).exists()
    assert call_api(node, f"/v1/queries/{query_id}").json()["state"] == "running"


@pytest.mark.parametrize("is_write_applied", [False, True])
def test_peer_repeats_a_shared_write_that_is_refused(nodes, store, is_write_applied):
    is_armed, refused_paths = threading.Event(), []

    def refuse_from_shared_write(request, body):
        is_shared_write = request.command == "PUT" and b'"record":[' in body[:100]
        if is_armed.is_set() and is_shared_write and not refused_paths:
            refused_paths.append(request.path)
            if is_write_applied:
                forward_request(store, request, body)
        return DENIED_REPLY if refused_paths else forward_request(store, request, body)

    node = start_proxied_node(nodes, store, refuse_from_shared_write, "--disable=avoidance")
    peer = nodes.start_node("--disable=avoidance", environment=store.get_environment())
    nodes.wait_for_members()
    wait_for_short_path(node)
    earlier_manifests, query_ids = set(store.root.glob("ledger/results/*/*.manifest")), []
    is_armed.set()

    wait_until(lambda: query_ids.append(save_result(node, "SELECT 2")) or refused_paths)

    assert refused_paths[0].endswith(f"/{query_ids[-1]}.manifest")
    assert fetch_result(peer, query_ids[-1]) == [[2]]
    manifests = set(store.root.glob("ledger/results/*/*.manifest")) - earlier_manifests
    assert sorted(path.stem for path in manifests) == sorted(query_ids)


def test_unconfirmed_shared_write_gives_an_error_and_is_recorded_once(nodes, store):
    is_armed, has_committed = threading.Event(), threading.Event()

    def hide_shared_write(request, body):
        reply = forward_request(store, request, body)
        if is_armed.is_set() and request.command == "PUT" and b'"record":[' in body[:100]:
            has_committed.set()
        return DENIED_REPLY if is_armed.is_set() and has_committed.is_set() else reply

    node, replies = start_proxied_node(nodes, store, hide_shared_write), []
    wait_for_short_path(node)
    is_armed.set()

    def submit_until_refused() -> bool:
        replies.append(call_api(node, "/v1/queries", sql="SELECT 2"))
        return not replies[-1].ok

    wait_until(submit_until_refused)
    is_armed.clear()

    assert replies[-1].json()["error"]["code"] == "58030"
    counter = 'shoal_queries_finished_total{class="analyst",state="succeeded"}'
    manifest_count = len(list(store.root.glob("ledger/results/*/*.manifest")))
    wait_until(lambda: get_metric(node, counter) == manifest_count)
    # For its client the last statement has failed, and it is not counted as a success too.
    counter = 'shoal_queries_total{{class="analyst",state="{}"}}'
    counts = [get_metric(node, counter.format(state)) for state in ["succeeded", "rejected"]]
    assert counts == [manifest_count - 1, 1]


def test_query_that_started_on_a_stale_table_starts_again(nodes, store):
    def delay_listings(request, body):
        if request.path.startswith("/warehouse") and "list-type" in request.path:
            time.sleep(0.05)
        return forward_request(store, request, body)

    def count_predictions(outcome: str) -> float:
        return get_metric(node, rf'shoal_catalog_predictions_total\{{outcome="{outcome}"\}}')

    def add_file(name: str, columns: dict) -> None:
        pq.write_table(
            pa.table(columns), f"warehouse/s/t/{name}.parquet", filesystem=store.create_filesystem()
        )

    add_file("0", {"n": [1]})
    node, sql = start_proxied_node(nodes, store, delay_listings), "SELECT sum(n * n) FROM s.t"
    assert [run_query(node, sql) for _ in range(3)] == [[(1,)]] * 3
    assert count_predictions("confirmed") > 0

    add_file("1", {"n": [2]})
    assert run_query(node, sql) == [(5,)]
    # On the known state, this statement has an error.
    add_file("2", {"n": [3], "m": [7]})
    assert run_query(node, "SELECT max(m) FROM s.t") == [(7,)]

    assert count_predictions("refuted") >= 2
    assert len(list(store.root.glob("ledger/results/*/*.manifest"))) == 5
