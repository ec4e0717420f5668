"""Copies `freight.tracking_events` with `CREATE TABLE AS`, and checks the copies with DuckDB."""

import json
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg

SOURCE_TABLE = "freight.tracking_events"
# The stand-in's REST catalog is read-only, so the copies are in a second one.
CATALOG_ARGUMENT = "--catalog=copies=s3://lake/copies"
COLUMNS = (
    "shipment_id, event_index, shipper_id, ship_date, event_at, event_type, location_id,"
    " temperature_celsius, remark"
)


@dataclass(frozen=True)
class Source:
    """The first snapshot of `SOURCE_TABLE`, which the run's commits do not change."""

    snapshot_id: str
    row_count: int
    checksum: int


@dataclass(frozen=True)
class Copy:
    """A table that Shoal wrote, with the duration of its statement."""

    directory: Path
    files: list[Path]
    seconds: float

    def delete_files(self) -> None:
        shutil.rmtree(self.directory)


def compute_checksum(files: list[Path]) -> int:
    """Return the sum of the hashes of all rows in `files`, which is independent of their order."""
    return compute_aggregate(f"sum(hash({COLUMNS}))", files)


def count_rows(files: list[Path]) -> int:
    return compute_aggregate("count(*)", files)


def compute_aggregate(expression: str, files: list[Path]) -> int:
    with duckdb.connect(config={"memory_limit": "1GiB"}) as connection:
        rows = connection.read_parquet([str(file) for file in files], hive_partitioning=False)
        return int(rows.aggregate(expression).fetchall()[0][0])


def read_source(lake: Path) -> Source:
    commits = map(json.loads, (lake / "commits.jsonl").read_text().splitlines())
    commit = next(commit for commit in commits if commit["table"] == SOURCE_TABLE)
    files = [lake / name for name in commit["added_files"]]
    return Source(commit["snapshot_id"], count_rows(files), compute_checksum(files))


def write_copy(dsn: str, name: str, source: Source, store_root: Path) -> Copy:
    """Create the table `name` from `source`, and fail unless its files have as many rows."""
    query = f"SELECT {COLUMNS} FROM {SOURCE_TABLE} FOR VERSION AS OF {source.snapshot_id}"
    with psycopg.connect(dsn, autocommit=True) as connection:
        start = time.monotonic()
        connection.execute(f"CREATE TABLE copies.events.{name} AS {query}")
        seconds = time.monotonic() - start
        urls = connection.execute(f'SELECT file_path FROM copies.events."{name}$files"').fetchall()
    files = [store_root / url.removeprefix("s3://") for (url,) in urls]
    if (row_count := count_rows(files)) != source.row_count:
        raise RuntimeError(f"{name} has {row_count} rows, expected {source.row_count}")
    return Copy(store_root / "lake" / "copies" / "events" / name, files, seconds)
