"""Writes the freight lake, and tables whose shapes need much memory to read.

The files of a Parquet directory are hard links to one file, so 16 GB of them take 2.4 GB.
"""

import subprocess
from collections.abc import Iterable
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from shoal_careless.environment import LAKE_PATH, run_store
from shoal_check.cluster import get_binary_directory
from shoal_tpch.warehouse import commit_deletes, create_catalog, publish_table, write_rows

DELETE_FILE_COUNT = 300
KEYS_PER_DELETE_FILE = 100_000


def write_freight_tables(root: Path, *arguments: str) -> None:
    command = [str(get_binary_directory() / "shoal-bench"), "generate", "--files-per-day=4"]
    subprocess.run([*command, f"--lake={root / LAKE_PATH}", *arguments], check=True)


def write_lake(root: Path) -> None:
    """Write all tables to `root / LAKE_PATH`."""
    write_freight_tables(root)
    _write_parquet_directories(root / LAKE_PATH / "shapes")
    with run_store(root) as environment:
        _write_iceberg_tables(environment)


def _create_random_rows(column_count: int, row_count: int, seed: int) -> pa.Table:
    generator = Random(seed)
    buffers = (pa.py_buffer(generator.randbytes(8 * row_count)) for _ in range(column_count))
    columns = (pa.Array.from_buffers(pa.int64(), row_count, [None, it]) for it in buffers)
    return pa.table({f"c{index}": pc.shift_right(it, 24) for index, it in enumerate(columns)})


def _write_directory(directory: Path, file_count: int, row_groups: Iterable[pa.Table]) -> None:
    directory.mkdir(parents=True)
    row_groups, path = list(row_groups), directory / "0.parquet"
    # A page ends only after a multiple of `write_batch_size` values.
    options = {"use_dictionary": False, "compression": "none", "write_batch_size": 8}
    with pq.ParquetWriter(path, row_groups[0].schema, **options) as writer:
        for rows in row_groups:
            writer.write_table(rows, rows.num_rows)
    for index in range(1, file_count):
        (directory / f"{index}.parquet").hardlink_to(path)


def _write_parquet_directories(directory: Path) -> None:
    for name, file_count, row_group_count, column_count, row_count in [
        ("huge_row_groups", 6, 1, 32, 1 << 22),
        ("large_row_groups", 6, 8, 32, 1 << 19),
        ("wide_files", 500, 8, 2000, 16),
        ("wide_row_groups", 6, 2, 2000, 1 << 13),
        ("tiny_files", 20_000, 1, 2, 10),
    ]:
        groups = (_create_random_rows(column_count, row_count, it) for it in range(row_group_count))
        _write_directory(directory / name, file_count, groups)
    ids = range(1_000_000)
    emails = [f"customer-{it:07}@mail.example.com" for it in ids]
    _write_directory(directory / "customers", 1, [pa.table({"id": ids, "email": emails})])
    bodies = [Random(seed).randbytes(1 << 19).hex() for seed in range(64)]
    _write_directory(directory / "long_strings", 32, [pa.table({"body": bodies})])


def _write_iceberg_tables(environment: dict[str, str]) -> None:
    properties = {
        "s3.endpoint": environment["AWS_ENDPOINT_URL"],
        "s3.region": environment["AWS_REGION"],
        "s3.access-key-id": environment["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": environment["AWS_SECRET_ACCESS_KEY"],
    }
    catalog = create_catalog(f"s3://{LAKE_PATH}", **properties)
    rows = pa.table({"id": [1, 2, 10, 11], "hours": [None, None, 5, 6]})
    merging = {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "1"}
    publish_table(write_rows(catalog, ("shapes", "all_null"), rows, 2, merging))

    # Each delete file spans all deleted keys, so that no statistics exclude it.
    key_count = DELETE_FILE_COUNT * KEYS_PER_DELETE_FILE
    rows = pa.table({"id": pa.arange(0, key_count + 1_000_000)})
    table = write_rows(catalog, ("shapes", "equality_deletes"), rows, 6)
    keys = [pa.arange(index, key_count, DELETE_FILE_COUNT) for index in range(DELETE_FILE_COUNT)]
    rows = pa.table([pa.chunked_array(keys)], schema=table.schema().as_arrow())
    commit_deletes(table, rows, [1], DELETE_FILE_COUNT)
    publish_table(table)
