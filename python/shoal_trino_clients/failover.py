"""Dashboards through `deploy/haproxy.cfg`, while one of three nodes is killed or paused."""

import random
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import quantiles

from shoal_check.cluster import (
    REPOSITORY_ROOT,
    find_free_address,
    get_binary_directory,
    is_healthy,
    run_server,
)
from shoal_trino_clients.clients import Load, Outcome

NODE_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
FAULT_INTERVAL_SECONDS = 10
OUTAGE_SECONDS = 6
THREAD_COUNT = 6
PAUSE_SECONDS = 0.2

Client = Callable[[Load], list[Outcome]]


class Nodes(ExitStack):
    """All listen on `port`, as the configuration requires, each at its own loopback address."""

    def __init__(self, arguments: list[str], environment: dict[str, str], port: str) -> None:
        super().__init__()
        self.arguments, self.environment, self.port = arguments, environment, port
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_node(self, host: str) -> None:
        command = [str(get_binary_directory() / "shoal"), "node", *self.arguments]
        command += [f"--http-listen={host}:{self.port}", "--pg-listen=127.0.0.1:0"]
        command += ["--flight-listen=127.0.0.1:0", "--threads=1", "--memory-limit=2GiB"]
        is_ready = partial(is_healthy, f"http://{host}:{self.port}/health/ready")
        self.processes[host] = self.enter_context(run_server(command, is_ready, self.environment))

    def interrupt_node(self, host: str, is_kill: bool) -> None:
        self.processes[host].send_signal(signal.SIGKILL if is_kill else signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        if is_kill:
            self.start_node(host)
        else:
            self.processes[host].send_signal(signal.SIGCONT)


@contextmanager
def run_haproxy(address: str, directory: Path) -> Iterator[None]:
    """Only the addresses and the log differ from the shipped configuration."""
    config = (REPOSITORY_ROOT / "deploy/haproxy.cfg").read_text()
    config = config.replace(":5432,:8815,:8080", address).replace("    log global\n", "")
    config = config.replace("port 8080", f"port {address.split(':')[1]}")
    for number, host in enumerate(NODE_HOSTS, 1):
        config = config.replace(f"shoal{number}.example.com", host)
    (directory / "haproxy.cfg").write_text(config)
    command = ["haproxy", "-q", "-db", "-f", str(directory / "haproxy.cfg")]
    with run_server(command, partial(is_healthy, f"http://{address}/health/ready")):
        yield


def run_failover(
    clients: dict[str, Client],
    expected_rows: dict[str, list[list[object]]],
    nodes: Callable[[str], Nodes],
    directory: Path,
    seconds: float,
) -> bool:
    """Return whether every answer was right, and no query failed after its POST was answered."""
    address, generator = find_free_address(), random.Random(0)
    load = Load(address, list(expected_rows), "dashboard", THREAD_COUNT, seconds, PAUSE_SECONDS)
    with nodes(address.split(":")[1]) as cluster, ThreadPoolExecutor(2 * len(clients)) as pool:
        for host in NODE_HOSTS:
            cluster.start_node(host)
        cluster.enter_context(run_haproxy(address, directory))
        runs = {
            f"{name}, {user}": pool.submit(client, replace(load, user=user, thread_count=count))
            for name, client in clients.items()
            for user, count in [("dashboard", THREAD_COUNT), ("analyst", 1)]
        }
        started_at, fault_count = time.monotonic(), int(seconds // FAULT_INTERVAL_SECONDS)
        for index in range(fault_count):
            offset_seconds = (index + 1) * FAULT_INTERVAL_SECONDS - OUTAGE_SECONDS
            time.sleep(max(0, started_at + offset_seconds - time.monotonic()))
            cluster.interrupt_node(generator.choice(NODE_HOSTS), is_kill=index % 2 == 0)
        outcomes = {name: run.result() for name, run in runs.items()}

    print(f"{fault_count} faults in {seconds:.0f} s\n")
    print("| Client | Queries | Wrong | Failed later | Failed in POST | p50 s | p99 s | Max s |")
    print("|---|---:|---:|---:|---:|---:|---:|---:|")
    has_passed = True
    for name, part in outcomes.items():
        wrong_count = sum(not it.error and it.rows != expected_rows[it.sql] for it in part)
        failures = Counter(it.is_posted for it in part if it.error)
        percentiles = quantiles([it.seconds for it in part], n=100, method="inclusive")
        times = [percentiles[49], percentiles[98], max(it.seconds for it in part)]
        cells = [name, len(part), wrong_count, failures[True], failures[False]]
        print(f"| {' | '.join([*map(str, cells), *(f'{it:.2f}' for it in times)])} |")
        has_passed &= wrong_count == failures[True] == 0
    for name, part in outcomes.items():
        for error, count in Counter(it.error[:300] for it in part if it.error).most_common(5):
            print(f"{name}: {count} x {error}")
    return has_passed
