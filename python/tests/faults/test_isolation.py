"""A node that fails its waiting clients because it is isolated serves again afterwards."""

import json
import os
import signal
import socket
import threading
import time
from contextlib import ExitStack
from http.client import HTTPResponse

import requests

from faults.test_hand_offs import ENDLESS_QUERY
from ledger.test_ledger_retention import start_proxied_node
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, is_ready, run_query, submit_query
from support.nodes import LOG_NAME, TIMEOUT_SECONDS, wait_until

ROUND_COUNT, WAITER_COUNT, SUBMISSION_COUNT = 6, 600, 200


def send_request(node: dict, path: str, body: str = "") -> socket.socket:
    """Return the connection of a request whose response has not been read."""
    host, port = node["http"].rsplit(":", 1)
    client = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
    headers = f"Host: {host}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    method = "POST" if body else "GET"
    client.sendall(f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
    return client


def read_error_code(client: socket.socket) -> str:
    with HTTPResponse(client) as response:
        response.begin()
        return json.load(response)["error"]["code"]


def test_node_with_waiting_clients_survives_its_isolation(binary_directory, start_stand_in):
    is_store_cut = threading.Event()

    def create_reply(request, body):
        while is_store_cut.is_set():
            time.sleep(0.05)
        return forward_request(store, request, body)

    def count_isolations() -> int:
        return (store.root / LOG_NAME).read_text().count("has lost its peers and the store")

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        nodes.write_table("db.t", {"id": [1]})
        node = start_proxied_node(nodes, store, create_reply, "--zone=a", "--threads=1")
        peer = nodes.start_node("--zone=b", "--threads=1", environment=store.get_environment())
        nodes.wait_for_members()
        nodes.callback(is_store_cut.clear)
        query_id = submit_query(node, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "off"})
        for index in range(ROUND_COUNT):
            # A node probes its peers and the store only while it has queries.
            run_query(node, f"SELECT {index}")
            isolation_count = count_isolations()
            with ExitStack() as stack:
                waiters = [
                    stack.enter_context(send_request(node, f"/v1/queries/{query_id}/result"))
                    for _ in range(WAITER_COUNT)
                ]
                time.sleep(0.4)
                is_store_cut.set()
                stack.callback(is_store_cut.clear)
                # The end of a submission wakes the control loop while the waiters fail.
                for number in range(SUBMISSION_COUNT):
                    body = json.dumps({"sql": f"SELECT {number} FROM db.t"})
                    stack.enter_context(send_request(node, "/v1/queries", body))
                os.kill(peer["pid"], signal.SIGSTOP)
                stack.callback(os.kill, peer["pid"], signal.SIGCONT)
                wait_until(lambda count=isolation_count: count_isolations() > count)
                assert set(map(read_error_code, waiters)) == {"58030"}
            requests.get(f"http://{node['http']}/health/ready", timeout=TIMEOUT_SECONDS)
            wait_until(lambda: is_ready(node))
            nodes.wait_for_members()
        assert run_query(node, "SELECT id FROM db.t") == [(1,)]
