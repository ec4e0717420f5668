"""Runs careless queries, one at a time and then many at once, beside other users' queries.

Prints one JSON line for each trial and a summary. The exit status is 1 if there is a violation.
"""

import argparse
import json
import statistics
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from shoal_careless.bystanders import run_bystanders
from shoal_careless.environment import LAKE_PATH, run_watched_cluster
from shoal_careless.queries import QUERIES, Query
from shoal_careless.trial import Trial, list_violations, open_reference, run_trial
from shoal_careless.watchdog import measure_used_cores
from shoal_check.cluster import Cluster

ORDINARY_TIMEOUT_SECONDS = 300
MAX_SLOWDOWN = 1.5
MAX_ANALYST_SECONDS = 1.0
# One second after its last query has ended, a cluster uses no more than this.
MAX_IDLE_CORES = 0.2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_careless", description=__doc__)
    add = parser.add_argument
    add("--root", type=Path, required=True, help=f"has the freight lake in {LAKE_PATH}")
    add("--nodes", type=int, default=3)
    add("--threads", type=int, default=2)
    add("--memory-mib", type=int, default=2048, help="a node is killed above this")
    add("--result-limit", default="512MiB", help="as for `shoal node`")
    add("--seconds", type=float, default=15, help="a careless query is cancelled after this")
    add("--at-once", type=int, nargs="+", default=[1, 20], help="the sizes of the trials")
    add("--queries", nargs="+", choices=[query.name for query in QUERIES], metavar="NAME")
    return parser.parse_args()


def compute_p99(seconds: Sequence[float]) -> float:
    return statistics.quantiles(seconds, n=100, method="inclusive")[-1]


def measure_dashboards_alone(cluster: Cluster, seconds: float) -> list[float]:
    with run_bystanders(cluster) as observations:
        time.sleep(seconds)
    return observations.seconds["dashboard"]


def report_trial(trial: Trial, idle_cores: float, violations: list[str]) -> int:
    """Print `trial` with `violations` and those of timing, and return their number."""
    slowest = {user: round(max(it), 3) for user, it in trial.bystanders.seconds.items()}
    if max(slowest["small"], slowest["listing"]) > MAX_ANALYST_SECONDS:
        violations = [*violations, "another analyst waited"]
    if idle_cores > MAX_IDLE_CORES:
        violations = [*violations, "the CPU is still in use"]
    outcomes = {
        it.query.name: f"{it.sqlstate} after {it.seconds:.1f} s {it.message[:160]}".strip()
        for it in trial.outcomes
    }
    line = {
        "outcomes": outcomes,
        "peak_mib": [it and it >> 20 for it in trial.peak_bytes],
        "slowest_seconds": slowest,
        "idle_cores": round(idle_cores, 2),
        "violations": violations[:5],
    }
    print(json.dumps(line), flush=True)
    return len(violations)


def run_trials(cluster: Cluster, groups: list[list[Query]], arguments: argparse.Namespace) -> bool:
    """Return whether there is no violation."""
    pids, reference = (
        [node["pid"] for node in cluster.nodes],
        open_reference(arguments.root / LAKE_PATH),
    )
    measure_dashboards_alone(cluster, 5)
    alone, beside, violation_count = measure_dashboards_alone(cluster, 5), [], 0
    for group in groups:
        is_ordinary = len(group) == 1 and group[0].is_ordinary
        trial = run_trial(
            cluster, group, ORDINARY_TIMEOUT_SECONDS if is_ordinary else arguments.seconds
        )
        is_alive = all(trial.peak_bytes)
        time.sleep(1)
        idle_cores = measure_used_cores(pids) if is_alive else 0
        violation_count += report_trial(trial, idle_cores, list_violations(trial, reference))
        if not is_alive:
            return False
        beside += trial.bystanders.seconds["dashboard"]
        alone += measure_dashboards_alone(cluster, 1)
    p99 = {"alone": compute_p99(alone), "beside": compute_p99(beside)}
    violation_count += p99["beside"] > MAX_SLOWDOWN * p99["alone"]
    print(json.dumps({"dashboard_p99_seconds": p99, "violation_count": violation_count}))
    return violation_count == 0


def main() -> int:
    arguments = parse_arguments()
    queries = [it for it in QUERIES if not arguments.queries or it.name in arguments.queries]
    groups = [
        (2 * queries)[start : start + min(size, len(queries))]
        for size in arguments.at_once
        for start in range(0, len(queries), size)
    ]
    with run_watched_cluster(
        arguments.root,
        node_count=arguments.nodes,
        thread_count=arguments.threads,
        memory_mib=arguments.memory_mib,
        node_arguments=["--result-limit", arguments.result_limit],
    ) as cluster:
        return 0 if run_trials(cluster, groups, arguments) else 1


if __name__ == "__main__":
    sys.exit(main())
