"""A PostgreSQL cancel request works between two versions on one ledger."""

import re
import socket
import struct
import subprocess

import pytest

from support.local_nodes import LocalNodes
from support.nodes import TIMEOUT_SECONDS, get_metric, wait_until

ENDLESS_QUERY = b"SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t (n)"
PROTOCOL_VERSION, CANCEL_REQUEST_CODE = 196608, 80877102


def connect_socket(node: dict) -> socket.socket:
    host, port = node["pg"].split(":")
    return socket.create_connection((host, int(port)), TIMEOUT_SECONDS)


def frame_message(body: bytes) -> bytes:
    return struct.pack("!I", 4 + len(body)) + body


def read_until(stream, expected_kind: bytes) -> bytes:
    while True:
        kind, size = struct.unpack("!cI", stream.read(5))
        body = stream.read(size - 4)
        if kind == expected_kind:
            return body


@pytest.mark.parametrize("is_other_version", [False, True])
def test_cancel_request_works_at_any_node(binary_directory, tmp_path, is_other_version):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        owner = cluster.start_node()
        if is_other_version:
            version = subprocess.check_output([cluster.program, "--version"])
            source_hash = re.search(rb"\+([0-9a-f]{12})", version)[1]
            program = cluster.program.read_bytes().replace(source_hash, b"0" * 12)
            cluster.program = tmp_path / "other-shoal"
            cluster.program.write_bytes(program)
            cluster.program.chmod(0o700)
            cluster.callback(cluster.program.unlink)
        other = cluster.start_node()
        if not is_other_version:
            wait_until(lambda: get_metric(other, "shoal_cluster_members") == 2)
        cancel_session(owner, other)
        cancel_session(other, owner)


def cancel_session(owner: dict, other: dict) -> None:
    """Start a query at `owner`, and send its cancel request to `other`."""
    with connect_socket(owner) as session, session.makefile("rb") as stream:
        session.sendall(frame_message(struct.pack("!I", PROTOCOL_VERSION) + b"user\0analyst\0\0"))
        key = read_until(stream, b"K")
        session.sendall(
            b"Q" + frame_message(b"SET statement_timeout = '15s'; " + ENDLESS_QUERY + b"\0")
        )
        read_until(stream, b"N")

        with connect_socket(other) as request:
            request.sendall(frame_message(struct.pack("!I", CANCEL_REQUEST_CODE) + key))
            assert b"user request" in read_until(stream, b"E")
