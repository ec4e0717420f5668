"""Prints Markdown tables of each case's milliseconds through each protocol, and of their growth.

In each round, each cell has a new node whose ledger is in TMPDIR, and is the median of its warm
runs. The last column is the highest resident memory of the row's nodes (Linux only). Each query has
a new connection, and its row count is checked.
"""

import argparse
import re
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from shoal_check.cluster import run_cluster
from shoal_protocols.cases import Case, create_warehouse, list_cases
from shoal_protocols.clients import CLIENTS

WARM_UP_RUN_COUNT = 2
MIN_RUN_COUNT = 5
MIN_TOTAL_SECONDS = 2


@dataclass(frozen=True)
class Sample:
    millis: float
    peak_mib: float


# The sample of each round, for each client.
Row = list[list[Sample]]


def measure_cell(case: Case, client: str, warehouse: Path, options: argparse.Namespace) -> Sample:
    resources = {"thread_count": options.threads, "memory_limit": options.memory_limit}
    times: list[float] = []
    with (
        TemporaryDirectory() as ledger,
        run_cluster(
            warehouse.as_uri(), node_count=1, ledger_url=Path(ledger).as_uri(), **resources
        ) as cluster,
    ):
        [node] = cluster.nodes
        while len(times) < WARM_UP_RUN_COUNT + MIN_RUN_COUNT or sum(times) < MIN_TOTAL_SECONDS:
            started_at = time.perf_counter()
            row_count = CLIENTS[client](node, case.sql)
            times.append(time.perf_counter() - started_at)
            if row_count != case.expected_row_count:
                raise RuntimeError(f"{case.name}: {row_count} rows, not {case.expected_row_count}")
            if not options.keep_results:
                for path in Path(ledger).glob("files/*/*.arrows.zst"):
                    path.unlink()
        status = Path(f"/proc/{node['pid']}/status").read_text()
    peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0])
    return Sample(1000 * median(times[WARM_UP_RUN_COUNT:]), peak_kib / 1024)


def measure_sizes(warehouses: dict[Case, Path], options: argparse.Namespace) -> dict[Case, Row]:
    """Alternate between the sizes of one query, so that they meet the same noise."""
    rows: dict[Case, Row] = {case: [[] for _ in CLIENTS] for case in warehouses}
    for _ in range(options.rounds):
        for index, client in enumerate(CLIENTS):
            for case, warehouse in warehouses.items():
                rows[case][index].append(measure_cell(case, client, warehouse, options))
    return rows


def format_times(row: Row) -> list[str]:
    """Return the median of the rounds for each client, and the peak memory."""
    medians = [median(sample.millis for sample in samples) for samples in row]
    peak_mib = max(sample.peak_mib for samples in row for sample in samples)
    return [*(f"{millis:,.{int(millis < 10)}f}" for millis in medians), f"{peak_mib:,.0f}"]


def format_growth(small: Row, large: Row) -> list[str]:
    """Return the ratio of the times in each round, and the highest ratio of the peak memory."""
    cells = [list(zip(*samples, strict=True)) for samples in zip(small, large, strict=True)]
    ratios = [sorted(after.millis / before.millis for before, after in cell) for cell in cells]
    memory = max(after.peak_mib / before.peak_mib for cell in cells for before, after in cell)
    return [*(", ".join(f"{ratio:.1f}" for ratio in cell) for cell in ratios), f"{memory:.1f}"]


def print_table(first_title: str, last_title: str, rows: Iterable[Sequence[str]]) -> None:
    alignments = ["---", *["---:"] * (len(CLIENTS) + 1)]
    for cells in [[first_title, *CLIENTS, last_title], alignments, *rows]:
        print(f"| {' | '.join(cells)} |")
    print()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m shoal_protocols", description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the generated tables between runs")
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000_000, 10_000_000])
    parser.add_argument("--cases", default="", help="a regular expression for the cases' names")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--keep-results",
        action="store_true",
        help="do not delete each result once it is read; a ledger in memory then times the first "
        "use of its pages (journal/result-encoding.md)",
    )
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--memory-limit", default="2GiB")
    options = parser.parse_args()

    warehouses = [options.directory.resolve() / str(row_count) for row_count in options.rows]
    for warehouse, row_count in zip(warehouses, options.rows, strict=True):
        create_warehouse(warehouse, row_count)
    times, growth = [], []
    for sizes in zip(*map(list_cases, options.rows), strict=True):
        if re.search(options.cases, sizes[0].name):
            # A case that does not depend on the size runs once.
            rows = measure_sizes(dict(zip(sizes, warehouses, strict=True)), options)
            times += [[case.name, *format_times(row)] for case, row in rows.items()]
            for small, large in pairwise(rows):
                growth.append([large.name, *format_growth(rows[small], rows[large])])
    print_table("Query", "Peak MiB", times)
    print_table("Growth from the smaller size", "Peak memory", growth)


if __name__ == "__main__":
    main()
