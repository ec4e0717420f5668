"""The command line. Prints violations, then the run's figures, as JSON lines."""

import argparse
import signal
import sys
from pathlib import Path

from shoal_faults.check import find_violations, report_violations
from shoal_faults.fault_log import merge_fault_logs
from shoal_faults.figures import compute_figures
from shoal_faults.lake import REFERENCE_DIRECTORY
from shoal_faults.options import (
    add_load_arguments,
    add_run_arguments,
    create_load_options,
    create_output_directory,
)
from shoal_faults.record import RECORD_FILE, read_record
from shoal_faults.run import record_run

MIN_NODE_COUNT = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m shoal_faults",
        description="Run Shoal under load and faults, and check what its clients saw.",
        epilog="The exit status is 0 only if the record violates no promise.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--nodes", type=int, default=6, help="single-threaded nodes")
    add("--zones", type=int, default=0, help="zones, which adds their partitions; 0 for none")
    add_load_arguments(parser)
    add(
        "--delta", action="store_true", help="the large table is a Delta table, in a second catalog"
    )
    add("--drains", type=int, default=2, help="SIGTERMs under pooled clients, after the faults")
    add_run_arguments(parser)
    add("--fault-log", type=Path, nargs="+", default=[], help="the events on other machines")
    add("--min-takeovers", type=int, default=0, help="drivers that must be replaced in mid-query")
    arguments = parser.parse_args()
    if arguments.nodes < MIN_NODE_COUNT:
        parser.error(f"--nodes is {arguments.nodes}, expected at least {MIN_NODE_COUNT}")
    if arguments.zones not in (0, *range(2, arguments.nodes + 1)):
        parser.error(f"--zones is {arguments.zones}, expected 0, or 2 to --nodes")
    if min(arguments.duration, arguments.rows, arguments.rate) <= 0 or arguments.seed < 0:
        parser.error("--duration, --rows and --rate must be positive, and --seed not negative")
    arguments.output = create_output_directory(parser, arguments)
    return arguments


def main() -> int:
    arguments = parse_arguments()
    # SIGTERM then unwinds the stack as SIGINT does, which stops the child processes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = arguments.output
    try:
        if not arguments.check_only:
            options = create_load_options(arguments)
            record_run(
                arguments.binaries,
                directory,
                arguments.nodes,
                arguments.zones,
                arguments.drains,
                options,
                is_delta=arguments.delta,
            )
        record = read_record(directory / RECORD_FILE)
        merge_fault_logs(record, arguments.fault_log)
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    violations = find_violations(record, directory / REFERENCE_DIRECTORY, arguments.min_takeovers)
    return report_violations(directory, violations, compute_figures(record))


if __name__ == "__main__":
    sys.exit(main())
