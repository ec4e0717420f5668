"""A full ledger store keeps its results readable, and its running queries get an outcome."""

import threading

import pytest
from http_mocks import forward_request
from local_nodes import LocalNodes, call_api, is_ready, submit_query
from nodes import wait_until
from test_ledger_retention import fetch_result, save_result, start_proxied_node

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
    assert (store.root / "ledger/retentions/3600").exists()
