"""Prints a Markdown table of the median milliseconds of each case through each protocol.

Each cell has a new node, whose ledger is in TMPDIR. The last column is the highest resident memory
of the row's nodes (Linux only). Each query has a new connection, and its row count is checked.
"""

import argparse
import re
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from statistics import median

from shoal_check.cluster import run_cluster
from shoal_protocols.cases import Case, create_warehouse, list_cases
from shoal_protocols.clients import CLIENTS

MIN_RUN_COUNT = 3
MIN_TOTAL_SECONDS = 1


def measure_seconds(case: Case, run_query: Callable[[str], int]) -> float:
    """The first run is not counted."""
    times: list[float] = []
    while len(times) <= MIN_RUN_COUNT or sum(times) < MIN_TOTAL_SECONDS:
        started_at = time.perf_counter()
        row_count = run_query(case.sql)
        times.append(time.perf_counter() - started_at)
        if row_count != case.expected_row_count:
            raise RuntimeError(f"{case.name}: {row_count} rows, not {case.expected_row_count}")
    return median(times[1:])


def measure_case(case: Case, warehouse: Path, options: argparse.Namespace) -> list[str]:
    cells, peak_kib = [case.name], 0
    resources = {"thread_count": options.threads, "memory_limit": options.memory_limit}
    for read_result in CLIENTS.values():
        with run_cluster(warehouse.as_uri(), node_count=1, **resources) as cluster:
            [node] = cluster.nodes
            millis = 1000 * measure_seconds(case, partial(read_result, node))
            status = Path(f"/proc/{node['pid']}/status").read_text()
        cells.append(f"{millis:,.{int(millis < 10)}f}")
        peak_kib = max(peak_kib, int(re.findall(r"VmHWM:\s*(\d+)", status)[0]))
    return [*cells, f"{peak_kib // 1024:,}"]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m shoal_protocols", description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the generated tables between runs")
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000_000, 10_000_000])
    parser.add_argument("--cases", default="", help="a regular expression for the cases' names")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--memory-limit", default="2GiB")
    options = parser.parse_args()

    warehouses = [options.directory.resolve() / str(row_count) for row_count in options.rows]
    for warehouse, row_count in zip(warehouses, options.rows, strict=True):
        create_warehouse(warehouse, row_count)
    header = ["Query", *CLIENTS, "Peak MiB"]
    print(f"| {' | '.join(header)} |\n|---|{'---:|' * (len(header) - 1)}")
    for sizes in zip(*map(list_cases, options.rows), strict=True):
        # A case that does not depend on the size runs once.
        for case, warehouse in dict(zip(sizes, warehouses, strict=True)).items():
            if re.search(options.cases, case.name):
                print(f"| {' | '.join(measure_case(case, warehouse, options))} |", flush=True)


if __name__ == "__main__":
    main()
