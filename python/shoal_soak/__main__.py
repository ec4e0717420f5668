"""Sample resources during a long `shoal-bench run`, then check that they and the latency level."""

import argparse
import json
import sys
import time
from pathlib import Path

from shoal_soak.sampler import measure_directories, measure_nodes
from shoal_soak.trends import Run

SAMPLE_INTERVAL_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_soak", description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="print a JSON line every 10 s, until terminated")
    sample.set_defaults(run_command=print_samples)
    sample.add_argument("directories", type=Path, nargs="*", help="caches and the ledger")
    check = commands.add_parser("check", help="print each trend; exit with 1 on a violation")
    check.set_defaults(run_command=check_run)
    check.add_argument("--run", type=Path, required=True, help="the --output of shoal-bench run")
    check.add_argument("samples", type=Path, nargs="+", help="the output of each machine's sample")
    return parser.parse_args()


def print_samples(arguments: argparse.Namespace) -> int:
    while True:
        values = measure_nodes() | measure_directories(arguments.directories)
        print(json.dumps({"time_micros": time.time_ns() // 1000, "values": values}), flush=True)
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def check_run(arguments: argparse.Namespace) -> int:
    run = Run(arguments.run)
    trends = [*run.compute_latency_trends(), *run.compute_resource_trends(arguments.samples)]
    for trend in trends:
        print(*(f"{value:8.0f}" for value in trend.values), trend.name)
    violations = list(run.find_violations(trends))
    for violation in violations:
        print(f"violation: {violation}")
    return 1 if violations else 0


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
