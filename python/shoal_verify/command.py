"""Checks suites of queries on local clusters. The exit status is 1 if any query fails."""

import argparse
import multiprocessing
import os
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from shoal_check.evidence import save_evidence
from shoal_verify import generated, logic, tpc
from shoal_verify.cases import Case
from shoal_verify.modes import MODES, Target, start_target
from shoal_verify.postgres import run_postgres

SUITES = ("logic", "generated", "tpch", "tpcds")
# The number of generated queries whose expected results are in memory at a time.
CHUNK_SIZE = 256


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_verify", description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=SUITES[:2])
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--jobs", type=int, default=3, help="modes that run at a time")
    parser.add_argument("--seed", type=int, default=0, help="selects generated tables and queries")
    parser.add_argument("--first", type=int, default=0, help="index of the first generated query")
    parser.add_argument("--count", type=int, default=1000, help="number of generated queries")
    parser.add_argument(
        "--divide", action="store_true", help="run each generated query in only one of the modes"
    )
    parser.add_argument("--minimise", action="store_true", help="shorten each failing query")
    parser.add_argument("--scale-factor", type=float, default=1, help="size of tpch and tpcds")
    parser.add_argument(
        "--cache-directory", type=Path, help="keeps the extensions of tpch and tpcds between runs"
    )
    return parser.parse_args()


def prepare_suites(arguments: argparse.Namespace, warehouse: Path) -> dict[str, list[Case]]:
    """Write the suites' tables, and return the cases of all suites but the generated one."""
    suites = {}
    for suite in arguments.suites:
        if suite == "generated":
            generated.write_warehouse(warehouse, arguments.seed)
        elif suite == "logic":
            logic.write_warehouse(warehouse)
            suites[suite] = logic.list_cases(logic.list_files())
        else:
            cache_directory = arguments.cache_directory or warehouse
            cache_directory.mkdir(parents=True, exist_ok=True)
            suites[suite] = tpc.prepare_cases(
                suite, arguments.scale_factor, warehouse, cache_directory
            )
    return suites


def report_failure(description: str, script: str) -> None:
    save_evidence([{"failure": description, "sql": script}])
    print(f"-- {description}\n{script}", flush=True)


def run_cases(label: str, target: Target, cases: Sequence[Case]) -> Counter[str]:
    outcomes = list(zip(cases, target.check_cases(cases), strict=True))
    for case, failure in outcomes:
        if failure:
            report_failure(f"{label}, {case.name}: {failure}", f"{case.sql};")
    return Counter("failed" if failure else "agreed" for _, failure in outcomes)


def run_generated(
    label: str, target: Target, arguments: argparse.Namespace, indexes: range
) -> Counter[str]:
    counts = Counter[str]()
    with run_postgres() as dsn, closing(generated.Generator(arguments.seed, dsn)) as generator:
        for start in range(0, len(indexes), CHUNK_SIZE):
            chunk = indexes[start : start + CHUNK_SIZE]
            cases = generator.list_cases(chunk)
            counts["skipped"] += len(chunk) - len(cases)
            for case, failure in zip(cases, target.check_cases(cases), strict=True):
                counts["failed" if failure else "agreed"] += 1
                if failure:
                    query = generator.generate_query(int(case.name))
                    if arguments.minimise:
                        query, failure = generator.minimise_query(target, query, failure)
                    script = f"SET TimeZone = '{query.time_zone}'; {query.sql};"
                    report_failure(f"{label}, query {case.name}: {failure}", script)
    return counts


def run_mode(
    arguments: argparse.Namespace,
    catalog_urls: dict[str, str],
    suites: dict[str, list[Case]],
    mode: str,
) -> int:
    """Print the failures and a summary of each suite, and return the number of failures."""
    indexes = range(arguments.first, arguments.first + arguments.count)
    if arguments.divide:
        indexes = indexes[arguments.modes.index(mode) :: len(arguments.modes)]
    failure_count = 0
    for suite, catalog_url in catalog_urls.items():
        with start_target(MODES[mode], catalog_url) as target:
            started_at = time.monotonic()
            if suite == "generated":
                counts = run_generated(mode, target, arguments, indexes)
            else:
                counts = run_cases(mode, target, suites[suite])
            summary = ", ".join(f"{count} {kind}" for kind, count in (+counts).most_common())
            seconds = time.monotonic() - started_at
            print(f"== {suite}, {mode}: {summary} in {seconds:.0f} s", flush=True)
            failure_count += counts["failed"]
    return failure_count


def main() -> int:
    arguments = parse_arguments()
    os.environ.setdefault("SHOAL_LOG", "error")
    with TemporaryDirectory(prefix="shoal-verify-") as directory:
        suites = prepare_suites(arguments, Path(directory))
        catalog_urls = dict.fromkeys(arguments.suites, Path(directory).as_uri())
        if "generated" in catalog_urls:
            catalog_urls["generated"] = generated.write_catalog(Path(directory), arguments.seed)
        # PyArrow has started threads, which a forked process would lack.
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(arguments.jobs, context) as pool:
            run = partial(run_mode, arguments, catalog_urls, suites)
            failure_count = sum(pool.map(run, arguments.modes))
    print(f"== {failure_count} failures")
    return 1 if failure_count else 0
