"""Capacity and latency under open-loop load, measured and checked by shoal-bench."""

import json
import math
import subprocess
import sys
from bisect import bisect_left
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import count, takewhile
from pathlib import Path
from typing import Any

from shoal_check.cluster import get_binary_directory
from shoal_peers.engine import WrongAnswerError
from shoal_peers.shoal_engine import get_memory_limit, get_thread_count
from shoal_peers.trino_engine import Trino
from shoal_peers.workspace import Workspace

MAX_P99_MILLIS = 3000
RATE_RESOLUTION = 1.1
MIN_RATE = 8
# An analyst's query costs several dashboard queries, so a slow engine gets proportionally fewer.
DASHBOARDS_PER_ANALYST_QUERY = 96
MAX_ANALYST_RATE = 20


@dataclass(frozen=True)
class Report:
    """The report.json of a run in `directory`."""

    directory: Path

    def get_capacity(self) -> int:
        return int(self._read_json()["run"]["capacity"])

    def get_worst_p99_millis(self) -> float:
        p99_millis = self._read_json()["worst_window"]["p99_millis"]
        return math.inf if p99_millis is None else float(p99_millis)

    def check_answers(self) -> None:
        command = [str(get_binary_directory() / "shoal-bench"), "check"]
        _run_checked([*command, f"--python={sys.executable}"], self.directory)

    def _read_json(self) -> Any:
        return json.loads((self.directory / "report.json").read_text())


def run_shoal_load(
    workspace: Workspace,
    name: str,
    rate: float,
    arguments: Sequence[str],
    node_arguments: Sequence[str],
) -> Report:
    """Load a new cluster, while snapshots land in a copy of the lake."""
    options = workspace.options
    command = [*workspace.get_bench_command("run"), *options.lake_arguments, *arguments]
    command += [f"--shoal={get_binary_directory() / 'shoal'}", f"--python={sys.executable}"]
    command += [f"--nodes={options.shoal_nodes}", f"--threads={get_thread_count(workspace)}"]
    command += [f"--memory-limit={get_memory_limit(workspace)}", *_format_rate(workspace, rate)]
    command += [f"--profile={options.profile}"]
    report = Report(workspace.directory / "runs" / name)
    _run_checked(command, report.directory, node_arguments)
    return report


def find_cold_capacity(
    workspace: Workspace, name: str, max_rate: float, arguments: Sequence[str]
) -> float:
    """Return the highest rate up to `max_rate` that a new cluster sustains from its start."""

    def is_sustained(rate: float) -> bool:
        report = run_shoal_load(workspace, name, rate, [*arguments, "--warm-up=0s"], [])
        return report.get_worst_p99_millis() < MAX_P99_MILLIS

    return search_downwards(max_rate, is_sustained)


def search_downwards(max_rate: float, is_sustained: Callable[[float], bool]) -> float:
    """Return the highest sustained rate to within RATE_RESOLUTION, or 0 if there is none."""
    candidates = (max_rate / RATE_RESOLUTION**exponent for exponent in count())
    rates = list(takewhile(lambda rate: rate >= MIN_RATE, candidates))
    low_index = high_index = 0
    while high_index < len(rates) and not is_sustained(rates[high_index]):
        low_index, high_index = high_index + 1, min(2 * high_index + 2, len(rates))
    index = bisect_left(rates, True, low_index, high_index, key=is_sustained)
    return rates[index] if index < len(rates) else 0


def run_trino_load(
    workspace: Workspace, name: str, rate: float, arguments: Sequence[str], trino: Trino
) -> Report:
    """Load a warm Trino. The caller checks the report, once Trino has released its memory."""
    report = Report(workspace.directory / "runs" / name)
    command = [*workspace.get_bench_command("trino"), *arguments, *_format_rate(workspace, rate)]
    command += [f"--url={trino.url}", f"--session=retry_policy={trino.retry_policy}"]
    command += [f"--pids={','.join(map(str, trino.pids))}", f"--output={report.directory}"]
    subprocess.run([*command, "--commit-every=0s", "--warm-up=0s"], check=True)
    return report


def _format_rate(workspace: Workspace, rate: float) -> list[str]:
    options = workspace.options
    rate = max(round(rate), MIN_RATE)
    seconds = max(options.step_seconds, math.ceil(options.step_queries * 60 / rate))
    analyst_rate = min(math.ceil(rate / DASHBOARDS_PER_ANALYST_QUERY), MAX_ANALYST_RATE)
    return [f"--rate={rate}", f"--analyst-rate={analyst_rate}", f"--duration={seconds}s"]


def _run_checked(command: list[str], output: Path, node_arguments: Sequence[str] = ()) -> None:
    separated_arguments = ["--", *node_arguments] if node_arguments else []
    if subprocess.run([*command, f"--output={output}", *separated_arguments]).returncode != 0:
        raise WrongAnswerError(f"the run in {output} failed, or has a wrong answer")
