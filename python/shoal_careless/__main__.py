"""Runs careless queries, one at a time and then many at once, beside other users' queries.

Prints one JSON line for each trial and a summary. The exit status is 1 if there is a violation.
"""

import argparse
import json
import math
import multiprocessing
import os
import resource
import shutil
import statistics
import sys
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from shoal_careless.environment import LAKE_PATH
from shoal_careless.large_statements import create_statements, format_namespace
from shoal_careless.large_tables import write_tables
from shoal_careless.queries import QUERIES, Query
from shoal_careless.reference import list_wrong_answers
from shoal_careless.series import PROFILE_FILE, Series, run_series
from shoal_careless.tables import write_freight_tables, write_lake
from shoal_check.evidence import save_evidence

MAX_SLOWDOWN = 1.5
MAX_PRINTED_VIOLATIONS = 30
#: It exists once the lake is complete, and has the value of `--scale`.
LAKE_MARKER_FILE = "lake-complete"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_careless", description=__doc__)
    add = parser.add_argument
    add("--root", type=Path, required=True, help="for 4 GB of tables, which later runs reuse")
    add("--nodes", type=int, default=3)
    add("--threads", type=int, default=2)
    add("--memory-mib", type=int, default=2048, help="a node is killed above this")
    add("--result-limit", default="512MiB", help="as for `shoal node`")
    add("--seconds", type=float, default=15, help="a careless query is ended after this")
    add("--single-seconds", type=float, help="the same if it runs alone [default: --seconds]")
    add("--baseline-seconds", type=float, default=60, help="the time without careless queries")
    add("--at-once", type=int, nargs="+", default=[1, 20], help="the sizes of the trials")
    names = [query.name for query in QUERIES + create_statements(1)]
    add("--queries", nargs="+", choices=names, metavar="NAME")
    add(
        "--scale", type=int, help="run the large statements instead, at this multiple of their size"
    )
    add("--clusters", type=int, default=1, help="divide the trials among this many clusters")
    add("--pin", action="store_true", help="give each node --threads cores of its own")
    arguments = parser.parse_args()
    core_count = arguments.clusters * arguments.nodes * arguments.threads
    if arguments.pin and core_count >= len(os.sched_getaffinity(0)):
        parser.error(f"--pin needs {core_count} cores for the nodes, and more for their clients")
    arguments.root = arguments.root.resolve()
    return arguments


def prepare_root(root: Path, scale: int | None) -> None:
    marker, label = root / LAKE_MARKER_FILE, str(scale or "")
    if not marker.exists():
        directory = root / LAKE_PATH / (format_namespace(scale) if scale else "shapes")
        shutil.rmtree(directory, ignore_errors=True)
        if scale:
            write_freight_tables(root, "--shipments=300000", "--days=12")
            write_tables(directory, scale)
        else:
            write_lake(root)
        marker.write_text(label)
    elif marker.read_text() != label:
        sys.exit(f"--root {root} has the tables of another --scale")
    (root / PROFILE_FILE).unlink(missing_ok=True)


def create_groups(queries: list[Query], size: int) -> list[list[Query]]:
    """Return groups of `size` queries that together have all of `queries`."""
    starts = range(0, len(queries), size)
    return [(2 * queries)[start : start + min(size, len(queries))] for start in starts]


def assign_cores(arguments: argparse.Namespace) -> list[list[int]]:
    """Return the cores of each cluster, and leave the others to this process and its children."""
    cores = sorted(os.sched_getaffinity(0))
    count = arguments.nodes * arguments.threads if arguments.pin else 0
    os.sched_setaffinity(0, cores[arguments.clusters * count :])
    return [cores[index * count :][:count] for index in range(arguments.clusters)]


def run_clusters(arguments: argparse.Namespace) -> list[Series]:
    queries = create_statements(arguments.scale) if arguments.scale else QUERIES
    queries = [it for it in queries if not arguments.queries or it.name in arguments.queries]
    groups = [group for size in arguments.at_once for group in create_groups(queries, size)]
    parts = [groups[index :: arguments.clusters] for index in range(arguments.clusters)]
    all_cores = os.sched_getaffinity(0)
    with ProcessPoolExecutor(arguments.clusters, multiprocessing.get_context("spawn")) as pool:
        all_series = list(pool.map(partial(run_series, arguments), parts, assign_cores(arguments)))
    os.sched_setaffinity(0, all_cores)
    return all_series


def compute_p99(seconds: Sequence[float]) -> float:
    return sorted(seconds)[math.ceil(0.99 * len(seconds)) - 1]


def main() -> int:
    arguments = parse_arguments()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    prepare_root(arguments.root, arguments.scale)
    all_series = run_clusters(arguments)

    latencies: defaultdict[str, list[float]] = defaultdict(list)
    violations, outcomes = [], []
    for series in all_series:
        latencies["baseline"] += series.baseline_seconds
        violations += series.violations
        for trial in series.trials:
            latencies[f"beside {len(trial.outcomes)}"] += trial.bystanders.seconds["dashboard"]
            outcomes += trial.outcomes
    violations[:0] = list_wrong_answers(outcomes, arguments.root / LAKE_PATH) + [
        f"dashboard p99 {name} is {slowdown:.2f} times the baseline"
        for name, it in latencies.items()
        if (slowdown := compute_p99(it) / compute_p99(latencies["baseline"])) > MAX_SLOWDOWN
    ]
    summary = {
        "dashboard_seconds": {
            name: {
                "count": len(it),
                "p50": round(statistics.median(it), 3),
                "p99": round(compute_p99(it), 3),
            }
            for name, it in latencies.items()
        },
        "violation_count": len(violations),
        "violations": violations[:MAX_PRINTED_VIOLATIONS],
    }
    save_evidence([{"violation": it} for it in violations])
    print(json.dumps(summary))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
