"""Runs the cases on a cluster and on DuckDB, over a private copy of the lake."""

import argparse
import math
import os
import shutil
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, replace
from datetime import date
from functools import partial
from itertools import cycle, product
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg

from shoal_check.client import Failure, check_query, connect_shoal
from shoal_check.cluster import run_cluster
from shoal_check.compare import ExpectedResult, find_difference
from shoal_check.history import read_histories
from shoal_check.parquet_reference import ParquetReference
from shoal_panels.cases import Case, run_bench
from shoal_peers.engine import format_rows, measure_process_cpu_seconds
from shoal_peers.storage_engines import STORAGE_ENGINES
from shoal_peers.workspace import WAREHOUSE_URL, create_store_environment, run_store

# Nodes release a query's outputs and update the ledger after its last row. That CPU time counts.
CLEANUP_SECONDS = 0.03
FIXED_PLAN_SWITCHES = ("estimate-joins", "broadcast-left", "broadcast-right", "shuffle-joins")


@dataclass(frozen=True)
class Execution:
    cpu_seconds: float
    wall_seconds: float
    failure: Failure | None = None


@dataclass(frozen=True)
class Sample:
    """Shoal against DuckDB or another cluster, or a repeating against a never-repeating query."""

    case: Case
    measured: Execution
    control: Execution
    peers: tuple[Execution, ...] = ()

    def get_failure(self) -> Failure | None:
        return self.measured.failure or self.control.failure


class Engines:
    """The stand-in, the nodes and DuckDB, which run until `stack` is closed."""

    def __init__(
        self, options: argparse.Namespace, stack: ExitStack, is_delta: bool = False
    ) -> None:
        # Beside the lake, because hard links need one file system.
        directory = stack.enter_context(
            TemporaryDirectory(prefix="shoal-panels-", dir=options.lake.resolve().parent)
        )
        root = Path(directory, "store")
        self._options, self._lake = options, root / "lake/warehouse"
        shutil.copytree(options.lake, self._lake, copy_function=_link_or_copy_file)
        (root / "ledger").mkdir()
        node_arguments = [*options.node_arguments]
        self._cache_directory = None
        if options.cache_dir:
            cache_directory = TemporaryDirectory(prefix="shoal-panels-", dir=options.cache_dir)
            self._cache_directory = Path(stack.enter_context(cache_directory))
            node_arguments.append(f"--cache-dir={self._cache_directory}/{{index}}")
        store_url = stack.enter_context(run_store(root, options.profile))
        self._delta_copy = None
        if is_delta:
            # Importing delta-rs takes time and memory that other runs need not spend.
            from shoal_panels.delta_copy import DeltaCopy

            self._delta_copy = DeltaCopy(self._lake, WAREHOUSE_URL, root / "lake/delta")
            self._delta_copy.copy_new_commits()
        cluster = stack.enter_context(
            run_cluster(
                "s3://lake/delta" if is_delta else WAREHOUSE_URL,
                node_count=options.nodes,
                thread_count=options.threads,
                memory_limit=options.memory_limit,
                ledger_url="s3://ledger/shoal",
                environment={
                    "SHOAL_LOG": "error",
                    **os.environ,
                    **create_store_environment(store_url),
                },
                node_arguments=node_arguments,
            )
        )
        self._pids = [node["pid"] for node in cluster.nodes]
        dsns = [cluster.get_dsn(index, "dashboard") for index in range(options.nodes)]
        print(f"Nodes {self._pids}; the first: {dsns[0]} {cluster.get_http_url()}", file=sys.stderr)
        self._connections = cycle(
            [stack.enter_context(connect_shoal(dsn, "freight")) for dsn in dsns]
        )
        self._histories = read_histories(self._lake)
        reference = ParquetReference(
            self._lake, self._histories, f"{directory}/spill", options.threads
        )
        self._reference = stack.enter_context(closing(reference))
        self._is_prunable: dict[tuple[str, str], bool] = {}
        self._peers = []
        for name in options.peers:
            peer_directory = (options.peer_dir or Path(directory)) / name
            peer_directory.mkdir(parents=True, exist_ok=True)
            scans = reference.format_current_scans()
            peer = STORAGE_ENGINES[name](scans, peer_directory, options.threads)
            self._peers.append(stack.enter_context(closing(peer)))

    def commit_changes(self) -> None:
        run_bench(
            self._options, "commit", f"--lake={self._lake}", f"--count={self._options.changes}"
        )
        if self._delta_copy:
            self._delta_copy.copy_new_commits()
        self._histories.update(read_histories(self._lake))

    def choose_last_day(self, case: Case) -> date:
        """Return the last partition that DuckDB needs for `case`.

        Without Iceberg's metadata, DuckDB would open each small recent file to find that it lies
        after the range. The first call for a template and range verifies that pruning them does
        not change the answer, and warms DuckDB's caches.
        """
        key, last_day = (case.template, case.range), case.find_last_day()
        if key not in self._is_prunable:
            whole, pruned = (self.run_duckdb(case.sql, day)[1] for day in (date.max, last_day))
            self._is_prunable[key] = not find_difference(
                whole, len(pruned.types), format_rows(pruned.rows), is_ordered=case.is_ordered
            )
        return last_day if self._is_prunable[key] else date.max

    def run_duckdb(self, sql: str, last_day: date = date.max) -> tuple[Execution, ExpectedResult]:
        start_cpu_seconds, start = time.process_time(), time.monotonic()
        result = self._reference.run_query(sql, self._reference.get_current_indexes(), last_day)
        return Execution(time.process_time() - start_cpu_seconds, time.monotonic() - start), result

    def run_peers(self, sql: str, expected: ExpectedResult) -> Iterator[Execution]:
        """Yield the second of two runs on each peer. Only its row count is checked."""
        for peer in self._peers:
            peer.run_query(sql, "freight")
            start_cpu_seconds, start = time.process_time(), time.monotonic()
            if (row_count := len(peer.run_query(sql, "freight"))) != len(expected.rows):
                raise SystemExit(f"error: {type(peer).__name__} returned {row_count} rows: {sql}")
            yield Execution(time.process_time() - start_cpu_seconds, time.monotonic() - start)

    def warm_up_shoal(self, sql: str) -> None:
        # A measured round reports the error.
        with suppress(psycopg.Error):
            next(self._connections).execute(sql)

    def analyze_query(self, sql: str) -> str:
        return "\n".join(
            line for (line,) in next(self._connections).execute(f"EXPLAIN ANALYZE {sql}")
        )

    def run_shoal(self, sql: str, expected: ExpectedResult, *, is_ordered: bool) -> Execution:
        """The wall time includes the comparison of the rows."""
        if self._cache_directory:
            _evict_from_page_cache(self._cache_directory)
        start_cpu_seconds, start = measure_process_cpu_seconds(self._pids), time.monotonic()
        failure = check_query(next(self._connections), sql, expected, is_ordered=is_ordered)
        wall_seconds = time.monotonic() - start
        time.sleep(CLEANUP_SECONDS)
        cpu_seconds = measure_process_cpu_seconds(self._pids) - start_cpu_seconds
        return Execution(cpu_seconds, wall_seconds, failure)


def measure_rounds(
    options: argparse.Namespace, rounds: Sequence[Sequence[Case]]
) -> Iterator[Sample]:
    with ExitStack() as stack:
        engines = Engines(options, stack)
        control = None
        if options.control is not None:
            overrides = {"node_arguments": options.control, "cache_dir": None}
            control = Engines(argparse.Namespace(**vars(options) | overrides), stack)
        batches = list(enumerate(rounds))
        if options.by_template:
            names = dict.fromkeys(case.template for case in rounds[0])
            batches = [
                (index, [case for case in cases if case.template == name])
                for name in names
                for index, cases in enumerate(rounds)
            ]
        for batch_index, (index, cases) in enumerate(batches):
            print(f"Round {batch_index + 1} of {len(batches)}", file=sys.stderr)
            if options.refresh:
                engines.commit_changes()
            for case in cases:
                if index < options.warm_up_rounds:
                    engines.warm_up_shoal(case.sql)
                    if options.refresh:
                        engines.warm_up_shoal(case.repeating_sql)
                    elif control:
                        control.warm_up_shoal(case.sql)
                elif options.refresh:
                    yield _compare_refresh(engines, case)
                else:
                    yield _compare_engines(engines, control, case)


def measure_against_iceberg(
    options: argparse.Namespace, rounds: Sequence[Sequence[Case]]
) -> Iterator[Sample]:
    """Both copies get the same changes. Each case runs as a refresh, and as a new query."""
    with ExitStack() as stack:
        both = [Engines(options, stack, is_delta) for is_delta in (True, False)]
        for index, cases in enumerate(rounds):
            print(f"Round {index + 1} of {len(rounds)}", file=sys.stderr)
            for engines in both:
                engines.commit_changes()
            for case in cases:
                if index < options.warm_up_rounds:
                    for engines, sql in product(both, [case.sql, case.repeating_sql]):
                        engines.warm_up_shoal(sql)
                    continue
                delta, iceberg = (_compare_refresh(engines, case) for engines in both)
                yield Sample(
                    replace(case, range=f"{case.range} refresh"), delta.measured, iceberg.measured
                )
                yield Sample(case, delta.control, iceberg.control)


def measure_against_best_plan(
    options: argparse.Namespace, rounds: Sequence[Sequence[Case]]
) -> Iterator[Sample]:
    """The control of a template and range is the fixed plan with the least total wall time."""

    def run_cluster_with(*arguments: str) -> list[Sample]:
        values = vars(options) | {"node_arguments": [*options.node_arguments, *arguments]}
        return list(measure_rounds(argparse.Namespace(**values), rounds))

    def sum_wall_seconds(case: Case, run: list[Sample]) -> float:
        group = [
            it for it in run if (it.case.template, it.case.range) == (case.template, case.range)
        ]
        return sum(math.inf if it.get_failure() else it.measured.wall_seconds for it in group)

    fixed_runs = [run_cluster_with(f"--test-switch={name}") for name in FIXED_PLAN_SWITCHES]
    for index, sample in enumerate(run_cluster_with()):
        best_run = min(fixed_runs, key=partial(sum_wall_seconds, sample.case))
        yield Sample(sample.case, sample.measured, best_run[index].measured)


def _compare_engines(engines: Engines, control_engines: Engines | None, case: Case) -> Sample:
    control, expected = engines.run_duckdb(case.sql, engines.choose_last_day(case))
    peers = tuple(engines.run_peers(case.sql, expected))
    if control_engines:
        control = control_engines.run_shoal(case.sql, expected, is_ordered=case.is_ordered)
    measured = engines.run_shoal(case.sql, expected, is_ordered=case.is_ordered)
    return Sample(case, measured, peers[0] if peers else control, peers)


def _compare_refresh(engines: Engines, case: Case) -> Sample:
    """The repeating query runs first, so it is the one that fetches new files."""
    repeating, never_repeating = (
        engines.run_shoal(sql, engines.run_duckdb(sql)[1], is_ordered=case.is_ordered)
        for sql in (case.repeating_sql, case.sql)
    )
    return Sample(case, repeating, never_repeating)


def _evict_from_page_cache(directory: Path) -> None:
    for path in directory.rglob("*.data"):
        # A full cache deletes its oldest file at any time.
        with suppress(FileNotFoundError), path.open("rb") as file:
            # The kernel does not evict dirty pages.
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _link_or_copy_file(source: str, target: str) -> None:
    """Only immutable files may be shared with the original lake."""
    if source.endswith(".parquet"):
        os.link(source, target)
    else:
        shutil.copy(source, target)
