"""The ledger's refusal of a node is never the query's fault, and starts no second query."""

import threading

import pytest

from ledger.test_ledger_retention import (
    fetch_result,
    save_result,
    start_proxied_node,
    stop_nodes,
)
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, call_api, submit_query

DENIED_REPLY = 403, {}, b"<Error><Code>AccessDenied</Code></Error>"


def test_refusal_of_all_nodes_is_a_transient_error(binary_directory, start_stand_in):
    is_refused = threading.Event()

    def refuse_requests(request, body):
        return DENIED_REPLY if is_refused.is_set() else forward_request(store, request, body)

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        query_id = save_result(start_proxied_node(nodes, store, refuse_requests))
        stop_nodes(nodes)
        node, _ = [start_proxied_node(nodes, store, refuse_requests) for _ in range(2)]
        nodes.wait_for_members()
        is_refused.set()

        assert fetch_result(node, query_id) == "58030"
        for fields in [{}, {"idempotency_key": "key"}]:
            reply = call_api(node, "/v1/queries", sql="SELECT 1", **fields).json()
            assert reply["error"]["code"] == "58030"


@pytest.mark.parametrize("is_accept_applied", [False, True])
def test_statement_has_one_id_if_refusals_begin_at_its_accept(
    binary_directory, start_stand_in, is_accept_applied
):
    accept_paths = []

    def refuse_from_accept(request, body):
        if not accept_paths and request.command == "PUT" and "/active/" in request.path:
            accept_paths.append(request.path)
            if is_accept_applied:
                return forward_request(store, request, body)
        return DENIED_REPLY if accept_paths else forward_request(store, request, body)

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, refuse_from_accept, "--disable=avoidance")
        nodes.start_node("--disable=avoidance", environment=store.get_environment())
        nodes.wait_for_members()

        query_id = submit_query(node, "SELECT 1")

        assert accept_paths == [f"/ledger/active/{query_id}"]
        assert fetch_result(node, query_id) == [[1]]
        assert [it.stem for it in store.root.glob("ledger/results/*/*.manifest")] == [query_id]
