"""Repeats statements through either client, each with its default retries."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import trino

MAX_KEPT_ROW_COUNT = 1000


@dataclass(frozen=True)
class Load:
    """Each thread runs all `statements` at least once, and until `seconds` have passed."""

    address: str
    statements: list[str]
    user: str = "dashboard"
    thread_count: int = 1
    seconds: float = 0
    pause_seconds: float = 0


@dataclass(frozen=True)
class Outcome:
    sql: str
    is_posted: bool
    """Whether the POST was answered."""
    rows: list[list[Any]]
    """The first `MAX_KEPT_ROW_COUNT` rows, with the values of the protocol's JSON."""
    row_count: int
    seconds: float
    error: str | None = None


def run_java_client(load: Load, library_directory: Path) -> list[Outcome]:
    """`library_directory` is `lib` of a Trino server."""
    command = ["java", "-Xmx1g", "-Dfile.encoding=UTF-8", "-cp", f"{library_directory}/*"]
    command += [str(Path(__file__).with_name("TrinoClient.java")), f"http://{load.address}"]
    command += map(str, [load.user, load.thread_count, load.seconds, load.pause_seconds])
    output = subprocess.check_output(command, input="\n".join(load.statements), encoding="utf-8")
    return [Outcome(**json.loads(line)) for line in output.splitlines()]


def run_python_client(load: Load) -> list[Outcome]:
    deadline = time.monotonic() + load.seconds

    def repeat_statements(_: int) -> list[Outcome]:
        outcomes: list[Outcome] = []
        while not outcomes or time.monotonic() < deadline:
            for sql in load.statements:
                outcomes.append(run_statement(load, sql))
                time.sleep(load.pause_seconds)
        return outcomes

    with ThreadPoolExecutor(load.thread_count) as pool:
        return [it for part in pool.map(repeat_statements, range(load.thread_count)) for it in part]


def run_statement(load: Load, sql: str) -> Outcome:
    """Open a connection for this statement alone, as Superset does."""
    host, port = load.address.split(":")
    options: dict[str, Any] = {"user": load.user, "catalog": "lake", "legacy_primitive_types": True}
    rows, row_count, error, started_at = [], 0, None, time.perf_counter()
    with trino.dbapi.Connection(host, int(port), **options) as connection:
        cursor = connection.cursor()
        try:
            for row in cursor.execute(sql):
                row_count += 1
                if row_count <= MAX_KEPT_ROW_COUNT:
                    rows.append(row)
        except (trino.exceptions.Error, trino.exceptions.HttpError) as cause:
            error = repr(cause)
        seconds = time.perf_counter() - started_at
        return Outcome(sql, cursor.query_id is not None, rows, row_count, seconds, error)
