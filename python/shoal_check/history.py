"""Each table's snapshots and data files, rebuilt from the lake's commit log."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

COMMIT_LOG_FILE = "commits.jsonl"
DESCRIPTOR_FILE = "lake.json"
ARCHIVE_DIRECTORY = "_archive"


@dataclass
class Snapshot:
    """A snapshot, and the widest interval of Unix time in which a reader could find it current."""

    index: int
    started_micros: int
    superseded_micros: int | None = None


@dataclass(frozen=True)
class DeleteFile:
    """Deletes rows by their value in `equality_column` or, without one, by their position."""

    relative_path: str
    added_index: int
    equality_column: str | None


@dataclass(slots=True)
class DataFile:
    """A file that belongs to the snapshots whose index is in [added_index, removed_index)."""

    relative_path: str
    added_index: int
    removed_index: int | None = None
    delete_files: tuple[DeleteFile, ...] = ()

    def find_path(self, lake_directory: Path) -> Path:
        return find_file(lake_directory, self.relative_path)


@dataclass
class TableHistory:
    """A linear history. `snapshots` is keyed by snapshot ID, in commit order."""

    snapshots: dict[str, Snapshot] = field(default_factory=dict)
    files: list[DataFile] = field(default_factory=list)
    _live_files: dict[str, DataFile] = field(default_factory=dict)

    def add_commit(self, commit: dict[str, Any]) -> None:
        index = len(self.snapshots)
        if self.snapshots:
            next(reversed(self.snapshots.values())).superseded_micros = commit["visible_micros"]
        self.snapshots[commit["snapshot_id"]] = Snapshot(index, commit["started_micros"])
        for path in commit["removed_files"]:
            self._live_files.pop(path).removed_index = index
        for path in commit["added_files"]:
            self._live_files[path] = DataFile(path, index)
            self.files.append(self._live_files[path])
        if record := commit.get("delete_file"):
            delete_file = DeleteFile(record["path"], index, record["equality_column"])
            for path in record["data_files"]:
                self._live_files[path].delete_files += (delete_file,)


def find_file(lake_directory: Path, relative_path: str) -> Path:
    """Return a file's path in its table or, after snapshot expiry, in the archive."""
    for directory in (lake_directory, lake_directory / ARCHIVE_DIRECTORY):
        if (path := directory / relative_path).exists():
            return path
    raise FileNotFoundError(f"data file {relative_path} is not in {lake_directory}")


def is_mixed_lake(lake_directory: Path) -> bool:
    path = lake_directory / DESCRIPTOR_FILE
    return path.exists() and json.loads(path.read_text())["spec"].get("benchmark") == "mixed"


def read_histories(lake_directory: Path) -> dict[str, TableHistory]:
    """Return the history of each `<namespace>.<table>`."""
    histories: defaultdict[str, TableHistory] = defaultdict(TableHistory)
    with (lake_directory / COMMIT_LOG_FILE).open(encoding="utf-8") as lines:
        for commit in map(json.loads, lines):
            histories[commit["table"]].add_commit(commit)
    return dict(histories)
