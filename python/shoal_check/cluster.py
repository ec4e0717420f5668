"""Starts servers and local clusters. Binaries come from SHOAL_BIN_DIR (default: target/debug)."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from urllib.request import urlopen

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
START_TIMEOUT_SECONDS = 120
STOP_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Cluster:
    """A running `shoal cluster`. `nodes` holds the entries of its state file."""

    process: subprocess.Popen[bytes]
    nodes: list[dict[str, Any]]

    def get_dsn(self, node_index: int = 0, user: str = "analyst") -> str:
        return f"postgresql://{user}@{self.nodes[node_index]['pg']}/shoal"

    def get_http_url(self, node_index: int = 0) -> str:
        return f"http://{self.nodes[node_index]['http']}"


@contextmanager
def run_server(
    command: Sequence[str | Path],
    is_ready: Callable[[], bool],
    environment: Mapping[str, str] | None = None,
    user: str | None = None,
    working_directory: Path | None = None,
) -> Iterator[subprocess.Popen[bytes]]:
    """Run `command` for the duration of the block, which starts once `is_ready` returns true."""
    environment = {**os.environ, **(environment or {})}
    process = subprocess.Popen(command, env=environment, user=user, cwd=working_directory)
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not is_ready():
            if process.poll() is not None:
                raise RuntimeError(f"{command[0]} exited with status {process.returncode}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command[0]} not ready after {START_TIMEOUT_SECONDS} s")
            time.sleep(0.05)
        yield process
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_SECONDS)
        finally:
            process.kill()


def find_free_port() -> int:
    """Return a port that stays in `TIME_WAIT` for a minute.

    Linux does not assign it to another socket meanwhile, but a server with `SO_REUSEADDR` binds it.
    """
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        listener.accept()[0].close()
        return int(listener.getsockname()[1])


def find_free_address() -> str:
    return f"127.0.0.1:{find_free_port()}"


def is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


def is_healthy(url: str) -> bool:
    try:
        with urlopen(url, timeout=5):
            return True
    except OSError:
        return False


def get_binary_directory() -> Path:
    return Path(os.environ.get("SHOAL_BIN_DIR", REPOSITORY_ROOT / "target" / "debug")).resolve()


@contextmanager
def run_cluster(
    catalog_url: str,
    *,
    node_count: int = 2,
    thread_count: int = 2,
    memory_limit: str | None = None,
    ledger_url: str | None = None,
    environment: Mapping[str, str] | None = None,
    node_arguments: Sequence[str] = (),
) -> Iterator[Cluster]:
    """Run `shoal cluster`. The ledger is a temporary directory unless `ledger_url` is given."""
    with TemporaryDirectory(prefix="shoal-cluster-") as directory:
        state_file, ledger_directory = Path(directory, "state.json"), Path(directory, "ledger")
        ledger_directory.mkdir()
        command = [str(get_binary_directory() / "shoal"), "cluster", f"--state-file={state_file}"]
        command += ["--nodes", str(node_count), "--threads", str(thread_count)]
        command += ["--catalog", catalog_url, "--ledger", ledger_url or ledger_directory.as_uri()]
        command += [f"--memory-limit={memory_limit}"] if memory_limit else []
        command += ["--", *node_arguments]
        with run_server(command, state_file.exists, environment) as process:
            yield Cluster(process, json.loads(state_file.read_text())["nodes"])
