"""Runs suites of queries on Trino and on Shoal. The exit status is 1 if any answer differs.

Trino needs an Iceberg catalog `lake` that can register tables and read the local `--directory`.
"""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from shoal_check.cluster import run_cluster
from shoal_trino import recorded, tables, tpc
from shoal_trino.answers import Answer, Case, compare_answers, fetch_answer
from shoal_trino.generated import generate_case

SUITES = ("recorded", "generated", "tpch", "tpcds")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_trino", description=__doc__)
    parser.add_argument("--trino-url", required=True)
    parser.add_argument(
        "--directory", type=Path, required=True, help="keeps the tables and Trino's answers"
    )
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=SUITES)
    parser.add_argument("--seed", type=int, default=0, help="selects the generated queries")
    parser.add_argument("--count", type=int, default=1000, help="number of generated queries")
    parser.add_argument("--nodes", type=int, default=2, help="Shoal's nodes; 0 only asks Trino")
    parser.add_argument("--jobs", type=int, default=4, help="queries that run at a time")
    return parser.parse_args()


def prepare_cases(arguments: argparse.Namespace, suite: str) -> list[Case]:
    """Write and register the tables of `suite` unless they exist, and return its cases."""
    directory, schema = arguments.directory, suite if suite.startswith("tpc") else "freight"
    if not (directory / schema).exists():
        if schema == "freight":
            tables.write_warehouse(directory)
        else:
            tpc.write_tables(schema, directory)
    # These fail without an effect if their objects exist.
    fetch_answer(arguments.trino_url, Case(f"CREATE SCHEMA {schema}"))
    for path in (directory / schema).iterdir():
        table = (schema, path.name, path.as_uri(), "v1.metadata.json")
        fetch_answer(arguments.trino_url, Case(f"CALL system.register_table{table}"))
    if suite == "recorded":
        return [case for path in recorded.list_files() for case in recorded.list_cases(path)]
    if suite == "generated":
        return [generate_case(arguments.seed, index) for index in range(arguments.count)]
    return tpc.list_cases(suite, directory)


def fetch_expected_answers(
    arguments: argparse.Namespace, suite: str, cases: list[Case]
) -> list[Answer]:
    """Return Trino's answers. It gets only the queries that no earlier run has recorded."""
    path = arguments.directory / f".{suite}-answers.jsonl"
    answers = recorded.read_answers(path)
    missing = list(dict.fromkeys(case for case in cases if case.get_key() not in answers))
    with ThreadPoolExecutor(arguments.jobs) as pool, path.open("a", buffering=1) as output:
        for case, answer in zip(
            missing, pool.map(partial(fetch_answer, arguments.trino_url), missing), strict=True
        ):
            answers[case.get_key()] = answer
            output.write(recorded.format_answer(case, answer))
    expected = [answers[case.get_key()] for case in cases]
    if suite == "recorded":
        recorded.ANSWERS_PATH.write_text("".join(map(recorded.format_answer, cases, expected)))
    return expected


def check_suite(arguments: argparse.Namespace, suite: str) -> Counter[str]:
    """Print each query that does not agree, and return the number of each outcome."""
    cases, counts = prepare_cases(arguments, suite), Counter[str]()
    expected_answers = fetch_expected_answers(arguments, suite, cases)
    if arguments.nodes == 0:
        return counts
    with (
        run_cluster(
            arguments.directory.as_uri(), node_count=arguments.nodes, memory_limit="2GiB"
        ) as cluster,
        ThreadPoolExecutor(arguments.jobs) as pool,
    ):
        answers = pool.map(partial(fetch_answer, cluster.get_http_url()), cases)
        for case, expected, actual in zip(cases, expected_answers, answers, strict=True):
            outcome, details = compare_answers(case, expected, actual)
            counts[outcome] += 1
            if details:
                print(
                    f"{outcome}: {details} -- {case.time_zone}: {' '.join(case.sql.split())}",
                    flush=True,
                )
    return counts


def main() -> int:
    arguments, difference_count = parse_arguments(), 0
    os.environ.setdefault("SHOAL_LOG", "error")
    arguments.directory = arguments.directory.resolve()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for suite in arguments.suites:
        counts = check_suite(arguments, suite)
        print(f"== {suite}: {dict(counts.most_common())}", flush=True)
        difference_count += counts["differs"]
    return 1 if difference_count else 0


if __name__ == "__main__":
    sys.exit(main())
