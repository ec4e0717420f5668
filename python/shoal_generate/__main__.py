"""Checks generated queries on local clusters. The exit status is 1 if any query fails."""

import argparse
import multiprocessing
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from shoal_check.cluster import run_cluster
from shoal_generate.runner import report_queries, write_warehouse

QUERIES_PER_JOB = 100


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_generate", description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="selects the tables and the queries")
    parser.add_argument("--count", type=int, default=1000, help="the number of queries")
    parser.add_argument("--first", type=int, default=0, help="the index of the first query")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4], help="the cluster sizes")
    parser.add_argument("--jobs", type=int, default=4, help="the number of client processes")
    parser.add_argument("--minimise", action="store_true", help="shorten each failing query")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    indexes = range(arguments.first, arguments.first + arguments.count)
    jobs = [indexes[start:][:QUERIES_PER_JOB] for start in range(0, len(indexes), QUERIES_PER_JOB)]
    with ExitStack() as stack:
        warehouse = Path(stack.enter_context(TemporaryDirectory(prefix="shoal-generate-")))
        write_warehouse(warehouse, arguments.seed)
        dsns = [
            stack.enter_context(run_cluster(warehouse.as_uri(), node_count=node_count)).get_dsn()
            for node_count in arguments.nodes
        ]
        # PyArrow has started threads, which a forked process would lack.
        context = multiprocessing.get_context("spawn")
        pool = stack.enter_context(ProcessPoolExecutor(arguments.jobs, context))
        run_job = partial(report_queries, dsns, arguments.seed, should_minimise=arguments.minimise)
        counts = sum(pool.map(run_job, jobs), Counter[str]())
    for kind, count in counts.most_common():
        print(f"-- {kind}: {count}")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
