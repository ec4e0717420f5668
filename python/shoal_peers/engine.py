"""What the measurements need from an engine."""

import os
from collections.abc import Iterable, Sequence
from pathlib import Path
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
    tick_count = 0
    for pid in engine.pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")
