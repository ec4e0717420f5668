"""The command line. Prints violations, then the run's figures, as JSON lines."""

import argparse
import signal
import sys
from collections import Counter

from shoal_faults.check import check_nodes, report_violations
from shoal_faults.options import add_run_arguments, create_output_directory
from shoal_faults.record import RECORD_FILE, read_record
from shoal_faults.writes.check import find_violations
from shoal_faults.writes.record import load_rounds
from shoal_faults.writes.run import record_run


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m shoal_faults.writes",
        description="Write to Shoal under faults, and check the tables against the outcomes.",
        epilog="The exit status is 0 only if the record violates no promise.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--duration", type=float, default=0, help="seconds in which further cycles of faults start")
    add("--seed", type=int, default=1, help="the seed of the writes and the order of the faults")
    add_run_arguments(parser)
    arguments = parser.parse_args()
    directory = create_output_directory(parser, arguments)
    # SIGTERM then unwinds the stack as SIGINT does, which stops the child processes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if not arguments.check_only:
            record_run(arguments.binaries, directory, arguments.seed, arguments.duration)
        rounds, record = load_rounds(directory), read_record(directory / RECORD_FILE)
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    outcomes = [outcome for it in rounds for outcome in it.outcomes]
    figures = {
        "faults": Counter(it.fault for it in rounds if it.has_taken_effect()),
        "outcomes": Counter(it.error_code or "succeeded" for it in outcomes),
        "table_count": len({it.write.table for it in outcomes}),
    }
    return report_violations(directory, [*find_violations(rounds), *check_nodes(record)], figures)


if __name__ == "__main__":
    sys.exit(main())
