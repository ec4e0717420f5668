"""Shoal's and Trino's closed-loop throughput on the panels of the mixed benchmark."""

from contextlib import closing
from dataclasses import replace
from itertools import count

from shoal_check.history import read_histories
from shoal_check.parquet_reference import ParquetReference
from shoal_peers import closed_loop
from shoal_peers.cases import Case, generate_dashboard_queries
from shoal_peers.comparison import CPU, THROUGHPUT
from shoal_peers.results import Results
from shoal_peers.shoal_engine import run_shoal
from shoal_peers.trino_dialect import is_approximated
from shoal_peers.trino_engine import TranslatingTrino, run_trino
from shoal_peers.workspace import CORE_COUNT, Workspace


def compare_mixed_throughput(workspace: Workspace, results: Results) -> None:
    """Keep both engines running and warm, and give them the queries of each run in turn."""
    options, seeds = workspace.options, count(1)
    runs = [_create_cases(workspace, next(seeds)) for _ in range(options.runs)]
    with (
        workspace.suspend_store_faults(),
        run_trino(workspace) as server,
        run_shoal(workspace, []) as shoal,
    ):
        tables = read_histories(workspace.warehouse_directory)
        server.register_tables(workspace, tables)
        trino = TranslatingTrino(server)
        closed_loop.warm_up_dashboards(workspace, trino, seeds, options.trino_warm_up_seconds)
        closed_loop.warm_up_dashboards(workspace, shoal, seeds, options.trino_warm_up_seconds / 5)
        for cases in runs:
            trino_cases = [
                replace(case, is_approximated=is_approximated(case.query.sql)) for case in cases
            ]
            for name, usage in (
                ("trino-none", closed_loop.measure_dashboards(trino, trino_cases)),
                ("shoal", closed_loop.measure_dashboards(shoal, cases)),
            ):
                results.add_value(CPU, name, usage.cpu_seconds_per_query)
                results.add_value(THROUGHPUT, name, usage.queries_per_minute)


def _create_cases(workspace: Workspace, seed: int) -> list[Case]:
    queries = generate_dashboard_queries(workspace, workspace.options.query_count, seed)
    lake_directory, spill_directory = workspace.warehouse_directory, workspace.directory / "spill"
    histories = read_histories(lake_directory)
    reference = ParquetReference(lake_directory, histories, str(spill_directory), CORE_COUNT)
    with closing(reference):
        indexes = reference.get_current_indexes()
        return [Case(query, reference.run_query(query.sql, indexes)) for query in queries]
