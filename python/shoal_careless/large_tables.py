"""Writes the tables of `large_statements.py`. Most of their files are hard links."""

import json
import os
import shutil
import uuid
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake

DELTA_TABLE_COUNT = 24
DELTA_VERSION_COUNT = 30
FILES_PER_COMMIT = 20_000
FIRST_SNAPSHOT_ID = 10**17


def write_tables(directory: Path, scale: int) -> None:
    """Write the namespace `directory`."""
    indexes = np.arange(1_000_000)
    flags = {f"is_delivered_on_time_{it}": indexes % (it + 2) == 0 for it in range(20)}
    _write_links(directory / "flags", pa.table(flags), 2 * scale)
    _write_links(directory / "late", pa.table({"is_late": indexes % 10 == 0}), 30 * scale)
    _write_links(directory / "tenants", pa.table({"tenant": indexes % 10 * 0.5}), scale)
    _write_links(directory / "files", pa.table({"id": [1]}), 60_000 * scale)
    indexes = np.arange(1_500_000 * scale)
    texts = pc.utf8_lpad(pa.array(indexes).cast("large_string"), 60, "0")
    networks = {"low": indexes * 256, "high": indexes * 256 + 255, "owner": texts}
    _write_links(directory / "networks", pa.table(networks), 1)
    _write_delta_tables(directory, 10 * scale)


def _write_links(directory: Path, rows: pa.Table, file_count: int) -> None:
    directory.mkdir(parents=True)
    for index in range(file_count):
        # A file system limits the links of one file.
        if index % 50_000 == 0:
            pq.write_table(
                rows, source := directory / f"{index}.parquet", 100_000, compression="zstd"
            )
        else:
            (directory / f"{index}.parquet").hardlink_to(source)


def _write_delta_tables(directory: Path, commit_count: int) -> None:
    """Only the row with the ID -1 has a file. The last versions each add one file."""

    def write_commit(version: int, file_count: int) -> Path:
        bounds = {"numRecords": 1, "minValues": {"id": 1}, "maxValues": {"id": 1}}
        add = {"partitionValues": {}, "size": 1000, "modificationTime": version}
        add |= {"dataChange": True, "stats": json.dumps(bounds)}
        paths = (f"part-00000-{uuid.uuid4()}-c000.snappy.parquet" for _ in range(file_count))
        commit = table / f"_delta_log/{version:020}.json"
        commit.write_text("\n".join(json.dumps({"add": add | {"path": it}}) for it in paths))
        return commit

    write_deltalake(table := directory / "delta_0", pa.table({"id": [-1]}))
    commits = [write_commit(1 + it, FILES_PER_COMMIT) for it in range(commit_count)]
    DeltaTable(table).create_checkpoint()
    for commit in commits[:-1]:
        commit.unlink()
    for index in range(1 + DELTA_VERSION_COUNT):
        write_commit(commit_count + 1 + index, 1)
    for index in range(1, DELTA_TABLE_COUNT):
        shutil.copytree(table, directory / f"delta_{index}", copy_function=os.link)


def add_earlier_snapshots(table_directory: Path, snapshot_count: int) -> None:
    """Give the only snapshot of an Iceberg table in the Hadoop layout that many ancestors."""
    metadata = json.loads((table_directory / "metadata/v1.metadata.json").read_text())
    (current,) = metadata["snapshots"]
    ancestors = [
        current
        | {"snapshot-id": FIRST_SNAPSHOT_ID + index}
        | {"timestamp-ms": current["timestamp-ms"] - (snapshot_count - index) * 60_000}
        | ({"parent-snapshot-id": FIRST_SNAPSHOT_ID + index - 1} if index else {})
        for index in range(snapshot_count)
    ]
    current["parent-snapshot-id"] = ancestors[-1]["snapshot-id"]
    metadata["snapshots"] = snapshots = [*ancestors, current]
    keys = ("snapshot-id", "timestamp-ms")
    metadata["snapshot-log"] = [{key: it[key] for key in keys} for it in snapshots]
    (table_directory / "metadata/v2.metadata.json").write_text(json.dumps(metadata))
