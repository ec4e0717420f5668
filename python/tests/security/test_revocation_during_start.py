"""A node that has waited for the store starts with the grants that apply by then."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
import requests

from ledger.test_ledger_retention import start_proxied_node
from shoal_check.cluster import find_free_address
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


class FixedPortNodes(LocalNodes):
    http_address: str

    def create_command(self, *arguments):
        command = super().create_command(*arguments)
        command[command.index("--http-listen=127.0.0.1:0")] = f"--http-listen={self.http_address}"
        return command


@pytest.mark.parametrize("attempt", range(3))
def test_request_that_waited_for_the_start_has_the_current_grants(
    binary_directory, start_stand_in, attempt
):
    has_request, is_available = threading.Event(), threading.Event()

    def create_reply(request, body):
        has_request.set()
        is_available.wait(30)
        return forward_request(store, request, body)

    def create_table(index: int) -> int:
        url = f"http://{nodes.http_address}/v1/queries"
        body = {"sql": f"CREATE TABLE db.created_{index} AS SELECT * FROM db.t"}
        return requests.post(url, json=body, auth=("ann", "password"), timeout=30).status_code

    with (
        start_stand_in() as store,
        FixedPortNodes(binary_directory, store.root, "s3:/") as nodes,
        ThreadPoolExecutor(9) as pool,
    ):
        nodes.http_address = find_free_address()
        nodes.write_table("db.t", {"id": [1]})
        nodes.write_users(ann='tables = ["db.*"], write_tables = ["db.*"]')
        start = pool.submit(start_proxied_node, nodes, store, create_reply, "--allow-writes")
        assert has_request.wait(30)
        nodes.write_users(ann="tables = []")
        statuses = pool.map(create_table, range(8))
        time.sleep(0.5)
        is_available.set()
        start.result()
        assert set(statuses) == {403}
