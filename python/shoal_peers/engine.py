"""What the measurements need from an engine."""

import time
from collections.abc import Iterable, Sequence
from typing import Any, Protocol

from shoal_check.compare import TextRow


class WrongAnswerError(Exception):
    """An engine's answer differs from the reference."""


class Engine(Protocol):
    """A running engine. Safe to query from several threads at once."""

    pids: list[int]

    def run_query(self, sql: str, namespace: str) -> Sequence[Sequence[Any]]:
        """Return all rows. Unqualified table names are in `namespace`."""
        ...


def format_rows(rows: Iterable[Sequence[Any]]) -> list[TextRow]:
    return [[None if value is None else str(value) for value in row] for row in rows]


def measure_cpu_seconds(engine: Engine) -> float:
    """Return the user and system time of the engine's processes."""
    return measure_process_cpu_seconds(engine.pids)


def measure_process_cpu_seconds(pids: Iterable[int]) -> float:
    # Linux's value of clock_getcpuclockid(pid), which Python does not expose.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)
