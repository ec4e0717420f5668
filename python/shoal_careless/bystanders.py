"""The other users: dashboards, an analyst with a small query, and one who lists the queries."""

import multiprocessing
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from urllib.request import Request, urlopen

import psycopg

from shoal_careless.clients import collect_query_ids
from shoal_check.cluster import Cluster

TICK_SECONDS = 0.1
TIMEOUT = "30s"
#: The profile of a query that takes longer is kept.
SLOW_QUERY_SECONDS = 0.5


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
    """The latencies of each user's queries, and the errors and slow queries' profiles of all."""

    seconds: dict[str, list[float]] = field(default_factory=lambda: {user: [] for user in USERS})
    errors: list[str] = field(default_factory=list)
    profiles: list[str] = field(default_factory=list)


@contextmanager
def run_bystanders(cluster: Cluster) -> Iterator[Observations]:
    """Send queries in an open loop. The observations are complete once the block has ended.

    They come from another process, so that they never wait for this one's interpreter lock.
    """
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__])
    pipe, child_pipe = context.Pipe()
    nodes = [(cluster.get_dsn(it), cluster.get_http_url(it)) for it in range(len(cluster.nodes))]
    process = context.Process(target=_send_queries, args=(nodes, child_pipe))
    process.start()
    child_pipe.close()
    observations = pipe.recv()
    try:
        yield observations
    finally:
        pipe.send("stop")
        vars(observations).update(vars(pipe.recv()))
        process.join()


def _send_queries(nodes: list[tuple[str, str]], pipe: Connection) -> None:
    """Send the observations through `pipe` at the start, and again after receiving from it."""
    observations, generator, tick = Observations(), random.Random(), 0
    pipe.send(observations)
    with ThreadPoolExecutor(256) as pool:
        while tick == 0 or not pipe.poll(TICK_SECONDS):
            for user, (period, create_query) in USERS.items():
                if tick % period == 0:
                    sql = create_query(generator)
                    pool.submit(_run_query, observations, user, sql, *generator.choice(nodes))
            tick += 1
    pipe.send(observations)


def _run_query(observations: Observations, user: str, sql: str, dsn: str, http_url: str) -> None:
    start, query_ids = time.monotonic(), []
    options = f"-c statement_timeout={TIMEOUT}"
    try:
        with psycopg.connect(dsn, user=user, autocommit=True, options=options) as connection:
            query_ids = collect_query_ids(connection)
            connection.execute(sql)
    except psycopg.Error as error:
        observations.errors.append(f"{user}: {error.sqlstate}: {error}")
    seconds = time.monotonic() - start
    observations.seconds[user].append(seconds)
    if seconds > SLOW_QUERY_SECONDS and query_ids:
        url = f"{http_url}/v1/queries/{query_ids[0]}/profile"
        request = Request(url, headers={"Accept": "text/plain"})
        with suppress(OSError), urlopen(request, timeout=5) as response:
            observations.profiles.append(f"{user}, {seconds:.3f} s: {response.read().decode()}")
