"""The fault suite's partitions and disk faults have the effects that its record claims."""

import os
import socket
import subprocess
from contextlib import ExitStack
from random import Random

import pytest

from shoal_faults.disks import prepare_disk
from shoal_faults.processes import (
    NODE_HOST,
    PEER_PROXY_HOST,
    kill_process,
    read_first_line,
    start_proxy,
)
from shoal_faults.tasks import wait_until

TIMEOUT_SECONDS = 60
SILENCE_SECONDS = 0.5


def is_delivered(sender: socket.socket, receiver: socket.socket) -> bool:
    sender.send(b"x")
    receiver.settimeout(SILENCE_SECONDS)
    try:
        return bool(receiver.recv(1024))
    except TimeoutError:
        return False


@pytest.mark.parametrize("socket_type", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_proxy_blocks_only_the_listed_processes(socket_type):
    with ExitStack() as stack:
        proxy = start_proxy(PEER_PROXY_HOST, NODE_HOST)
        stack.callback(kill_process, proxy)
        port = int(read_first_line(proxy))
        client, server = (stack.enter_context(socket.socket(type=socket_type)) for _ in range(2))
        server.bind((NODE_HOST, port))
        if socket_type == socket.SOCK_STREAM:
            server.listen()
        client.connect((PEER_PROXY_HOST, port))
        if socket_type == socket.SOCK_STREAM:
            server = stack.enter_context(server.accept()[0])

        for process_id, expected in [(os.getpid(), False), (proxy.pid, True)]:
            proxy.stdin.write(f"[{process_id}]\n".encode())
            assert wait_until(
                lambda expected=expected: is_delivered(client, server) == expected, TIMEOUT_SECONDS
            )


@pytest.mark.parametrize(
    ("state", "expected"), [("old", {"intact"}), ("empty", set()), ("corrupt", {"changed"})]
)
def test_disk_has_its_state(tmp_path, state, expected):
    (tmp_path / "nested").mkdir()
    for index in range(8):
        (tmp_path / "nested" / f"{index}.data").write_bytes(bytes(10_000))

    assert prepare_disk(tmp_path, state, Random(1)) == []

    contents = {path.read_bytes() for path in tmp_path.rglob("*.data")}
    assert {"intact" if data == bytes(10_000) else "changed" for data in contents} == expected


def test_corruption_changes_the_data_of_a_sparse_file(tmp_path):
    with (tmp_path / "sparse").open("wb") as file:
        file.write(bytes(4096))
        file.truncate(1 << 30)

    prepare_disk(tmp_path, "corrupt", Random(2))

    with (tmp_path / "sparse").open("rb") as file:
        assert file.read(4096) != bytes(4096)


def test_write_to_a_full_disk_fails_without_a_signal(tmp_path):
    prefix = prepare_disk(tmp_path, "full", Random(1))
    (tmp_path / "source").write_text("data")

    result = subprocess.run([*prefix, "cp", "source", "copy"], cwd=tmp_path, capture_output=True)

    assert result.returncode == 1
    assert (tmp_path / "copy").read_text() == ""
