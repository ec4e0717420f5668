"""Runs single `shoal node` processes, for tests that need their configuration or their log."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.request import urlopen

TIMEOUT_SECONDS = 60
LOG_NAME = "nodes.log"


@contextmanager
def run_node(
    command: list, directory: Path, environment: Mapping[str, str] | None = None
) -> Iterator[dict]:
    """Yield the node's addresses. Its log, at the most verbose level, goes to `directory`."""
    environment = {**os.environ, **(environment or {}), "SHOAL_LOG": "info,shoal=trace"}
    with (
        (directory / LOG_NAME).open("a") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=environment) as process,
    ):
        try:
            line = process.stdout.readline()
            assert line, (directory / LOG_NAME).read_text()
            yield json.loads(line)
        finally:
            process.kill()


def kill_node(node: dict) -> None:
    """Return once the process has exited, and so changes no more files."""
    os.kill(node["pid"], signal.SIGKILL)
    os.waitid(os.P_PID, node["pid"], os.WEXITED | os.WNOWAIT)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)


def get_metric(node: dict, name: str) -> float:
    with urlopen(f"http://{node['http']}/metrics", timeout=TIMEOUT_SECONDS) as response:
        match = re.search(rf"^{name} (\S+)$", response.read().decode(), re.MULTILINE)
    return float(match[1]) if match else 0


def assert_no_secret_is_stored(directory: Path, secrets: Iterable[str]) -> None:
    """Check the log and the ledger in `directory`."""
    content = (directory / LOG_NAME).read_bytes()
    for path in (directory / "ledger").rglob("*"):
        # The nodes rename and delete files meanwhile.
        with suppress(IsADirectoryError, FileNotFoundError):
            content += path.read_bytes()
    assert b"SELECT" in content
    assert not [secret for secret in secrets if secret.encode() in content]
