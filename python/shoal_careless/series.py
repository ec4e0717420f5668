"""Runs a series of trials on one cluster."""

import argparse
import json
import time
from collections.abc import Sequence
from dataclasses import dataclass

from shoal_careless.bystanders import run_bystanders
from shoal_careless.environment import WatchedCluster, pin_process, run_watched_cluster
from shoal_careless.queries import Query
from shoal_careless.trial import Trial, list_timing_violations, list_violations, run_trial

ORDINARY_TIMEOUT_SECONDS = 300
WARM_UP_SECONDS = 4
PROFILE_FILE = "slow-queries.txt"


@dataclass(frozen=True)
class Series:
    trials: list[Trial]
    #: The dashboards' latencies without careless queries, before and after the trials.
    baseline_seconds: list[float]
    violations: list[str]


def run_series(
    arguments: argparse.Namespace, groups: list[list[Query]], cores: Sequence[int]
) -> Series:
    """Run and print one trial for each of `groups`. The nodes divide `cores`, if there are any."""
    with run_watched_cluster(
        arguments.root,
        node_count=arguments.nodes,
        thread_count=arguments.threads,
        memory_mib=arguments.memory_mib,
        node_arguments=["--result-limit", arguments.result_limit, "--allow-writes"],
    ) as cluster:
        for index, pid in enumerate(cluster.list_pids() if cores else []):
            pin_process(pid, cores[index * arguments.threads :][: arguments.threads])
        series = Series([], _measure_baseline(cluster, arguments.baseline_seconds / 2), [])
        for group in groups:
            trial = run_trial(cluster, group, _choose_timeout(arguments, group))
            series.trials.append(trial)
            series.violations.extend(_report_trial(trial))
            with (arguments.root / PROFILE_FILE).open("a", encoding="utf-8") as file:
                profiles = trial.bystanders.profiles
                file.writelines(f"Beside {_name_trial(trial)}: {it}\n" for it in profiles)
            if not all(trial.peak_bytes):
                return series
        series.baseline_seconds.extend(_measure_baseline(cluster, arguments.baseline_seconds / 2))
        series.violations.extend(
            f"{_name_trial(trial)}: the ledger keeps result files of the failed query {query_id}"
            for trial in series.trials
            for query_id in trial.failed_query_ids
            if any(cluster.ledger_directory.glob(f"files/*/{query_id}.*"))
        )
        return series


def _choose_timeout(arguments: argparse.Namespace, group: list[Query]) -> float:
    if len(group) > 1:
        return float(arguments.seconds)
    if group[0].is_ordinary:
        return ORDINARY_TIMEOUT_SECONDS
    return float(arguments.single_seconds or arguments.seconds)


def _measure_baseline(cluster: WatchedCluster, seconds: float) -> list[float]:
    with run_bystanders(cluster):
        time.sleep(WARM_UP_SECONDS)
    with run_bystanders(cluster) as observations:
        time.sleep(seconds)
    return observations.seconds["dashboard"]


def _name_trial(trial: Trial) -> str:
    first, *others = trial.outcomes
    return f"{first.query.name} and {len(others)} more" if others else first.query.name


def _report_trial(trial: Trial) -> list[str]:
    """Print `trial`, and return its violations."""
    violations = list_timing_violations(trial) + list_violations(trial)
    line = {
        "outcomes": {
            it.query.name: f"{it.sqlstate} after {it.seconds:.1f} s {it.message[:160]}".strip()
            for it in trial.outcomes
        },
        "peak_mib": [it and it >> 20 for it in trial.peak_bytes],
        "slowest_seconds": {
            user: round(max(seconds), 3) for user, seconds in trial.bystanders.seconds.items()
        },
        "idle_cores": round(trial.idle_cores, 2),
        "violations": violations[:5],
    }
    print(json.dumps(line), flush=True)
    return [f"{_name_trial(trial)}: {violation}" for violation in violations]
