"""A phase without other faults: a rolling restart under pooled clients, and careless queries."""

import threading
from collections import Counter
from contextlib import closing
from functools import partial
from pathlib import Path
from random import Random

import psycopg

from shoal_faults.client import USER
from shoal_faults.node_faults import fail_node
from shoal_faults.processes import LEDGER_URL, Cluster, Node, get_object_path
from shoal_faults.record import CORRECT_ROWS, CarelessQuery, PooledClient, Recorder
from shoal_faults.tasks import TaskGroup, wait_until

#: The validation query of each pooled client, if it has one, and the rows of each of its queries.
POOLED_CLIENTS = [("", 7), (";", 7), ("SELECT 1", 7), (None, 7)] * 2 + [("SELECT 1", 50_000)]
POOLED_SQL = """SELECT repeat('x', 200) || n FROM generate_series(1, %s) t (n)
    WHERE EXISTS (SELECT 1 FROM faults.shippers WHERE segment <> '')"""
POOLED_QUERIES_PER_SECOND = 50
DRAIN_GAP_SECONDS = 1

#: Each query and its error. The first fails at its last row, after it has written result files.
CARELESS_QUERIES = [
    (
        "SELECT repeat('x', 200) || n, 1 / (n - 100000) FROM generate_series(1, 100000) t (n)",
        "22012",
    ),
    (
        """SELECT max(cardinality(a)) FROM
        (SELECT array_agg(n) OVER () a FROM generate_series(1, 100000) t (n)) u""",
        "53200",
    ),
]
DELETION_TIMEOUT_SECONDS = 30


def _connect(cluster: Cluster, random: Random) -> psycopg.Connection:
    """Try the nodes in a random order, as libpq does with several hosts."""
    return _connect_in_order(random.sample(cluster.nodes, len(cluster.nodes)))


def _connect_in_order(nodes: list[Node]) -> psycopg.Connection:
    hosts = ",".join(node.addresses["postgres"] for node in nodes)
    return psycopg.connect(f"postgresql://{USER}@{hosts}/shoal", autocommit=True)


def record_rolling_restart(cluster: Cluster, recorder: Recorder, drain_count: int) -> None:
    """Drain and replace `drain_count` nodes in turn."""
    clients = TaskGroup()
    try:
        for seed, (validation_sql, row_count) in enumerate(POOLED_CLIENTS):
            arguments = (clients.stop, Random(seed), validation_sql, row_count)
            clients.start_task(partial(_run_pooled_client, cluster, recorder, *arguments))
        for index in range(drain_count):
            clients.stop.wait(DRAIN_GAP_SECONDS)
            node = cluster.nodes[index % len(cluster.nodes)]
            fail_node(cluster, recorder, clients.stop, node, "drain", 0, None)
    finally:
        clients.join_tasks()


def _run_pooled_client(
    cluster: Cluster,
    recorder: Recorder,
    stop: threading.Event,
    random: Random,
    validation_sql: str | None,
    row_count: int,
) -> None:
    outcomes: Counter[str] = Counter()
    # The first node is drained first, so each client meets a drain in a cluster of any size.
    connection = _connect_in_order(cluster.nodes)
    while not stop.wait(random.expovariate(POOLED_QUERIES_PER_SECOND)) or not outcomes:
        try:
            try:
                if validation_sql is not None:
                    connection.execute(validation_sql)
            except psycopg.errors.AdminShutdown:
                connection = _connect(cluster, random)
            count = connection.execute(POOLED_SQL, [row_count]).rowcount
            outcomes[CORRECT_ROWS if count == row_count else f"{count} rows"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate or str(error)] += 1
            connection.close()
            connection = _connect(cluster, random)
    connection.close()
    recorder.add_event(PooledClient(validation_sql, outcomes))


def record_careless_queries(cluster: Cluster, recorder: Recorder, output_directory: Path) -> None:
    results_directory = get_object_path(output_directory, f"{LEDGER_URL}/files")
    earlier_paths = set(results_directory.rglob("*.arrows.zst"))

    def list_new_files() -> list[str]:
        return [path.name for path in set(results_directory.rglob("*.arrows.zst")) - earlier_paths]

    for seed, (sql, expected_error_code) in enumerate(CARELESS_QUERIES):
        error_code = None
        with closing(_connect(cluster, Random(seed))) as connection:
            try:
                connection.execute(sql)
            except psycopg.Error as error:
                error_code = error.sqlstate or str(error)
        wait_until(lambda: not list_new_files(), DELETION_TIMEOUT_SECONDS)
        recorder.add_event(CarelessQuery(sql, expected_error_code, error_code, list_new_files()))
