"""Checks queries whose driver is killed after it has accepted them."""

import json
import os
import re
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import cycle
from threading import Event
from urllib.request import urlopen

import psycopg

from shoal_check.client import Failure
from shoal_check.cluster import START_TIMEOUT_SECONDS, get_binary_directory
from shoal_verify.cases import Case, check_case, connect

QUERIES_PER_DRIVER = 32

_MEMBER_COUNT = re.compile(r"^shoal_cluster_members (\d+)", re.MULTILINE)


def check_after_takeover(
    node_arguments: Sequence[str], dsns: Sequence[str], cases: Sequence[Case]
) -> list[Failure | None]:
    """Submit `cases` to new nodes of the cluster at `dsns`, kill those, and check saved results."""
    failures: list[Failure | None] = []
    for start in range(0, len(cases), QUERIES_PER_DRIVER):
        group = cases[start : start + QUERIES_PER_DRIVER]
        with ThreadPoolExecutor(len(group)) as pool:
            with _run_stalled_driver(node_arguments, len(dsns) + 1) as driver_dsn:
                accepts, is_killed = [Future[None]() for _ in group], Event()
                check = partial(_check_case, driver_dsn, is_killed)
                results = pool.map(check, cycle(dsns), group, accepts)
                for accept in accepts:
                    accept.result()
                is_killed.set()
            failures += results
    return failures


def _check_case(
    driver_dsn: str, is_killed: Event, dsn: str, case: Case, accept: Future[None]
) -> Failure | None:
    """Complete `accept` once the driver has accepted or refused the query."""
    query_ids = []

    def record_notice(message: str) -> None:
        if message.startswith("query_id="):
            query_ids.append(message.removeprefix("query_id="))
            accept.set_result(None)

    try:
        with connect(driver_dsn, case.settings) as connection:
            connection.add_notice_handler(lambda it: record_notice(it.message_primary or ""))
            failure = case.check(connection, case.sql)
    except psycopg.OperationalError:
        # Under load a peer may finish the query, and the kill then interrupts the rest of `check`.
        if not is_killed.is_set():
            raise
    finally:
        if not accept.done():
            accept.set_result(None)
    if not query_ids:
        return failure
    return check_case(dsn, case, f"SELECT * FROM query_result('{query_ids[0]}')")


@contextmanager
def _run_stalled_driver(node_arguments: Sequence[str], member_count: int) -> Iterator[str]:
    """Yield the DSN of a node that saves no result, and kill it after the block."""
    command = [str(get_binary_directory() / "shoal"), "node", *node_arguments, "--threads=2"]
    command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
    command += ["--test-switch=stall-driver"]
    environment = {"SHOAL_LOG": "error", **os.environ}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout is not None
            addresses = json.loads(process.stdout.readline())
            _wait_for_members(addresses["http"], member_count)
            yield f"postgresql://analyst@{addresses['pg']}/shoal"
        finally:
            process.kill()


def _wait_for_members(http_address: str, member_count: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with urlopen(f"http://{http_address}/metrics", timeout=START_TIMEOUT_SECONDS) as response:
            match = _MEMBER_COUNT.search(response.read().decode())
        if match and int(match[1]) >= member_count:
            return
        time.sleep(0.02)
    raise TimeoutError(f"the node at {http_address} did not find {member_count} members")
