"""The command line. Measures the engines in turn, then prints all results in --output."""

import argparse
import os
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

from shoal_check.evidence import save_evidence
from shoal_peers.comparison import MEASURES, Comparison
from shoal_peers.duckdb_engine import DUCKDB_ENGINES
from shoal_peers.engine import WrongAnswerError
from shoal_peers.mixed import DEFAULT_PANELS, compare_mixed_panels
from shoal_peers.results import Results
from shoal_peers.shoal_engine import SHOAL_ENGINES
from shoal_peers.trino_engine import TRINO_ENGINES
from shoal_peers.workspace import open_workspace

ENGINES = (*DUCKDB_ENGINES, *TRINO_ENGINES, *SHOAL_ENGINES)


def create_list_parser(choices: Sequence[str]) -> Callable[[str], list[str]]:
    def parse_list(text: str) -> list[str]:
        names = text.split(",")
        if unknown_names := [name for name in names if name not in choices]:
            raise argparse.ArgumentTypeError(f"{unknown_names} not among {', '.join(choices)}")
        return names

    return parse_list


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m shoal_peers",
        description="Measure Shoal, Trino, DuckDB and ClickHouse in turn, and check every answer.",
        epilog="Shoal's programs come from SHOAL_BIN_DIR. Arguments after -- are the lake options "
        "of shoal-bench.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--output", type=Path, default="target/peers", help="data, logs and results; reused")
    parse_engines = create_list_parser((*ENGINES, "clickhouse"))
    add("--engines", type=parse_engines, default=",".join(ENGINES), help="a list")
    add("--measures", type=create_list_parser(MEASURES), default=",".join(MEASURES), help="a list")
    add("--runs", type=int, default=3, help="repetitions of cpu and tpch")
    add("--query-count", type=int, default=240, help="dashboard queries in each run of cpu")
    add("--panels", type=Path, nargs="+", default=DEFAULT_PANELS, help="templates, for --mixed")
    add("--template-runs", type=int, default=3, help="runs of --mixed that time each template")
    add("--step-seconds", type=int, default=60, help="the least length of a capacity step")
    add("--step-queries", type=int, default=200, help="the least queries in a capacity step")
    add("--scale-factor", type=float, default=10, help="of TPC-H")
    add("--tpch-cache", type=Path, default="target", help="where the query texts are installed")
    add("--profile", default="s3", help="the stand-in's latency and faults")
    add("--memory-gib", type=int, default=24, help="for each engine, over all its processes")
    add("--shoal-nodes", type=int, default=1, help="they share the cores and the memory")
    add("--trino", type=Path, help="the conda environment that has trino-server")
    add("--trino-workers", type=int, default=1, help="a single worker is also the coordinator")
    add("--trino-warm-up-seconds", type=int, default=300, help="of saturating load")
    add("--trino-property", action="append", default=[], help="NAME=VALUE for config.properties")
    add("lake_arguments", nargs="*", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.trino is None and set(arguments.engines) & set(TRINO_ENGINES):
        parser.error("set --trino, or leave trino-none and trino-task out of --engines")
    if "clickhouse" in arguments.engines and "--mixed" not in arguments.lake_arguments:
        parser.error("the engine clickhouse requires -- --mixed")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with open_workspace(arguments) as workspace:
        results = Results(workspace.directory / "results.jsonl")
        try:
            if workspace.is_mixed:
                compare_mixed_panels(workspace, results)
            else:
                Comparison(workspace, results).measure_engines()
        except WrongAnswerError as error:
            save_evidence([{"detail": str(error)}])
            print(f"error: {error}", file=sys.stderr)
            return 1
        table = results.format_table()
        (workspace.directory / "results.md").write_text(table)
        print(table)
    return 0


if __name__ == "__main__":
    sys.exit(main())
