"""Throughput and CPU time by template on the panels of the mixed benchmark.

A round has each template over each of its ranges once, with fresh parameters, so every number of
rounds has the same mix of queries.
"""

import json
import random
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from itertools import count, cycle
from pathlib import Path
from statistics import geometric_mean

from shoal_check.cluster import REPOSITORY_ROOT
from shoal_check.compare import ExpectedResult
from shoal_check.history import read_histories
from shoal_check.parquet_reference import ParquetReference
from shoal_peers import closed_loop
from shoal_peers.cases import Case, Query
from shoal_peers.comparison import CPU, THROUGHPUT
from shoal_peers.engine import Engine, measure_cpu_seconds
from shoal_peers.results import Results
from shoal_peers.shoal_engine import run_shoal
from shoal_peers.storage_engines import STORAGE_ENGINES, DuckDbStorage, translate_to_clickhouse
from shoal_peers.trino_dialect import is_approximated, translate_query
from shoal_peers.trino_engine import TranslatingTrino, run_trino
from shoal_peers.workspace import CORE_COUNT, Workspace

DEFAULT_PANELS = [
    REPOSITORY_ROOT / "crates/lake/templates" / name
    for name in ("panels.toml", "second-panels.toml")
]
MEAN_RATIO = "Shoal's CPU time to the peer's, geometric mean of the templates"
WORST_RATIO = "Shoal's CPU time to the peer's, worst template"
TRINO = "trino-none"
ROUND_COUNTS = {TRINO: 2, "clickhouse": 2, "duckdb-storage": 3, "shoal": 6}
"""The rounds in one run of the closed loop."""
SHOAL_WARM_UP_ROUND_COUNT = 5
# Nodes release a query's outputs and update the ledger after its last row. That CPU time counts.
CLEANUP_SECONDS = 0.03


def compare_mixed_panels(workspace: Workspace, results: Results) -> None:
    """Keep all engines running and warm, and give them the queries of each run in turn."""
    with ExitStack() as stack:
        comparison = MixedComparison(workspace, results, stack)
        comparison.warm_up_engines()
        for run_index in range(workspace.options.runs):
            for panels in workspace.options.panels:
                comparison.measure_throughput(panels)
                if run_index < workspace.options.template_runs:
                    comparison.measure_templates(panels)


class MixedComparison:
    """Shoal, the peers in --engines and the reference, which run until `stack` is closed."""

    def __init__(self, workspace: Workspace, results: Results, stack: ExitStack) -> None:
        self._workspace, self._options, self._results = workspace, workspace.options, results
        lake_directory, spill_directory = (
            workspace.warehouse_directory,
            workspace.directory / "spill",
        )
        tables = read_histories(lake_directory)
        reference = ParquetReference(lake_directory, tables, str(spill_directory), CORE_COUNT)
        self._reference = stack.enter_context(closing(reference))
        self._rounds = {panels: self._generate_rounds(panels) for panels in self._options.panels}
        self._engines: dict[str, Engine] = {}
        for name, open_engine in STORAGE_ENGINES.items():
            if name in self._options.engines:
                (directory := workspace.directory / name).mkdir(exist_ok=True)
                engine = open_engine(reference.format_current_scans(), directory, CORE_COUNT)
                self._engines[name] = stack.enter_context(closing(engine))
        stack.enter_context(workspace.suspend_store_faults())
        if TRINO in self._options.engines:
            server = stack.enter_context(run_trino(workspace))
            server.register_tables(workspace, tables)
            self._engines[TRINO] = TranslatingTrino(server)
        self._engines["shoal"] = stack.enter_context(run_shoal(workspace, []))

    def warm_up_engines(self) -> None:
        for name, engine in self._engines.items():
            min_seconds = self._options.trino_warm_up_seconds if name == TRINO else 0
            deadline = time.monotonic() + min_seconds
            min_count = len(self._rounds) * (SHOAL_WARM_UP_ROUND_COUNT if name == "shoal" else 1)
            for index, panels in enumerate(cycle(self._rounds)):
                if index >= min_count and time.monotonic() >= deadline:
                    break
                queries, start_seconds = next(self._rounds[panels]), measure_cpu_seconds(engine)
                closed_loop.run_dashboards(engine, queries)
                seconds = (measure_cpu_seconds(engine) - start_seconds) / len(queries)
                print(f"{name}: warm-up of {panels.stem}: {seconds:.3f} CPU-s", file=sys.stderr)

    def measure_throughput(self, panels: Path) -> None:
        rounds = [self._create_cases(panels) for _ in range(max(ROUND_COUNTS.values()))]
        for name, engine in self._engines.items():
            cases = [
                _adapt_case(it, name) for cases in rounds[: ROUND_COUNTS[name]] for it in cases
            ]
            usage = closed_loop.measure_dashboards(engine, cases)
            self._results.add_value(f"{panels.stem}: {CPU}", name, usage.cpu_seconds_per_query)
            self._results.add_value(f"{panels.stem}: {THROUGHPUT}", name, usage.queries_per_minute)

    def measure_templates(self, panels: Path) -> None:
        """Run one round, one query at a time. `templates.jsonl` gets each template's CPU time."""
        seconds: dict[str, defaultdict[str, float]] = {
            it: defaultdict(float) for it in self._engines
        }
        for case in self._create_cases(panels):
            for name, engine in self._engines.items():
                seconds[name][case.query.template] += _measure_case(engine, _adapt_case(case, name))
        with (self._workspace.directory / "templates.jsonl").open("a") as file:
            print(json.dumps({"panels": panels.stem, **seconds}), file=file)
        shoal_seconds = seconds.pop("shoal")
        for name, peer_seconds in seconds.items():
            ratios = [shoal_seconds[template] / it for template, it in peer_seconds.items()]
            self._results.add_value(f"{panels.stem}: {MEAN_RATIO}", name, geometric_mean(ratios))
            self._results.add_value(f"{panels.stem}: {WORST_RATIO}", name, max(ratios))

    def _generate_rounds(self, panels: Path) -> Iterator[list[Query]]:
        command = [*self._workspace.get_bench_command("templates"), f"--panels={panels}"]
        for seed in count(1):
            lines = subprocess.check_output([*command, f"--seed={seed}"]).splitlines()
            random.Random(seed).shuffle(lines)
            yield [
                Query(it["template"], it["sql"], it["is_ordered"]) for it in map(json.loads, lines)
            ]

    def _create_cases(self, panels: Path) -> Sequence[Case]:
        queries = next(self._rounds[panels])
        with ThreadPoolExecutor(CORE_COUNT // 2 or 1) as pool:
            return list(map(Case, queries, pool.map(self._fetch_expected_result, queries)))

    def _fetch_expected_result(self, query: Query) -> ExpectedResult:
        """DuckDB's own storage has the rows of the lake's files, and is faster."""
        if isinstance(storage := self._engines.get("duckdb-storage"), DuckDbStorage):
            return storage.fetch_result(query.sql, "freight")
        return self._reference.run_query(query.sql, self._reference.get_current_indexes())


def _adapt_case(case: Case, engine_name: str) -> Case:
    """Select the check for the engine, and cache the translation before the measurement."""
    if engine_name == TRINO:
        translate_query(case.query.sql)
        return replace(case, is_approximated=is_approximated(case.query.sql))
    if engine_name == "clickhouse":
        translate_to_clickhouse(case.query.sql)
    return case


def _measure_case(engine: Engine, case: Case) -> float:
    """Return the CPU time of one query in seconds."""
    start_seconds = measure_cpu_seconds(engine)
    rows = engine.run_query(case.query.sql, "freight")
    time.sleep(CLEANUP_SECONDS)
    seconds = measure_cpu_seconds(engine) - start_seconds
    case.check_answer(rows)
    return seconds
