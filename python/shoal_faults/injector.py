"""The faults. Their kinds, gaps and durations come from the seed; their targets from the load."""

import threading
from collections.abc import Iterator
from functools import partial
from random import Random

from shoal_faults.disks import DISK_STATES
from shoal_faults.load import AcceptedQuery, Load
from shoal_faults.node_faults import NODE_FAULTS, FaultProfile, fail_node
from shoal_faults.processes import Cluster, Node, Store, set_store_outage
from shoal_faults.record import Fault, FaultKind, Recorder, get_micros
from shoal_faults.tasks import TaskGroup, wait_until
from shoal_faults.zones import PARTITION_MODES, partition_zone

FAULTS: dict[FaultKind, FaultProfile] = NODE_FAULTS | {
    "group_partition": FaultProfile(4, [2, 5, 12, 12, 30], ["one_node", "half"]),
    "cluster_restart": FaultProfile(1, [0, 2], []),
    "store_outage": FaultProfile(1, [3, 6, 12, 20], ["unavailable", "disconnect", "hang"]),
}
#: Added if the nodes have zones.
ZONE_FAULTS: dict[FaultKind, FaultProfile] = {
    "zone_partition": FaultProfile(12, [2, 5, 5, 12, 30], PARTITION_MODES),
}
#: For runs in which this process injects no other fault.
MEAN_OUTAGE_GAP_SECONDS = 180
MEAN_GAP_SECONDS = 1.3
TARGET_TIMEOUT_SECONDS = 3
#: The engine fails a query that loses many drivers, on the presumption that it crashes them.
MAX_FAULTS_PER_QUERY = 2


def generate_faults(
    random: Random, faults: dict[FaultKind, FaultProfile]
) -> Iterator[tuple[FaultKind, str | None]]:
    """Yield kinds and modes. The first round has each disk state and each other kind once."""
    disk_states = list(DISK_STATES)
    for kind in faults:
        if kind != "kill":
            if disk_states:
                yield "kill", disk_states.pop()
            yield kind, faults[kind].draw_mode(random)
    kinds = [kind for kind, profile in faults.items() for _ in range(profile.round_count)]
    while True:
        for kind in random.sample(kinds, len(kinds)):
            yield kind, faults[kind].draw_mode(random)


def fail_store(
    address: str, recorder: Recorder, stop: threading.Event, duration: float, mode: str | None
) -> None:
    set_store_outage(address, mode)
    started_micros = get_micros()
    stop.wait(duration)
    set_store_outage(address, None)
    recorder.add_event(Fault("store_outage", [], started_micros, get_micros(), mode))


def inject_store_outages(
    address: str, recorder: Recorder, stop: threading.Event, seed: int
) -> None:
    random, profile = Random(f"outages {seed}"), FAULTS["store_outage"]
    while not stop.wait(random.uniform(0.5, 1.5) * MEAN_OUTAGE_GAP_SECONDS):
        duration = random.choice(profile.durations_seconds)
        fail_store(address, recorder, stop, duration, profile.draw_mode(random))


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
        self._partition_lock = threading.Lock()
        self.tasks = TaskGroup()
        self.faults = FAULTS | ZONE_FAULTS if cluster.nodes[0].zone else FAULTS
        self.injected_kinds: set[FaultKind] = set()

    def inject_until(self, stop: threading.Event, max_duration_seconds: float) -> None:
        random = Random(f"faults {self._seed}")
        for kind, mode in generate_faults(random, self.faults):
            duration = min(random.choice(self.faults[kind].durations_seconds), max_duration_seconds)
            if stop.wait(random.uniform(0.5, 1.5) * MEAN_GAP_SECONDS):
                return
            if not (node := self._choose_target(stop)):
                return
            if kind == "store_outage":
                fail_store(self._store.address, self._recorder, stop, duration, mode)
            elif kind == "cluster_restart":
                self._restart_cluster(stop, duration)
            elif kind == "group_partition":
                if self._partition_lock.acquire(blocking=False):
                    self.tasks.start_task(partial(self._split_cluster, node, duration, mode))
            elif kind == "zone_partition":
                self.tasks.start_task(partial(self._partition_zone, node.zone, duration, mode))
            else:
                node.has_fault = True
                context = (self._cluster, self._recorder, self.tasks.stop)
                self.tasks.start_task(partial(fail_node, *context, node, kind, duration, mode))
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

    def _split_cluster(self, target: Node, duration: float, mode: str | None) -> None:
        """Cut `target` off in both directions, alone or with half of the nodes."""
        nodes = list(self._cluster.nodes)
        group_size = len(nodes) // 2 if mode == "half" else 1
        group = [nodes[target.slot_index - offset] for offset in range(group_size)]
        others = [node for node in nodes if node not in group]
        for node in nodes:
            node.block_peers(others if node in group else group)
        started_micros = get_micros()
        self.tasks.stop.wait(duration)
        for node in nodes:
            node.block_peers([])
        ids = [node.id for node in group]
        self._recorder.add_event(Fault("group_partition", ids, started_micros, get_micros(), mode))
        self._partition_lock.release()

    def _partition_zone(self, zone: str | None, duration: float, mode: str | None) -> None:
        with self._partition_lock, partition_zone(self._cluster.nodes, zone, mode) as nodes:
            started_micros = get_micros()
            self.tasks.stop.wait(duration)
        ids = [node.id for node in nodes]
        self._recorder.add_event(Fault("zone_partition", ids, started_micros, get_micros(), mode))

    def _restart_cluster(self, stop: threading.Event, duration: float) -> None:
        nodes = self._cluster.kill_all_nodes()
        started_micros = get_micros()
        stop.wait(duration)
        self._cluster.replace_nodes_and_disks(nodes)
        node_ids = [node.id for node in nodes]
        self._recorder.add_event(Fault("cluster_restart", node_ids, started_micros, get_micros()))
