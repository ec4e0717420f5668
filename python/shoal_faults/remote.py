"""The phases of a run whose nodes something else starts and injects faults into.

Run it on the machine of shoal-store, whose --root must be the directory `store` in --output. The
clients log in as `analyst`, with the password in SHOAL_PASSWORD.
"""

import argparse
import signal
from contextlib import closing
from pathlib import Path

from shoal_faults.answers import check_answers
from shoal_faults.audit import audit_results
from shoal_faults.client import is_ready
from shoal_faults.endpoint import Endpoint, parse_endpoint
from shoal_faults.history import build_histories
from shoal_faults.injector import inject_store_outages
from shoal_faults.lake import REFERENCE_DIRECTORY, LakeWriter
from shoal_faults.load import Load
from shoal_faults.options import add_load_arguments, create_load_options
from shoal_faults.record import RECORD_FILE, Recorder, read_record
from shoal_faults.run import await_recovery, start_load
from shoal_faults.tasks import wait_until

READY_TIMEOUT_SECONDS = 90


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_faults.remote", description=__doc__)
    phases = parser.add_subparsers(required=True)
    load = phases.add_parser("load", help="write the lake, run the queries and record them")
    load.set_defaults(run_phase=run_load)
    load.add_argument("--store", required=True, metavar="HOST:PORT", help="it gets outages")
    add_load_arguments(load)
    audit = phases.add_parser("audit", help="read every result from nodes that are all new")
    audit.set_defaults(run_phase=run_audit)
    verify = phases.add_parser("verify", help="check the rows so far, to shorten the final check")
    verify.set_defaults(run_phase=run_verify)
    for phase in (load, audit, verify):
        phase.add_argument("--output", type=Path, required=True, help="the run's directory")
    for phase in (load, audit):
        metavar = "HOST:POSTGRES_PORT:HTTP_PORT:FLIGHT_PORT"
        phase.add_argument("nodes", type=parse_endpoint, nargs="+", metavar=metavar)
    return parser.parse_args()


def run_load(arguments: argparse.Namespace) -> None:
    directory = arguments.output.resolve()
    if (directory / RECORD_FILE).exists():
        raise SystemExit(f"error: --output {directory} already has a record")
    with closing(Recorder(directory / RECORD_FILE)) as recorder:
        options = create_load_options(arguments)
        writer = LakeWriter(directory, options, recorder)
        load = Load(arguments.nodes, recorder, arguments.seed)
        try:
            # Faults cannot be aimed at drivers here, so more of the nodes must be drivers.
            max_long_count = max(2, len(arguments.nodes) // 2)
            with start_load(writer, load, options, max_long_count) as sources:
                sources.start_task(
                    lambda: inject_store_outages(
                        arguments.store, recorder, sources.stop, arguments.seed
                    )
                )
                sources.stop.wait(arguments.duration)
            await_recovery(directory, load, recorder)
        finally:
            load.tasks.join_tasks()


def run_audit(arguments: argparse.Namespace) -> None:
    nodes: list[Endpoint] = arguments.nodes
    if not wait_until(lambda: all(map(is_ready, nodes)), READY_TIMEOUT_SECONDS):
        names = [node.id for node in nodes if not is_ready(node)]
        raise SystemExit(f"error: {names} are not ready after {READY_TIMEOUT_SECONDS} s")
    with closing(Recorder(arguments.output / RECORD_FILE)) as recorder:
        audit_results(arguments.output, nodes, recorder)


def run_verify(arguments: argparse.Namespace) -> None:
    record = read_record(arguments.output / RECORD_FILE)
    lake_directory = arguments.output / REFERENCE_DIRECTORY
    finished = [history for history in build_histories(record) if history.final_status]
    for mismatch in check_answers(record, finished, lake_directory):
        print(mismatch)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parsed_arguments = parse_arguments()
    parsed_arguments.run_phase(parsed_arguments)
