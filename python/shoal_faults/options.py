"""The options of the lake and the load, for runs on one machine and on several."""

import argparse
from dataclasses import dataclass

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
