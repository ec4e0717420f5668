"""A node that has waited for the store starts with the grants that apply by then."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from ledger.test_ledger_retention import start_proxied_node
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, run_query


def test_starting_node_has_the_current_grants(binary_directory, start_stand_in):
    has_request, is_available = threading.Event(), threading.Event()

    def create_reply(request, body):
        has_request.set()
        is_available.wait(30)
        return forward_request(store, request, body)

    with (
        start_stand_in() as store,
        LocalNodes(binary_directory, store.root, "s3:/") as nodes,
        ThreadPoolExecutor() as pool,
    ):
        nodes.write_table("db.t", {"id": [1]})
        nodes.write_users(ann='tables = ["db.*"]')
        start = pool.submit(start_proxied_node, nodes, store, create_reply)
        assert has_request.wait(30)
        nodes.write_users(ann="tables = []")
        is_available.set()
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            run_query(start.result(), "TABLE db.t", "ann")
