"""The faults of one node that this process started."""

import signal
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from random import Random

from shoal_faults.disks import DISK_STATES
from shoal_faults.processes import Cluster, Node
from shoal_faults.record import MICROS_PER_SECOND, Fault, FaultKind, Recorder, get_micros

#: Kubernetes's default grace period.
DRAIN_TIMEOUT_SECONDS = 30
#: The duty cycle of a slow node: a tenth of each 20 ms.
SLOW_RUNNING_SECONDS = 0.002
SLOW_STOPPED_SECONDS = 0.018


@dataclass(frozen=True)
class FaultProfile:
    """How often a kind of fault occurs in one round, and what each one is drawn from."""

    round_count: int
    durations_seconds: list[float]
    modes: list[str]

    def draw_mode(self, random: Random) -> str | None:
        return random.choice(self.modes) if self.modes else None


#: The long ones outlast every lease, the retention of task outputs and the takeover timeout.
NODE_FAULTS: dict[FaultKind, FaultProfile] = {
    "kill": FaultProfile(26, [0, 1, 3], DISK_STATES),
    "pause": FaultProfile(10, [1.2, 1.5, 2, 3, 10, 10, 35, 70], []),
    "slow": FaultProfile(5, [2, 5, 14], []),
    "drain": FaultProfile(5, [0], []),
    "cache_corruption": FaultProfile(2, [0], []),
    "store_partition": FaultProfile(6, [2, 5, 12, 12, 30], ["hang", "reset"]),
    "peer_partition": FaultProfile(6, [2, 5, 12, 12, 30], ["hang", "reset"]),
}


def fail_node(
    cluster: Cluster,
    recorder: Recorder,
    stop: threading.Event,
    node: Node,
    kind: FaultKind,
    duration_seconds: float,
    mode: str | None,
) -> None:
    """Start the fault, and end it after `duration_seconds` or at `stop`."""
    process = node.proxies.get(kind, node.process)
    if kind == "kill":
        node.kill()
    elif kind == "drain":
        node.expected_status = node.expected_status or 0
        process.terminate()
    elif kind == "cache_corruption":
        cluster.corrupt_cache(node)
    else:
        process.send_signal(signal.SIGUSR1 if mode == "reset" else signal.SIGSTOP)
    started_micros = get_micros()
    planned_micros = started_micros + int(duration_seconds * MICROS_PER_SECOND)
    fault = Fault(kind, [node.id], started_micros, planned_micros, mode)
    # It is recorded at both ends, because this machine may lose power in between.
    recorder.add_event(fault)

    if kind == "slow":
        _run_duty_cycle(process, stop, duration_seconds)
    else:
        stop.wait(duration_seconds)
    if kind == "drain":
        with suppress(subprocess.TimeoutExpired):
            process.wait(DRAIN_TIMEOUT_SECONDS)
        # A node that is still alive exits with a status other than `expected_status`.
        process.kill()
        process.wait()
    if kind in ("kill", "drain"):
        cluster.replace_node(node, mode or "old")
    else:
        process.send_signal(signal.SIGUSR2 if mode == "reset" else signal.SIGCONT)
        node.has_fault = node.expected_status is not None
    recorder.add_event(replace(fault, ended_micros=get_micros()))


def _run_duty_cycle(
    process: subprocess.Popen[bytes], stop: threading.Event, duration_seconds: float
) -> None:
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline and not stop.wait(SLOW_STOPPED_SECONDS):
        process.send_signal(signal.SIGCONT)
        time.sleep(SLOW_RUNNING_SECONDS)
        process.send_signal(signal.SIGSTOP)
