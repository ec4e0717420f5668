"""Divides a run into six periods, and compares each series between them."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

from shoal_soak.sampler import QUERY_LOG

PERIOD_COUNT = 6
#: Caches fill during the first half, so a resource is compared with the period after it.
RESOURCE_BASELINE_INDEX = 3
MAX_GROWTH_RATIO = 1.1
MAX_WINDOW_P99_MILLIS = 3000


@dataclass(frozen=True)
class Trend:
    """A value for each period. The last may not exceed `baseline` by more than the growth ratio."""

    name: str
    values: list[float]
    baseline: float

    def is_level(self) -> bool:
        return self.values[-1] <= MAX_GROWTH_RATIO * self.baseline


class Run:
    """The output directory of `shoal-bench run`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._report = json.loads((directory / "report.json").read_text())

    def compute_latency_trends(self) -> Iterator[Trend]:
        """A dashboard query without an answer has infinite latency."""
        periods = self._divide_into_periods(
            (request["scheduled_micros"], _get_latency_millis(request))
            for request in _read_lines(self._directory / "requests.jsonl")
            if request["class"] == "dashboard"
        )
        for name, share in (("p50", 0.5), ("p99", 0.99)):
            values = [sorted(period)[math.ceil(share * len(period)) - 1] for period in periods]
            yield Trend(f"dashboard {name}: ms", values, values[0])

    def compute_resource_trends(self, sample_paths: Iterable[Path]) -> Iterator[Trend]:
        """Yield the means of each series that has samples in every period."""
        series: defaultdict[str, list[tuple[int, float]]] = defaultdict(list)
        for path in sample_paths:
            for sample in _read_lines(path):
                for name, value in sample["values"].items():
                    series[f"{path.stem} {name}"].append((sample["time_micros"], value))
        for name, points in sorted(series.items()):
            if all(periods := self._divide_into_periods(points)):
                values = list(map(fmean, periods))
                baseline = math.inf if f" {QUERY_LOG}:" in name else values[RESOURCE_BASELINE_INDEX]
                yield Trend(name, values, baseline)

    def find_violations(self, trends: list[Trend]) -> Iterator[str]:
        for trend in trends:
            if not trend.is_level():
                yield f"{trend.name} grew from {trend.baseline:.0f} to {trend.values[-1]:.0f}"
        if not any(trend.name.endswith("resident MiB") for trend in trends):
            yield "no node process has samples in every period"
        # The report has null for an infinite latency.
        p99_millis = self._report["worst_window"]["p99_millis"] or math.inf
        if p99_millis >= MAX_WINDOW_P99_MILLIS:
            yield f"a window has a p99 of {p99_millis} ms, expected under {MAX_WINDOW_P99_MILLIS}"
        if not self._report["run"]["is_correct"]:
            yield "the answers are wrong or unchecked"

    def _divide_into_periods(self, points: Iterable[tuple[int, float]]) -> list[list[float]]:
        start, end = self._report["run"]["start_micros"], self._report["run"]["end_micros"]
        periods: list[list[float]] = [[] for _ in range(PERIOD_COUNT)]
        for time_micros, value in points:
            if start <= time_micros < end:
                periods[(time_micros - start) * PERIOD_COUNT // (end - start)].append(value)
        return periods


def _get_latency_millis(request: dict[str, Any]) -> float:
    elapsed_micros: int = request["finished_micros"] - request["scheduled_micros"]
    return math.inf if request["error"] else elapsed_micros / 1000


def _read_lines(path: Path) -> Iterator[dict[str, Any]]:
    with path.open(encoding="utf-8") as lines:
        yield from map(json.loads, lines)
