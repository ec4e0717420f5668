"""A node that has waited for the store starts with the grants that apply by then."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from typing import TextIO

import psycopg
import pytest
import requests

from ledger.test_ledger_retention import start_proxied_node
from shoal_check.cluster import find_free_address
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, run_query
from support.nodes import wait_until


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


def open_fifo(path: Path) -> TextIO:
    """Open `path` for writing once it has a reader."""
    descriptors = []

    def try_open() -> list[int]:
        with suppress(OSError):
            descriptors.append(os.open(path, os.O_WRONLY | os.O_NONBLOCK))
        return descriptors

    wait_until(try_open)
    return os.fdopen(descriptors[0], "w")


def test_request_that_waited_for_the_start_has_the_current_grants(binary_directory, start_stand_in):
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
        # The node's second read of its configuration lasts until this FIFO is closed.
        nodes.config_path.unlink()
        os.mkfifo(nodes.config_path)
        creations = [pool.submit(create_table, index) for index in range(8)]
        is_available.set()
        with open_fifo(nodes.config_path) as fifo:
            wait(creations, timeout=1)
            nodes.write_users(ann="tables = []")
            fifo.write(nodes.config_path.read_text())
        start.result()
        assert {it.result() for it in creations} == {403}
