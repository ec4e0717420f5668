"""The faults. Their kinds, gaps and durations come from the seed; their targets from the load."""

import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from random import Random

from shoal_faults.load import AcceptedQuery, Load
from shoal_faults.processes import Cluster, Node, Store
from shoal_faults.record import Fault, FaultKind, Recorder, get_micros
from shoal_faults.tasks import TaskGroup, wait_until

#: How often each kind occurs in one round. The first round has each kind once.
ROUND_COUNTS: dict[FaultKind, int] = {
    "kill": 26,
    "pause": 10,
    "drain": 5,
    "store_partition": 6,
    "peer_partition": 6,
    "cluster_restart": 1,
    "store_outage": 1,
}
#: The long ones outlast every lease, the retention of task outputs and the takeover timeout.
DURATIONS_SECONDS: dict[FaultKind, list[float]] = {
    "kill": [0, 1, 3],
    "pause": [1.2, 1.5, 2, 3, 10, 10, 35, 70],
    "drain": [0],
    "store_partition": [2, 5, 12, 12, 30],
    "peer_partition": [2, 5, 12, 12, 30],
    "cluster_restart": [0, 2],
    "store_outage": [3, 6, 12, 20],
}
MEAN_GAP_SECONDS = 1.5
TARGET_TIMEOUT_SECONDS = 3
#: The engine fails a query that loses many drivers, on the presumption that it crashes them.
MAX_FAULTS_PER_QUERY = 2
#: Kubernetes's default grace period.
DRAIN_TIMEOUT_SECONDS = 30


def generate_fault_kinds(random: Random) -> Iterator[FaultKind]:
    yield from ROUND_COUNTS
    kinds = [kind for kind, count in ROUND_COUNTS.items() for _ in range(count)]
    while True:
        yield from random.sample(kinds, len(kinds))


class Injector:
    """Node faults overlap each other and the others, and affect at most half of the nodes."""

    def __init__(
        self, cluster: Cluster, store: Store, load: Load, recorder: Recorder, seed: int
    ) -> None:
        self._cluster = cluster
        self._store = store
        self._load = load
        self._recorder = recorder
        self._seed = seed
        self._target_random = Random(f"targets {seed}")
        self.tasks = TaskGroup()
        self.injected_kinds: set[FaultKind] = set()

    def inject_until(self, stop: threading.Event, max_duration_seconds: float) -> None:
        random = Random(f"faults {self._seed}")
        for kind in generate_fault_kinds(random):
            duration = min(random.choice(DURATIONS_SECONDS[kind]), max_duration_seconds)
            if stop.wait(random.uniform(0.5, 1.5) * MEAN_GAP_SECONDS):
                return
            if kind == "store_outage":
                self._choose_target(stop)
                self._fail_store(
                    stop, duration, random.choice(["unavailable", "disconnect", "hang"])
                )
            elif kind == "cluster_restart":
                self._choose_target(stop)
                self._restart_cluster(stop, duration)
            else:
                mode = random.choice(["hang", "reset"]) if kind.endswith("partition") else None
                if node := self._choose_target(stop):
                    node.has_fault = True
                    self.tasks.start_task(partial(self._fail_node, node, kind, duration, mode))
            self.injected_kinds.add(kind)

    def _choose_target(self, stop: threading.Event) -> Node | None:
        """Return the driver of a running long query or, if none appears, any healthy node."""
        min_healthy_count = (len(self._cluster.nodes) + 1) // 2
        while len(self._cluster.list_healthy_nodes()) <= min_healthy_count:
            if stop.wait(0.1):
                return None
        wait_until(lambda: bool(self._list_targets()), TARGET_TIMEOUT_SECONDS)
        if targets := self._list_targets():
            query, node = self._target_random.choice(targets)
            query.fault_count += 1
            return node
        return self._target_random.choice(self._cluster.list_healthy_nodes())

    def _list_targets(self) -> list[tuple[AcceptedQuery, Node]]:
        return [
            (query, node)
            for query in self._load.list_running_long_queries()
            for node in self._cluster.list_healthy_nodes()
            if query.status.driver == node.id and query.fault_count < MAX_FAULTS_PER_QUERY
        ]

    def _fail_node(self, node: Node, kind: FaultKind, duration: float, mode: str | None) -> None:
        proxies = {"store_partition": node.store_proxy, "peer_partition": node.peer_proxy}
        process = proxies.get(kind, node.process)
        if kind == "kill":
            node.kill()
        elif kind == "drain":
            node.expected_status = node.expected_status or 0
            process.terminate()
        else:
            process.send_signal(signal.SIGUSR1 if mode == "reset" else signal.SIGSTOP)
        started_micros = get_micros()

        self.tasks.stop.wait(duration)
        if kind == "drain":
            with suppress(subprocess.TimeoutExpired):
                process.wait(DRAIN_TIMEOUT_SECONDS)
            # A node that is still alive exits with a status other than `expected_status`.
            process.kill()
            process.wait()
        if kind in ("kill", "drain"):
            self._cluster.replace_node(node, keeps_directory=True)
        else:
            process.send_signal(signal.SIGUSR2 if mode == "reset" else signal.SIGCONT)
            node.has_fault = node.expected_status is not None
        self._recorder.add_event(Fault(kind, [node.id], started_micros, get_micros(), mode))

    def _restart_cluster(self, stop: threading.Event, duration: float) -> None:
        nodes = self._cluster.kill_all_nodes()
        started_micros = get_micros()
        stop.wait(duration)
        self._cluster.replace_nodes_and_disks(nodes)
        node_ids = [node.id for node in nodes]
        self._recorder.add_event(Fault("cluster_restart", node_ids, started_micros, get_micros()))

    def _fail_store(self, stop: threading.Event, duration: float, mode: str) -> None:
        self._store.set_outage(mode)
        started_micros = get_micros()
        stop.wait(duration)
        self._store.set_outage(None)
        self._recorder.add_event(Fault("store_outage", [], started_micros, get_micros(), mode))
