"""A node takes over only as many large plans at a time as its memory holds."""

import os
import signal
from contextlib import closing

import pytest
import requests
from local_nodes import LocalNodes, call_api, connect_postgres, run_query
from nodes import LOG_NAME, get_metric, wait_until
from test_ledger_retention import stop_nodes
from test_memory_limits import MIB, PREFIX, read_peak_bytes

QUERY_COUNT = 16
#: The plan has a copy of the parameter for each of its uses.
LARGE_PLAN_SQL = f"""SELECT {", ".join(f"(max(n) + {index})::text < $1" for index in range(30))}
    FROM generate_series(1, 1000000000000) t(n)"""


@pytest.fixture(scope="module")
def takeovers(binary_directory, tmp_path_factory) -> dict:
    """A small node takes over the queries of a large one, and each is cancelled once it runs."""
    tmp_path, states = tmp_path_factory.mktemp("takeovers"), []

    def list_ids() -> set[str]:
        return {it.name for it in tmp_path.glob("ledger/active/*") if "#" not in it.name}

    with LocalNodes(binary_directory, tmp_path, memory_limit="4GiB") as nodes:
        node = nodes.start_node(prefix=PREFIX)
        for _ in range(QUERY_COUNT):
            with closing(connect_postgres(node)) as connection:
                count = len(list_ids())
                connection.execute("SET shoal.takeover_timeout = 'off'")
                connection.pgconn.nonblocking = 0
                connection.pgconn.send_query_params(LARGE_PLAN_SQL.encode(), [b"x" * MIB])
                wait_until(lambda count=count: len(list_ids()) > count)
        ids = list_ids()
        os.kill(node["pid"], signal.SIGKILL)
        stop_nodes(nodes)

        nodes.memory_limit = "512MiB"
        node = nodes.start_node(prefix=PREFIX)
        wait_until(
            lambda: (
                "deferred a takeover" in (tmp_path / LOG_NAME).read_text()
                or get_metric(node, "shoal_takeovers_total") == QUERY_COUNT
            )
        )

        def cancel_resumed_queries() -> bool:
            for query_id in list(ids):
                if call_api(node, f"/v1/queries/{query_id}").json()["driver"] == node["id"]:
                    reply = requests.delete(f"http://{node['http']}/v1/queries/{query_id}")
                    states.append(reply.json()["state"])
                    ids.remove(query_id)
            return not ids

        first_count = get_metric(node, "shoal_takeovers_total")
        assert run_query(node, "SELECT 1") == [(1,)]
        wait_until(cancel_resumed_queries)
        return {"first_count": first_count, "states": states, "peak_bytes": read_peak_bytes(node)}


def test_takeovers_of_large_plans_wait_for_memory(takeovers):
    assert takeovers["first_count"] < len(takeovers["states"]) == QUERY_COUNT


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="CRASH-25: running plans exceed their counted size, in about half of the runs",
)
def test_resumed_large_plans_stay_within_the_memory_limit(takeovers):
    assert set(takeovers["states"]) == {"cancelled"}
    assert takeovers["peak_bytes"] < 512 * MIB
