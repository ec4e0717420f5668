"""Measurements in which a fixed number of clients each wait for their answer."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from shoal_peers.cases import Case, Query, generate_dashboard_queries
from shoal_peers.engine import Engine, measure_cpu_seconds
from shoal_peers.workspace import Workspace

CLIENT_COUNT = 16
"""Two refreshes of a dashboard."""


@dataclass(frozen=True)
class Usage:
    cpu_seconds_per_query: float
    queries_per_minute: float


def run_dashboards(engine: Engine, queries: Sequence[Query]) -> list[Sequence[Sequence[Any]]]:
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        return list(pool.map(lambda query: engine.run_query(query.sql, "freight"), queries))


def warm_up_dashboards(
    workspace: Workspace, engine: Engine, seeds: Iterator[int], min_seconds: float
) -> None:
    deadline = time.monotonic() + min_seconds
    query_count = 2 * CLIENT_COUNT if min_seconds else workspace.options.query_count
    for seed in seeds:
        run_dashboards(engine, generate_dashboard_queries(workspace, query_count, seed))
        if time.monotonic() >= deadline:
            return


def measure_dashboards(engine: Engine, cases: Sequence[Case]) -> Usage:
    start_cpu_seconds, start = measure_cpu_seconds(engine), time.monotonic()
    answers = run_dashboards(engine, [case.query for case in cases])
    cpu_seconds, seconds = measure_cpu_seconds(engine) - start_cpu_seconds, time.monotonic() - start
    for case, rows in zip(cases, answers, strict=True):
        case.check_answer(rows)
    return Usage(cpu_seconds / len(cases), len(cases) * 60 / seconds)


def time_tpch_query(engine: Engine, case: Case, relative_tolerance: float) -> float:
    start = time.monotonic()
    rows = engine.run_query(case.query.sql, "tpch")
    seconds = time.monotonic() - start
    case.check_answer(rows, relative_tolerance)
    return seconds
