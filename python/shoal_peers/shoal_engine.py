"""A Shoal cluster on the stand-in, with the ledger on it too."""

import re
import sys
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import count
from typing import Any
from urllib.request import urlopen

import psycopg

from shoal_check.cluster import Cluster, run_cluster
from shoal_peers.workspace import CORE_COUNT, WAREHOUSE_URL, Workspace, create_store_environment

SHOAL_ENGINES = ("shoal", "shoal-cold", "shoal-small-cache", "shoal-no-cache")
MAX_RESUBMISSION_COUNT = 100
RESUBMISSION_DELAY_SECONDS = 0.1


class Shoal:
    def __init__(self, cluster: Cluster, has_fragment_cache: bool) -> None:
        self._cache_setting = f"shoal.fragment_cache = {has_fragment_cache}"
        self._cluster = cluster
        self._query_numbers = count()
        self.pids = [node["pid"] for node in cluster.nodes]

    def run_query(self, sql: str, namespace: str) -> list[tuple[Any, ...]]:
        node_index = next(self._query_numbers) % len(self.pids)
        dsn = self._cluster.get_dsn(node_index, "analyst" if namespace == "tpch" else "dashboard")
        with psycopg.connect(dsn, autocommit=True, sslmode="disable") as connection:
            connection.execute(f"SET search_path = {namespace}; SET {self._cache_setting}")
            for _ in range(MAX_RESUBMISSION_COUNT):
                try:
                    return connection.execute(sql).fetchall()
                except psycopg.errors.InsufficientResources as error:
                    print(f"shoal: resubmitting after a refusal: {error}", file=sys.stderr)
                    time.sleep(RESUBMISSION_DELAY_SECONDS)
            return connection.execute(sql).fetchall()

    def count_fetched_bytes(self) -> float:
        """Return the bytes of data files that the nodes have read from the store."""
        total = 0.0
        for index in range(len(self.pids)):
            with urlopen(f"{self._cluster.get_http_url(index)}/metrics") as response:
                text = response.read().decode()
            total += sum(map(float, re.findall(r"\nshoal_scan_fetched_bytes_total (\S+)", text)))
        return total


def get_thread_count(workspace: Workspace) -> int:
    return max(CORE_COUNT // int(workspace.options.shoal_nodes), 1)


def get_memory_limit(workspace: Workspace) -> str:
    return f"{workspace.options.memory_gib * 1024 // workspace.options.shoal_nodes}MiB"


@contextmanager
def run_shoal(workspace: Workspace, node_arguments: Sequence[str]) -> Iterator[Shoal]:
    with run_cluster(
        WAREHOUSE_URL,
        node_count=workspace.options.shoal_nodes,
        thread_count=get_thread_count(workspace),
        memory_limit=get_memory_limit(workspace),
        ledger_url=f"s3://ledger/{uuid.uuid4()}",
        environment=create_store_environment(workspace.store_url),
        node_arguments=node_arguments,
    ) as cluster:
        # Only mixed runs never repeat a query. Cached results would answer most of the others.
        yield Shoal(cluster, has_fragment_cache=workspace.is_mixed)
