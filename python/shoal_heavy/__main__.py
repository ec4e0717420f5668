"""`run` prints one line of JSON for each execution of a query, and `report` checks those."""

import argparse
import json
import random
import sys
from dataclasses import asdict
from itertools import product
from pathlib import Path
from string import Template
from urllib.error import HTTPError

import psycopg

from shoal_heavy.queries import MEMORY_QUERIES, SKEW_QUERIES, SORT_QUERY
from shoal_heavy.report import Reference, print_report
from shoal_heavy.timing import Client, Run

SUITES = {"skew": SKEW_QUERIES, "memory": [*MEMORY_QUERIES, SORT_QUERY]}


def run_suite(arguments: argparse.Namespace) -> bool:
    """Alternate between the namespaces, with a new predicate in each round."""
    client, generator = Client(arguments.dsn, arguments.url), random.Random(arguments.seed)
    queries = SUITES[arguments.suite]
    if arguments.queries:
        queries = [query for query in queries if query.name in arguments.queries]
    for round_index in range(-arguments.warm_up_runs, arguments.runs):
        min_charge = f"{generator.uniform(25, 35):.2f}"
        # A query is slowed by what its predecessor left in the queues, so the order changes.
        namespaces = arguments.namespaces[:: -1 if round_index % 2 else 1]
        for query, namespace in product(queries, namespaces):
            sql, reference_sql = (
                Template(text).substitute(namespace=namespace, min_charge=min_charge)
                for text in (query.sql, query.reference_sql or query.sql)
            )
            run = Run(query.name, namespace, reference_sql)
            try:
                (client.time_sort if query is SORT_QUERY else client.time_query)(sql, run)
            except HTTPError as error:
                run.error = f"{error}: {error.read().decode()}"
            except (psycopg.Error, OSError) as error:
                run.error = str(error)
            if round_index >= 0:
                print(json.dumps(asdict(run)), flush=True)
    return True


def report_records(arguments: argparse.Namespace) -> bool:
    records = {
        path: [Run(**json.loads(line)) for line in path.read_text().splitlines()]
        for path in arguments.records
    }
    namespaces = {run.namespace for runs in records.values() for run in runs}
    reference, is_correct = Reference(arguments.lake, namespaces), True
    for path, runs in records.items():
        print(f"\n{path}\n")
        is_correct &= print_report(runs, reference)
    return is_correct


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m shoal_heavy", description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="time a suite on a running cluster")
    run.set_defaults(execute=run_suite)
    run.add_argument("suite", choices=SUITES)
    run.add_argument("--dsn", required=True, help="a node's PostgreSQL port")
    run.add_argument("--url", required=True, help="a node's HTTP port")
    run.add_argument("--namespaces", nargs="+", default=["freight"], help="the tables' namespaces")
    run.add_argument("--runs", type=int, default=1, help="runs of each query in each namespace")
    run.add_argument("--warm-up-runs", type=int, default=0, help="unrecorded runs before those")
    run.add_argument("--seed", type=int, default=1, help="the seed of the predicates")
    run.add_argument("--queries", nargs="+", help="names of the queries to run [default: all]")
    report = commands.add_parser("report", help="check and summarise the outputs of `run`")
    report.set_defaults(execute=report_records)
    report.add_argument("records", type=Path, nargs="+")
    report.add_argument("--lake", type=Path, required=True, help="the directory that nodes read")
    arguments = parser.parse_args()
    return 0 if arguments.execute(arguments) else 1


if __name__ == "__main__":
    sys.exit(main())
