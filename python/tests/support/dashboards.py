"""A lake that changes in every way, and nodes whose answers are compared with uncached ones.

SHOAL_REFRESH_SEED selects another run.
"""

import os
import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from itertools import count
from pathlib import Path
from random import Random

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.types import LongType

from shoal_tpch import commit_deletes
from shoal_tpch.warehouse import create_catalog
from support.nodes import get_metric, run_node, wait_until

SEED = int(os.environ.get("SHOAL_REFRESH_SEED", "0"))
#: Enough files for groups. Each holds an hour.
FILE_COUNT = 150
ROWS_PER_FILE = 6
#: Too many to be embedded in the fragment, so that they are read by a stage of their own.
REGION_FILE_COUNT = 33
START_TIME = datetime(2026, 3, 1, tzinfo=UTC)


class Lake:
    """A fact table and two dimensions. Files have predictable names and sizes."""

    def __init__(self, directory: Path, random: Random) -> None:
        self.directory, self.random = directory, random
        self.catalog = create_catalog(directory.as_uri())
        self.catalog.create_namespace("db")
        self.versions = {}
        self.create_facts()
        self.change_dimensions()

    def write_file(self, path: str, columns: dict) -> str:
        file = self.directory / "db" / path
        file.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns), file, compression="none", use_dictionary=False)
        return file.as_uri()

    def write_facts(self, index: int, hour: int) -> str:
        rows = range(ROWS_PER_FILE)
        columns = {
            "id": [index * ROWS_PER_FILE + row for row in rows],
            "at": [START_TIME + timedelta(hours=hour + row / ROWS_PER_FILE) for row in rows],
            "kind": [self.random.randrange(4) for _ in rows],
            "amount": [self.random.randrange(1000) for _ in rows],
        }
        return self.write_file(f"facts/data/{index:04}.parquet", columns)

    def recreate_table(self, name: str, urls: Iterator[str]):
        if self.catalog.table_exists(("db", name)):
            self.catalog.drop_table(("db", name))
            shutil.rmtree(self.directory / "db" / name)
        files = list(urls)
        table = self.catalog.create_table(("db", name), pq.read_schema(files[0]))
        table.add_files(files)
        self.versions[name] = count(1)
        self.publish_table(table)
        return table

    def publish_table(self, table) -> None:
        source = Path(table.metadata_location.removeprefix("file://"))
        version = next(self.versions[table.name()[-1]])
        source.with_name(f"v{version}.metadata.json").hardlink_to(source)

    def create_facts(self) -> None:
        urls = (self.write_facts(hour, hour) for hour in range(FILE_COUNT))
        self.facts, self.file_indexes = self.recreate_table("facts", urls), count(FILE_COUNT)

    def change_dimensions(self) -> None:
        def write_rows(path: str, kinds: range) -> str:
            labels = [self.random.choice("abcdef") for _ in kinds]
            return self.write_file(path, {"kind": kinds, "label": labels})

        self.recreate_table("kinds", (write_rows("kinds/data/a.parquet", range(4)) for _ in [0]))
        paths = (f"regions/data/{index}.parquet" for index in range(REGION_FILE_COUNT))
        urls = (write_rows(path, range(kind, kind + 1)) for kind, path in enumerate(paths))
        self.recreate_table("regions", urls)

    def append_late_rows(self) -> None:
        hour = self.random.randrange(FILE_COUNT)
        self.facts.add_files(
            [self.write_facts(next(self.file_indexes), hour)], check_duplicate_files=False
        )

    def choose_file_url(self) -> str:
        return f"{self.facts.location()}/data/{self.random.randrange(20, 120):04}.parquet"

    def delete_keys(self) -> None:
        ids = self.random.sample(range(FILE_COUNT * ROWS_PER_FILE), 30)
        commit_deletes(self.facts, pa.table({"id": ids}), [1])

    def delete_positions(self) -> None:
        commit_deletes(
            self.facts, pa.table({"file_path": [self.choose_file_url()] * 2, "pos": [1, 4]})
        )

    def rewrite_file(self) -> None:
        url, io = self.choose_file_url(), self.facts.io
        manifests = self.facts.current_snapshot().manifests(io)
        files = [entry.data_file for it in manifests for entry in it.fetch_manifest_entry(io)]
        with (
            self.facts.transaction() as transaction,
            transaction.update_snapshot().overwrite() as update,
        ):
            for file in files:
                if file.file_path == url:
                    update.delete_data_file(file)
        self.append_late_rows()

    def roll_back(self) -> None:
        if parent_id := self.facts.current_snapshot().parent_snapshot_id:
            self.facts.manage_snapshots().rollback_to_snapshot(parent_id).commit()

    def swap_column_names(self) -> None:
        for old_name, new_name in ("kind", "other"), ("amount", "kind"), ("other", "amount"):
            self.facts.update_schema().rename_column(old_name, new_name).commit()

    def replace_column(self) -> None:
        self.facts.update_schema().delete_column("amount").commit()
        self.facts.update_schema().add_column("amount", LongType()).commit()


class Dashboard:
    """Two nodes with caches, and a reference node that has its own ledger."""

    def __init__(
        self, stack: ExitStack, binary: Path, directory: Path, *arguments: str, lake_type=Lake
    ) -> None:
        self.stack, self.binary, self.directory = stack, binary, directory
        self.random = Random(SEED)
        self.arguments = arguments
        self.lake = lake_type(directory / "warehouse", self.random)
        self.minutes = count(0, 7)
        self.reference, _ = self.start_node("reference", "db.*", "--test-switch=no-caches")
        self.nodes = [self.start_node("ledger", "db.*", *arguments) for _ in range(2)]
        wait_until(lambda: get_metric(self.nodes[0][0], "shoal_cluster_members") == 2)

    def start_node(self, ledger_name: str, grant: str, *arguments: str) -> tuple[dict, ExitStack]:
        config, ledger = self.directory / "shoal.toml", self.directory / ledger_name
        ledger.mkdir(exist_ok=True)
        user = f'password = "password"\nworkload_class = "dashboard"\ntables = ["{grant}"]'
        config.write_text(f"[users.viewer]\n{user}")
        command = [self.binary, "node", f"--config={config}", f"--ledger={ledger.as_uri()}"]
        command += [f"--catalog={self.lake.directory.as_uri()}", "--threads=2", *arguments]
        command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
        process = self.stack.enter_context(ExitStack())
        return process.enter_context(run_node(command, self.directory)), process

    def replace_node(self, grant: str = "db.*") -> None:
        self.nodes.pop(0)[1].close()
        self.nodes.append(self.start_node("ledger", grant, *self.arguments))

    def advance_range(self) -> str:
        start = START_TIME + timedelta(minutes=next(self.minutes))
        return f"at >= '{start}' AND at < '{start + timedelta(hours=135)}'"

    def refresh_panels(self, panels: list[str], time_zone: str = "UTC") -> None:
        condition = self.advance_range()
        for sql in (panel.format(range=condition) for panel in panels):
            node, _ = self.random.choice(self.nodes)
            rows, expected = (run_query(it, sql, time_zone) for it in (node, self.reference))
            assert rows == expected, (sql, set(rows) - set(expected), set(expected) - set(rows))

    def sum_metric(self, name: str) -> float:
        return sum(get_metric(node, name) for node, _ in self.nodes)

    def measure_refresh(self, panel: str, metric_name: str) -> float:
        """Return by how much one refresh increases a metric."""
        start_value = self.sum_metric(metric_name)
        self.refresh_panels([panel])
        return self.sum_metric(metric_name) - start_value


def connect_viewer(node: dict) -> psycopg.Connection:
    return psycopg.connect(f"postgresql://viewer:password@{node['pg']}/shoal", autocommit=True)


def run_query(node: dict, sql: str, time_zone: str = "UTC") -> list[tuple]:
    with connect_viewer(node) as connection:
        connection.execute(f"SET TimeZone = '{time_zone}'")
        return sorted(connection.execute(sql).fetchall(), key=str)
