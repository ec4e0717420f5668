"""Observes the processes of a cluster through /proc, and kills a node that passes its limit."""

import os
import re
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

POLL_INTERVAL_SECONDS = 0.02
CPU_SAMPLE_SECONDS = 0.5


def read_peak_bytes(pid: int) -> int | None:
    """Return the highest resident size that the process has had, or None if it has ended."""
    try:
        match = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    except OSError:
        return None
    return int(match[1]) * 1024 if match else None


def reset_peak_bytes(pid: int) -> None:
    Path(f"/proc/{pid}/clear_refs").write_text("5")


def read_cpu_seconds(pids: Sequence[int]) -> float:
    """Return the CPU time of the processes, in user and kernel mode."""
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def measure_used_cores(pids: Sequence[int]) -> float:
    start_seconds = read_cpu_seconds(pids)
    time.sleep(CPU_SAMPLE_SECONDS)
    return (read_cpu_seconds(pids) - start_seconds) / CPU_SAMPLE_SECONDS


@contextmanager
def enforce_memory_limit(pids: Sequence[int], limit_bytes: int) -> Iterator[None]:
    """Kill each of the processes whose resident size has ever been above `limit_bytes`."""
    stop = threading.Event()

    def watch_processes() -> None:
        live_pids = set(pids)
        while not stop.wait(POLL_INTERVAL_SECONDS):
            for pid in list(live_pids):
                if (peak_bytes := read_peak_bytes(pid)) is None:
                    live_pids.remove(pid)
                elif peak_bytes > limit_bytes:
                    os.kill(pid, signal.SIGKILL)
                    live_pids.remove(pid)

    thread = threading.Thread(target=watch_processes)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
