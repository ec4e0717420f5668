"""Measures Trino's protocol on the table `events` of `python -m shoal_protocols`.

failover: both clients through HAProxy, while a node is killed or paused every 10 s.
cpu: a node's CPU time for each panel, through this protocol and through PostgreSQL's.
download: the seconds for the whole table, also from a Trino whose `lake.data.events` is that table.
"""

import argparse
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import psycopg
from pyiceberg.catalog.sql import SqlCatalog

from shoal_careless.watchdog import read_cpu_seconds
from shoal_check.cluster import (
    Cluster,
    find_free_address,
    get_binary_directory,
    is_listening,
    run_cluster,
    run_server,
)
from shoal_protocols.cases import EVENT_COLUMNS, create_table
from shoal_tpch import publish_table
from shoal_trino_clients.clients import Load, Outcome, run_java_client, run_python_client
from shoal_trino_clients.failover import Client, Nodes, run_failover

ROUND_COUNT = 3
THREAD_COUNT = 8
REPETITION_COUNT = 40
# These mean the same in the dialects of Trino, PostgreSQL and DuckDB.
PANELS = [
    "SELECT count(*), max(id) FROM data.events WHERE price > 50000",
    "SELECT id % 24, count(*), min(id) FROM data.events WHERE weight < 900 GROUP BY 1 ORDER BY 1",
    "SELECT customer, count(*) FROM data.events WHERE id < 200000 GROUP BY 1 ORDER BY 2 DESC, 1 "
    "LIMIT 200",
]


def create_warehouse(directory: Path, row_count: int) -> None:
    if not (directory / "data/events/metadata/version-hint.text").exists():
        catalog = SqlCatalog("main", uri="sqlite:///:memory:", warehouse=directory.as_uri())
        publish_table(create_table(catalog, "data.events", EVENT_COLUMNS, row_count))


@contextmanager
def run_store(directory: Path) -> Iterator[dict[str, str]]:
    """Yield the environment of a stand-in that has S3's latencies and the bucket `ledger`."""
    (directory / "ledger").mkdir()
    address = find_free_address()
    command = [str(get_binary_directory() / "shoal-store"), f"--root={directory}"]
    with run_server(
        [*command, f"--listen={address}", "--profile=s3"], lambda: is_listening(address)
    ):
        yield {
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "SHOAL_LOG": "error",
        }


def compute_answers(warehouse: Path) -> dict[str, list[list[object]]]:
    source = f"read_parquet('{warehouse}/data/events/data/*.parquet')"
    connection = duckdb.connect(config={"memory_limit": "1GiB"})
    relations = {
        sql: connection.execute(sql.replace("data.events", source)).fetchall() for sql in PANELS
    }
    return {sql: list(map(list, rows)) for sql, rows in relations.items()}


def run_postgres_client(cluster: Cluster, load: Load, is_pooled: bool) -> None:
    def run_statements(_: int) -> None:
        for statements in [load.statements] if is_pooled else [[it] for it in load.statements]:
            with psycopg.connect(cluster.get_dsn(user=load.user), autocommit=True) as connection:
                for sql in statements:
                    connection.execute(sql.encode(), prepare=False).fetchall()

    with ThreadPoolExecutor(load.thread_count) as pool:
        list(pool.map(run_statements, range(load.thread_count)))


def measure_cpu(cluster: Cluster, clients: dict[str, Client]) -> None:
    """The Python client connects for each query, and the Java client keeps its connection."""
    [node] = cluster.nodes
    runners: dict[str, Callable[[Load], list[Outcome] | None]] = {
        "PostgreSQL, new connections": partial(run_postgres_client, cluster, is_pooled=False),
        "PostgreSQL, one connection": partial(run_postgres_client, cluster, is_pooled=True),
        **clients,
    }
    print(
        f"| CPU ms a query, in each round | {' | '.join(runners)} |\n|---|{'---:|' * len(runners)}"
    )
    for index, sql in enumerate(PANELS, 1):
        load = Load(node["http"], [sql] * REPETITION_COUNT, thread_count=THREAD_COUNT)
        run_postgres_client(cluster, load, is_pooled=True)
        cells: dict[str, list[str]] = {name: [] for name in runners}
        for name, run_client in list(runners.items()) * ROUND_COUNT:
            start_seconds = read_cpu_seconds([node["pid"]])
            outcomes = run_client(load)
            if errors := {outcome.error for outcome in outcomes or []} - {None}:
                raise RuntimeError(f"{name}: {errors}")
            seconds = read_cpu_seconds([node["pid"]]) - start_seconds
            cells[name].append(f"{1000 * seconds / THREAD_COUNT / REPETITION_COUNT:.2f}")
        print(f"| Panel {index} | {' | '.join(map(', '.join, cells.values()))} |", flush=True)


def measure_downloads(
    addresses: dict[str, str], clients: dict[str, Client], row_count: int
) -> None:
    for _ in range(ROUND_COUNT):
        for client_name, run_client in clients.items():
            for name, address in addresses.items():
                [outcome] = run_client(Load(address, ["SELECT * FROM data.events"], "analyst"))
                if outcome.error or outcome.row_count != row_count:
                    raise RuntimeError(f"{name}: {outcome.row_count} rows, {outcome.error}")
                print(f"{client_name} from {name}: {outcome.seconds:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m shoal_trino_clients",
        description=__doc__,
        formatter_class=argparse.RawTextHelpFormatter,
    )
    parser.add_argument("measurement", choices=["failover", "cpu", "download"])
    parser.add_argument("directory", type=Path, help="keeps the generated table between runs")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=float, default=600, help="the duration of failover")
    parser.add_argument("--trino-lib", type=Path, help="a server's jars, for the Java client")
    parser.add_argument("--trino-address", help="HOST:PORT of a Trino to download from")
    options = parser.parse_args()

    warehouse = options.directory.resolve() / str(options.rows)
    create_warehouse(warehouse, options.rows)
    clients: dict[str, Client] = {"Python": run_python_client}
    if options.trino_lib:
        clients["Java"] = partial(run_java_client, library_directory=options.trino_lib)
    with TemporaryDirectory() as directory, run_store(Path(directory)) as environment:
        if options.measurement == "failover":
            arguments = [f"--catalog={warehouse.as_uri()}", "--ledger=s3://ledger/shoal"]
            nodes, answers = partial(Nodes, arguments, environment), compute_answers(warehouse)
            sys.exit(not run_failover(clients, answers, nodes, Path(directory), options.seconds))
        with run_cluster(
            warehouse.as_uri(),
            node_count=1,
            thread_count=3,
            memory_limit="4GiB",
            ledger_url="s3://ledger/shoal",
            environment=environment,
        ) as cluster:
            if options.measurement == "cpu":
                return measure_cpu(cluster, clients)
            addresses = {"Shoal": cluster.nodes[0]["http"], "Trino": options.trino_address}
            measure_downloads({k: v for k, v in addresses.items() if v}, clients, options.rows)


if __name__ == "__main__":
    main()
