"""The command line."""

import argparse
import json
import shlex
import sys
from dataclasses import asdict
from pathlib import Path

from shoal_check.evidence import save_evidence
from shoal_panels.cases import list_rounds
from shoal_panels.measurement import (
    measure_against_best_plan,
    measure_against_iceberg,
    measure_rounds,
)
from shoal_panels.outputs import report_outputs
from shoal_panels.report import format_growth, format_report, format_worst_templates
from shoal_peers.storage_engines import STORAGE_ENGINES


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m shoal_panels",
        description="Run each template over each of its ranges, one query at a time with fresh "
        "parameters, and compare the nodes' CPU time and answers with DuckDB's on the same files.",
        epilog="Shoal's programs come from SHOAL_BIN_DIR. Arguments after -- go to every node.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--lake", type=Path, required=True, help="from `shoal-bench generate --mixed`; not changed")
    add("--panels", type=Path, help="a file of templates to use instead of the built-in panels")
    add("--templates", default="", help="a regular expression that selects templates by name")
    add("--print-sql", action="store_true", help="print the selected queries and exit")
    add("--ranges", help="such as 3d,30d: replaces the ranges of every template in --panels")
    add_mode = parser.add_mutually_exclusive_group().add_argument
    add_mode("--best-plan", action="store_true", help="compare with the best fixed plan of joins")
    add_mode("--delta", action="store_true", help="compare a Delta copy of the lake with the lake")
    add_mode(
        "--refresh", action="store_true", help="compare repeating queries with never-repeating ones"
    )
    add_mode(
        "--peers",
        choices=STORAGE_ENGINES,
        nargs="+",
        default=[],
        help="compare with the first of these on its own storage, and with the fastest of them",
    )
    add_mode(
        "--control",
        type=shlex.split,
        metavar="ARGUMENTS",
        help="compare with a second cluster, whose nodes get these arguments instead",
    )
    add(
        "--cache-dir",
        type=Path,
        help="give the measured nodes disk caches below this directory, and evict their files "
        "from the kernel's page cache before each query",
    )
    add(
        "--outputs-by-threads",
        dest="outputs",
        type=int,
        nargs="+",
        metavar="THREADS",
        help="print the number and size of stage outputs for these threads a node, and exit",
    )
    add(
        "--peer-dir", type=Path, help="keep the peers' tables here, for later runs on the same lake"
    )
    add(
        "--by-template",
        action="store_true",
        help="run all rounds of a template before the next, so that small caches hold its columns",
    )
    add(
        "--changes",
        type=int,
        default=3,
        help="live changes before each round of --refresh or --delta",
    )
    add("--warm-up-rounds", type=int, default=2, help="neither measured nor checked")
    add("--rounds", type=int, default=2, help="measured executions of each range")
    add("--seed", type=int, default=1, help="of the parameters")
    add("--nodes", type=int, default=6, help="node processes")
    add("--threads", type=int, default=4, help="of each node, and of DuckDB")
    add("--memory-limit", default="12GiB", help="of each node")
    add("--profile", default="instant", help="the stand-in's latency and faults")
    add("--bench", type=Path, help="a shoal-bench other than the one in SHOAL_BIN_DIR")
    add("--output", type=Path, help="a file for every sample, as JSON lines")
    add("node_arguments", nargs="*", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.rounds < 1 or arguments.warm_up_rounds < 0:
        parser.error("--rounds must be at least 1, and --warm-up-rounds at least 0")
    if arguments.by_template and arguments.refresh:
        parser.error("--by-template cannot be combined with --refresh")
    if arguments.ranges and not arguments.panels:
        parser.error("--ranges requires --panels")
    return arguments


def main() -> int:
    options = parse_arguments()
    rounds = list_rounds(options)
    if options.print_sql:
        for case in rounds[0]:
            print(f"-- {case.template}, {case.range}\n{case.sql};\n")
        return 0
    if options.outputs:
        print(report_outputs(options, rounds))
        return 0
    measure = measure_against_best_plan if options.best_plan else measure_rounds
    measure = measure_against_iceberg if options.delta else measure
    samples = list(measure(options, rounds))
    if options.output:
        options.output.write_text("".join(json.dumps(asdict(it)) + "\n" for it in samples))
    if options.refresh:
        labels = ("Repeating", "Never-repeating")
    elif options.delta:
        labels = ("Delta", "Iceberg")
    elif options.best_plan:
        labels = ("Shoal", "Best plan")
    else:
        labels = ("Shoal", [*options.peers, "DuckDB"][0] if options.control is None else "Control")
    print(format_report(samples, labels))
    if len(options.peers) > 1:
        print(format_worst_templates(samples))
    if options.ranges:
        print(format_growth(samples, options.ranges.split(",")))
    failures = [asdict(sample) for sample in samples if sample.get_failure()]
    save_evidence(failures)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
