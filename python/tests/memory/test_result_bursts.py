"""Many clients that ask for saved results at once, as after a failover, fit in a node's memory."""

import json
from contextlib import closing
from http.client import HTTPConnection

import pytest
import requests

from memory.test_memory_limits import MIB, PREFIX, read_peak_bytes
from support.local_nodes import LocalNodes, run_query, submit_query
from support.nodes import TIMEOUT_SECONDS

CLIENT_COUNT = 900
LIMIT_MIB = 512
INLINE_ROWS = "SELECT n, repeat('x', 1000) || n FROM generate_series(1, 900) t (n)"


@pytest.mark.parametrize(
    ("profile", "bytes_per_second"), [("instant", None), ("s3", None), ("instant", 400_000)]
)
def test_simultaneous_lookups_stay_within_the_memory_limit(
    binary_directory, start_stand_in, profile, bytes_per_second
):
    with (
        start_stand_in(profile) as store,
        LocalNodes(binary_directory, store.root, "s3:/", f"{LIMIT_MIB}MiB") as cluster,
    ):
        node = cluster.start_node(environment=store.get_environment(), prefix=PREFIX)
        query_id = submit_query(node, INLINE_ROWS)
        run_query(node, f"SELECT * FROM query_result('{query_id}')")
        clients = [
            cluster.enter_context(closing(HTTPConnection(node["http"], timeout=TIMEOUT_SECONDS)))
            for _ in range(CLIENT_COUNT)
        ]
        for client in clients:
            client.connect()
        if bytes_per_second:
            change = {"bytes_per_second": bytes_per_second}
            requests.put(f"{store.endpoint}/_shoal/profile", json=change).raise_for_status()

        for client in clients:
            client.request("GET", f"/v1/queries/{query_id}")

        assert {json.load(client.getresponse()).get("state") for client in clients} == {"succeeded"}
        assert read_peak_bytes(node) < LIMIT_MIB * MIB
