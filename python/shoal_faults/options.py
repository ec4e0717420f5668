"""The options of the output, the lake and the load, for runs on one machine and on several."""

import argparse
import os
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

#: Longer than the deadline for an outcome plus the longest pause, so no query needs an older file.
FILE_RETENTION_SECONDS = 180


@dataclass(frozen=True)
class LoadOptions:
    duration_seconds: float
    seed: int
    row_count: int
    queries_per_second: float
    burst_size: int
    #: How long the files of an expired snapshot remain.
    file_retention_seconds: float


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    binary_directory = os.environ.get("SHOAL_BIN_DIR", "target/release")
    add = parser.add_argument
    add("--binaries", type=Path, default=binary_directory, help="has shoal and shoal-store")
    add("--output", type=Path, help="an empty directory for the run; a temporary one if omitted")
    add("--check-only", action="store_true", help="check the run that is already in --output")


def create_output_directory(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> Path:
    """With `--check-only`, return the existing directory."""
    if arguments.check_only and not arguments.output:
        parser.error("--check-only needs --output")
    if not arguments.check_only and arguments.output and any(arguments.output.glob("*")):
        parser.error(f"--output {arguments.output} is not empty")
    directory = Path(arguments.output or tempfile.mkdtemp(prefix="shoal-faults-")).resolve()
    if not arguments.check_only:
        print(f"recording the run in {directory}", file=sys.stderr)
        try:
            directory.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            parser.error(str(error))
    return directory


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--duration", type=float, default=120, help="seconds of load and faults")
    add("--seed", type=int, default=1, help="the seed of the data, the queries and the faults")
    add("--rows", type=int, default=1_500_000, help="rows of the large table")
    add("--rate", type=float, default=5, help="queries a second")
    add("--burst", type=int, default=0, help="more dashboard queries, at once, every minute")
    add("--delete-files-in-use", action="store_true", help="an expiry deletes its files at once")


def create_load_options(arguments: argparse.Namespace) -> LoadOptions:
    return LoadOptions(
        duration_seconds=arguments.duration,
        seed=arguments.seed,
        row_count=arguments.rows,
        queries_per_second=arguments.rate,
        burst_size=arguments.burst,
        file_retention_seconds=0 if arguments.delete_files_in_use else FILE_RETENTION_SECONDS,
    )
