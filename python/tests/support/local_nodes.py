"""Starts nodes, one by one and each with its own settings, on a warehouse and a ledger."""

import itertools
import os
import signal
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import requests

from support.nodes import TIMEOUT_SECONDS, get_metric, run_node, wait_until

PASSWORD = "password"
_QUERY_NUMBERS = itertools.count()


class LocalNodes(ExitStack):
    """The tables are files below `directory`, which may also be the root of an S3 stand-in."""

    def __init__(
        self,
        binary_directory: Path,
        directory: Path,
        root_url: str | None = None,
        memory_limit: str = "2GiB",
    ):
        super().__init__()
        self.memory_limit = memory_limit
        self.program, self.directory = binary_directory / "shoal", directory
        self.root_url = root_url or directory.as_uri()
        self.catalog_url = f"{self.root_url}/warehouse"
        self.config_path = directory / "shoal.toml"
        self.nodes: list[dict] = []
        for name in ["warehouse", "ledger"]:
            (directory / name).mkdir(parents=True, exist_ok=True)
        self.config_path.touch()

    def write_table(self, name: str, columns: dict, file_count: int = 1) -> None:
        table_directory = self.directory.joinpath("warehouse", *name.split("."))
        table_directory.mkdir(parents=True)
        for index in range(file_count):
            pq.write_table(pa.table(columns), table_directory / f"{index}.parquet", 20_000)

    def create_command(self, *arguments: str) -> list:
        command = [self.program, "node", "--threads=2", f"--memory-limit={self.memory_limit}"]
        command += [f"--catalog={self.catalog_url}", f"--ledger={self.root_url}/ledger"]
        command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
        return [*command, f"--config={self.config_path}", *arguments]

    def start_node(self, *arguments: str, environment=None, prefix=()) -> dict:
        command = [*prefix, *self.create_command(*arguments)]
        self.nodes.append(self.enter_context(run_node(command, self.directory, environment)))
        return self.nodes[-1]

    def wait_for_members(self) -> None:
        count = len(self.nodes)
        wait_until(
            lambda: all(get_metric(it, "shoal_cluster_members") == count for it in self.nodes)
        )

    def write_users(self, **users: str) -> None:
        """Give each user these TOML fields, and wait until the running nodes have reloaded."""
        counts = [get_metric(node, "shoal_config_reloads_total") for node in self.nodes]
        lines = [
            f'users.{name} = {{ password = "{PASSWORD}", {it} }}' for name, it in users.items()
        ]
        (self.directory / "next.toml").write_text("\n".join(lines))
        (self.directory / "next.toml").replace(self.config_path)
        for node, count in zip(self.nodes, counts, strict=True):
            os.kill(node["pid"], signal.SIGHUP)
            wait_until(lambda it=node, n=count: get_metric(it, "shoal_config_reloads_total") > n)


def connect_postgres(node: dict, user: str = "analyst") -> psycopg.Connection:
    return psycopg.connect(f"postgresql://{user}:{PASSWORD}@{node['pg']}/shoal", autocommit=True)


def run_query(node: dict, sql: str, user: str = "analyst") -> list[tuple]:
    with connect_postgres(node, user) as connection:
        return connection.execute(sql).fetchall()


def make_distinct(sql: str) -> str:
    """Return `sql` with a unique comment, so that it shares no other query's execution.

    The comment follows the first word, since a statement's text excludes the comments around it.
    """
    keyword, rest = sql.split(maxsplit=1)
    return f"{keyword} /* {next(_QUERY_NUMBERS)} */ {rest}"


def call_api(node: dict, path: str, user: str = "analyst", **body) -> requests.Response:
    """Send a POST if there is a `body`, and otherwise a GET."""
    options = {"auth": (user, PASSWORD), "json": body or None, "timeout": TIMEOUT_SECONDS}
    return requests.request("POST" if body else "GET", f"http://{node['http']}{path}", **options)


def submit_query(node: dict, sql: str, user: str = "analyst", **fields) -> str:
    response = call_api(node, "/v1/queries", user, sql=sql, **fields)
    assert response.status_code == 202, response.text
    return response.json()["query_id"]


def is_ready(node: dict) -> bool:
    return call_api(node, "/health/ready").ok
