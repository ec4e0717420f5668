"""Computes the dashboards' latency in a window of the record of `shoal-bench run`."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Latency:
    """Nearest-rank quantiles, in which a refusal or an error is infinite."""

    query_count: int
    failure_count: int
    p50_millis: float
    p99_millis: float
    max_millis: float
    whole_refresh_p99_millis: float


def compute_percentile(samples: Iterable[float], percent: int) -> float:
    ordered = sorted(samples)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def compute_latency(requests: list[dict[str, Any]], start: float, seconds: float) -> Latency:
    """Summarise the dashboard queries scheduled in the `seconds` after the Unix time `start`."""
    samples: list[float] = []
    refreshes: dict[int, float] = {}
    for request in requests:
        offset_seconds = request["scheduled_micros"] / 1e6 - start
        if request["class"] == "dashboard" and 0 <= offset_seconds < seconds:
            micros = request["finished_micros"] - request["scheduled_micros"]
            samples.append(math.inf if request["error"] else micros / 1000)
            refresh_id = request["refresh_id"]
            refreshes[refresh_id] = max(samples[-1], refreshes.get(refresh_id, 0))
    return Latency(
        query_count=len(samples),
        failure_count=samples.count(math.inf),
        p50_millis=compute_percentile(samples, 50),
        p99_millis=compute_percentile(samples, 99),
        max_millis=compute_percentile(samples, 100),
        whole_refresh_p99_millis=compute_percentile(refreshes.values(), 99),
    )
