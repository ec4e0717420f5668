"""Clients that disconnect when their own timeout expires."""

import socket
import struct
import time

import pytest
import requests

from support.local_nodes import PASSWORD

ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"


def abandon_request(node: dict, path: str, timeout_seconds: float, **body) -> None:
    """Send a POST if there is a `body`, and otherwise a GET, as the user `dashboard`."""
    options = {"auth": ("dashboard", PASSWORD), "json": body or None, "timeout": timeout_seconds}
    with pytest.raises(requests.Timeout):
        requests.request("POST" if body else "GET", f"http://{node['http']}{path}", **options)


def abandon_postgres_query(node: dict, sql: str, timeout_seconds: float) -> None:
    """Close the socket without a cancel request. The node must have no users."""
    host, port = node["pg"].split(":")
    startup, query = b"\0\3\0\0user\0dashboard\0\0", f"{sql}\0".encode()
    with socket.create_connection((host, int(port))) as client:
        client.sendall(struct.pack("!I", len(startup) + 4) + startup)
        received = b""
        while not received.endswith(b"Z\0\0\0\5I"):
            received += client.recv(4096)
        client.sendall(b"Q" + struct.pack("!I", len(query) + 4) + query)
        time.sleep(timeout_seconds)
