"""The other users: dashboards, an analyst with a small query, and one who lists the queries."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

import psycopg

from shoal_check.cluster import Cluster

TICK_SECONDS = 0.1
TIMEOUT = "30s"


def _create_dashboard_query(generator: random.Random) -> str:
    return f"""SELECT carrier_name, count(*), sum(freight_charge)
        FROM freight.shipments JOIN freight.carriers USING (carrier_id)
        WHERE created_at >= '2026-06-20' AND weight_kg > {generator.uniform(0, 50):.4f}
        GROUP BY 1 ORDER BY 3 DESC LIMIT 10"""


# For each user: the ticks between two queries, and their text.
USERS: dict[str, tuple[int, Callable[[random.Random], str]]] = {
    "dashboard": (2, _create_dashboard_query),
    "small": (5, lambda _: "SELECT count(*), max(city) FROM freight.locations"),
    "listing": (10, lambda _: "SELECT count(*) FROM system.queries WHERE state = 'running'"),
}


@dataclass
class Observations:
    """The latencies of each user's queries, and the errors of all."""

    seconds: dict[str, list[float]] = field(default_factory=lambda: {user: [] for user in USERS})
    errors: list[str] = field(default_factory=list)


@contextmanager
def run_bystanders(cluster: Cluster) -> Iterator[Observations]:
    """Send queries in an open loop. The observations are complete once the block has ended."""
    observations, stop, generator = Observations(), threading.Event(), random.Random()

    def run_query(user: str, node_index: int, sql: str) -> None:
        start = time.monotonic()
        dsn, options = cluster.get_dsn(node_index, user), f"-c statement_timeout={TIMEOUT}"
        try:
            with psycopg.connect(dsn, autocommit=True, options=options) as connection:
                connection.execute(sql)
        except psycopg.Error as error:
            observations.errors.append(f"{user}: {error.sqlstate}: {error}")
        observations.seconds[user].append(time.monotonic() - start)

    def send_queries() -> None:
        with ThreadPoolExecutor(256) as pool:
            tick = 0
            while tick == 0 or not stop.wait(TICK_SECONDS):
                for user, (period, create_query) in USERS.items():
                    if tick % period == 0:
                        node_index = generator.randrange(len(cluster.nodes))
                        pool.submit(run_query, user, node_index, create_query(generator))
                tick += 1

    thread = threading.Thread(target=send_queries)
    thread.start()
    try:
        yield observations
    finally:
        stop.set()
        thread.join()
