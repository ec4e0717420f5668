"""Checks the TPC-DS queries on a local cluster. The exit status is 1 if any query fails."""

import argparse
import os
import sys
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from shoal_check.cluster import run_cluster
from shoal_tpcds.suite import Suite


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m shoal_tpcds", description=__doc__)
    default_scale_factor = os.environ.get("SHOAL_TPCDS_SCALE_FACTOR", "1")
    parser.add_argument("--scale-factor", type=float, default=default_scale_factor)
    parser.add_argument("--nodes", type=int, default=8, help="the cluster size")
    parser.add_argument("queries", type=int, nargs="*", help="query numbers (default: all)")
    arguments = parser.parse_args()

    failed_numbers = []
    with (
        TemporaryDirectory(prefix="shoal-tpcds-") as directory,
        closing(Suite(arguments.scale_factor, Path(directory), Path(directory))) as suite,
        run_cluster(suite.warehouse_url, node_count=arguments.nodes) as cluster,
    ):
        numbers = arguments.queries or sorted(suite.queries)
        for number in numbers:
            failure = suite.check_query(cluster.get_dsn(number % arguments.nodes), number)
            print(f"query {number}: {failure or 'agreed'}", flush=True)
            if failure:
                failed_numbers.append(number)
    print(
        f"{len(numbers) - len(failed_numbers)} of {len(numbers)} agreed; failed: {failed_numbers}"
    )
    return 1 if failed_numbers else 0


if __name__ == "__main__":
    sys.exit(main())
