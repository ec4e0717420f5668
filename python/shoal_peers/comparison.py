"""Which measurements each engine gets, and in which cache state."""

import statistics
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from functools import cached_property, partial
from itertools import count

from shoal_check.compare import RELATIVE_TOLERANCE
from shoal_check.history import read_histories
from shoal_peers import closed_loop, open_loop
from shoal_peers.cases import (
    Case,
    create_cases,
    generate_dashboard_queries,
    load_tpch_queries,
    prune_shipment_files,
)
from shoal_peers.datasets import list_freight_files, prepare_tpch_files
from shoal_peers.duckdb_engine import DUCKDB_ENGINES, run_duckdb
from shoal_peers.engine import Engine
from shoal_peers.results import Results
from shoal_peers.shoal_engine import SHOAL_ENGINES, run_shoal
from shoal_peers.trino_engine import TRINO_ENGINES, Trino, run_trino
from shoal_peers.workspace import CORE_COUNT, Workspace

WORKLOADS = ("never-repeating", "repeating")
MEASURES = ("cpu", *WORKLOADS, "half-capacity", "tpch")

CPU = "CPU-seconds per dashboard query"
THROUGHPUT = f"Dashboard queries a minute from {closed_loop.CLIENT_COUNT} clients"
CAPACITY = "Capacity, {}, queries a minute"
HALF_CAPACITY_P99 = "Worst-window p99 at half of capacity, ms"
TOUCHED = "Data touched by {}, MB"
TPCH_MEAN = "TPC-H geometric mean, s"

# Trino rounds a quotient of decimals to the scale of its operands. DuckDB returns a double.
TRINO_TPCH_TOLERANCE = 5e-3
MEASURED_SEED = 1
# The stand-in, the load driver and the analysts use the rest of the cores.
MAX_UTILISATION = 0.7

OpenEngine = Callable[[], AbstractContextManager[Engine]]


class Comparison:
    def __init__(self, workspace: Workspace, results: Results) -> None:
        self._workspace, self._options, self._results = workspace, workspace.options, results
        self._warm_up_seeds = count(MEASURED_SEED + 1)

    def measure_engines(self) -> None:
        names = self._options.engines
        for name in (name for name in DUCKDB_ENGINES if name in names):
            self._measure_duckdb(name)
        if trino_names := [name for name in TRINO_ENGINES if name in names]:
            self._measure_trino(trino_names)
        for name in (name for name in SHOAL_ENGINES if name in names):
            self._measure_shoal(name)

    @cached_property
    def _dashboard_runs(self) -> list[list[Case]]:
        """The cases of each run. No query occurs twice."""
        workspace, size = self._workspace, self._options.query_count
        queries = generate_dashboard_queries(workspace, size * self._options.runs, MEASURED_SEED)
        cases = create_cases(workspace, queries, "freight", list_freight_files(workspace))
        return [cases[start : start + size] for start in range(0, len(cases), size)]

    @cached_property
    def _tpch_cases(self) -> list[Case]:
        queries, files = load_tpch_queries(self._workspace), prepare_tpch_files(self._workspace)
        return create_cases(self._workspace, queries, "tpch", files)

    def _measure_duckdb(self, name: str) -> None:
        workspace = self._workspace
        if "cpu" in self._options.measures:
            query = self._dashboard_runs[0][0].query
            files = prune_shipment_files(list_freight_files(workspace), query)
            with run_duckdb(workspace, name, files) as engine:
                self._warm_up_dashboards(engine)
                self._measure_cpu(name, lambda: nullcontext(engine))
        if "tpch" in self._options.measures:
            cases = self._tpch_cases
            with run_duckdb(workspace, name, prepare_tpch_files(workspace)) as engine:
                self._measure_tpch(name, cases, lambda: nullcontext(engine))

    def _measure_trino(self, names: Sequence[str]) -> None:
        workspace, measures = self._workspace, self._options.measures
        tpch_cases = self._tpch_cases if "tpch" in measures else []
        reports = []
        # Trino neither resumes a truncated response nor hedges a stalled request.
        with workspace.suspend_store_faults(), run_trino(workspace) as trino:
            trino.register_tables(workspace, read_histories(workspace.warehouse_directory))
            if set(measures) & {"cpu", *WORKLOADS}:
                seconds = self._options.trino_warm_up_seconds
                for name in names:
                    trino.retry_policy = TRINO_ENGINES[name]
                    self._warm_up_dashboards(trino, seconds if name == names[0] else seconds / 5)
                    reports += self._measure_trino_dashboards(name, trino)
            if tpch_cases:
                trino.retry_policy = "NONE"
                tables = prepare_tpch_files(workspace)
                trino.register_tables(workspace, tables)
                for table in tables:
                    trino.run_query(f"ANALYZE {table}", "tpch")
                for name in names:
                    trino.retry_policy = TRINO_ENGINES[name]
                    self._measure_tpch(
                        name, tpch_cases, lambda: nullcontext(trino), TRINO_TPCH_TOLERANCE
                    )
        for report in reports:
            report.check_answers()

    def _measure_trino_dashboards(self, name: str, trino: Trino) -> list[open_loop.Report]:
        if "cpu" in self._options.measures:
            self._measure_cpu(name, lambda: nullcontext(trino))
        reports = []
        for workload in (it for it in WORKLOADS if it in self._options.measures):
            rate = self._estimate_capacity(name)
            arguments = self._list_search_arguments(workload)
            run_name = f"{name}-{workload}"
            report = open_loop.run_trino_load(self._workspace, run_name, rate, arguments, trino)
            self._results.add_value(CAPACITY.format(workload), name, report.get_capacity())
            reports.append(report)
        return reports

    def _measure_shoal(self, name: str) -> None:
        workspace, measures = self._workspace, self._options.measures
        if "cpu" in measures:
            open_engine = partial(run_shoal, workspace, self._list_cache_flags(name, "dashboards"))
            if name == "shoal-cold":
                self._measure_cpu(name, open_engine)
            else:
                with open_engine() as engine:
                    self._warm_up_dashboards(engine)
                    self._measure_cpu(name, lambda: nullcontext(engine))
                    self._record_touched_bytes(name, "dashboards", engine.count_fetched_bytes())
        if name == "shoal-no-cache":
            return
        for workload in (it for it in WORKLOADS if it in measures):
            capacity = self._find_shoal_capacity(name, workload)
            self._results.add_value(CAPACITY.format(workload), name, capacity)
        if "half-capacity" in measures and (
            rate := self._get_figure(CAPACITY.format("never-repeating"), name) / 2
        ):
            arguments = ["--warm-up=0s"] if name == "shoal-cold" else ["--ramp-up"]
            flags = self._list_cache_flags(name, "dashboards")
            report = open_loop.run_shoal_load(workspace, f"{name}-half", rate, arguments, flags)
            self._results.add_value(HALF_CAPACITY_P99, name, report.get_worst_p99_millis())
        if "tpch" in measures:
            cases = self._tpch_cases
            open_engine = partial(run_shoal, workspace, self._list_cache_flags(name, "TPC-H"))
            if name == "shoal-cold":
                self._measure_tpch(name, cases, open_engine, has_warm_up=False)
            else:
                with open_engine() as engine:
                    self._measure_tpch(name, cases, lambda: nullcontext(engine))
                    self._record_touched_bytes(name, "TPC-H", engine.count_fetched_bytes())

    def _find_shoal_capacity(self, name: str, workload: str) -> float:
        workspace, run_name = self._workspace, f"{name}-{workload}"
        if name == "shoal-cold":
            rate = self._get_figure(CAPACITY.format(workload), "shoal")
            arguments = [f"--workload={workload}"]
            return open_loop.find_cold_capacity(workspace, run_name, rate, arguments)
        rate = self._estimate_capacity(name)
        arguments = [*self._list_search_arguments(workload), "--ramp-up"]
        flags = self._list_cache_flags(name, "dashboards")
        return open_loop.run_shoal_load(workspace, run_name, rate, arguments, flags).get_capacity()

    def _estimate_capacity(self, name: str) -> float:
        """Return the first rate of a search."""
        if capacity := self._results.get_median(CAPACITY.format("never-repeating"), name):
            return capacity
        cpu_seconds = self._get_figure(CPU, name)
        # The longer a refresh takes, the fewer can queue within the latency limit.
        return CORE_COUNT * 60 / cpu_seconds * MAX_UTILISATION / (1 + cpu_seconds / 2)

    def _list_search_arguments(self, workload: str) -> list[str]:
        step_queries = f"--min-step-queries={self._options.step_queries}"
        return ["--search-capacity", "--search-factor=1.2", f"--workload={workload}", step_queries]

    def _list_cache_flags(self, name: str, suite: str) -> list[str]:
        if name == "shoal-small-cache":
            touched_bytes = self._get_figure(TOUCHED.format(suite), "shoal") * 1e6
            return [f"--memory-cache-limit={touched_bytes / 10 / self._options.shoal_nodes:.0f}"]
        return ["--test-switch=no-caches"] if name == "shoal-no-cache" else []

    def _record_touched_bytes(self, name: str, suite: str, fetched_bytes: float) -> None:
        """With a cache that holds everything, each byte that queries touch is fetched once."""
        if name == "shoal":
            self._results.add_value(TOUCHED.format(suite), name, fetched_bytes / 1e6)

    def _get_figure(self, figure: str, name: str) -> float:
        value = self._results.get_median(figure, name)
        if value is None:
            raise SystemExit(f"error: measure {figure!r} of {name} first, with the same --output")
        return value

    def _warm_up_dashboards(self, engine: Engine, min_seconds: float = 0) -> None:
        closed_loop.warm_up_dashboards(self._workspace, engine, self._warm_up_seeds, min_seconds)

    def _measure_cpu(self, name: str, open_engine: OpenEngine) -> None:
        for cases in self._dashboard_runs:
            with open_engine() as engine:
                usage = closed_loop.measure_dashboards(engine, cases)
            self._results.add_value(CPU, name, usage.cpu_seconds_per_query)
            self._results.add_value(THROUGHPUT, name, usage.queries_per_minute)

    def _measure_tpch(
        self,
        name: str,
        cases: Sequence[Case],
        open_engine: OpenEngine,
        relative_tolerance: float = RELATIVE_TOLERANCE,
        has_warm_up: bool = True,
    ) -> None:
        def time_query(case: Case) -> float:
            with open_engine() as engine:
                return closed_loop.time_tpch_query(engine, case, relative_tolerance)

        for case in cases if has_warm_up else []:
            time_query(case)
        for _ in range(self._options.runs):
            seconds = {case.query.template: time_query(case) for case in cases}
            self._results.add_value(TPCH_MEAN, name, statistics.geometric_mean(seconds.values()))
            for template, value in seconds.items():
                self._results.add_value(f"TPC-H {template}, s", name, value)
