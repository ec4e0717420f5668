"""A node takes over a large plan only if its memory holds that beside its other plans."""

import os
import signal
import time
from contextlib import closing
from pathlib import Path

import pytest

from ledger.test_ledger_retention import stop_nodes
from memory.test_memory_limits import MIB, PREFIX, read_peak_bytes
from support.local_nodes import LocalNodes, call_api, connect_postgres
from support.nodes import LOG_NAME, get_metric, wait_until

#: Three copies fit in a quarter of 512 MiB, but not with their reserve beside another plan.
LARGE_PLAN_MIB = 40
OVERSIZED_PLAN_MIB = 120


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes
        kill_nodes(nodes)


def start_node(nodes: LocalNodes, memory_limit: str) -> dict:
    nodes.memory_limit = memory_limit
    return nodes.start_node(prefix=PREFIX)


def kill_nodes(nodes: LocalNodes) -> None:
    for node in nodes.nodes:
        os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)


def start_endless_query(nodes: LocalNodes, plan_mib: int, takeover_timeout: str = "off") -> Path:
    """Return the accept record. The plan has a copy of the parameter for each of its uses."""

    def list_records() -> set[Path]:
        return {it for it in nodes.directory.glob("ledger/active/*") if "#" not in it.name}

    columns = ", ".join(f"(max(n) + {index})::text < $1" for index in range(plan_mib))
    sql = f"SELECT {columns} FROM generate_series(1, 1000000000000) t(n)"
    with closing(connect_postgres(nodes.nodes[-1])) as connection:
        connection.execute(f"SET shoal.takeover_timeout = '{takeover_timeout}'")
        earlier_records = list_records()
        connection.pgconn.nonblocking = 0
        connection.pgconn.send_query_params(sql.encode(), [b"x" * MIB])
        wait_until(lambda: list_records() - earlier_records)
    [record] = list_records() - earlier_records
    return record


def defer_takeover(nodes: LocalNodes, takeover_timeout: str) -> tuple[dict, str]:
    """Return a node that has deferred the takeover of a query, and the API path of that query."""
    start_node(nodes, "4GiB")
    record = start_endless_query(nodes, LARGE_PLAN_MIB, takeover_timeout)
    kill_nodes(nodes)
    # The node must not find the record before it has a plan of its own.
    hidden_record = record.rename(nodes.directory / record.name)
    node = start_node(nodes, "512MiB")
    start_endless_query(nodes, 1)
    hidden_record.rename(record)
    wait_until(lambda: "deferred a takeover" in (nodes.directory / LOG_NAME).read_text())
    return node, f"/v1/queries/{record.name}"


def test_takeovers_of_large_plans_wait_for_memory(nodes):
    small_node, path = defer_takeover(nodes, "off")
    assert call_api(small_node, path).json()["state"] == "running"
    assert get_metric(small_node, "shoal_takeovers_total") == 0

    large_node = start_node(nodes, "4GiB")
    wait_until(lambda: get_metric(large_node, "shoal_takeovers_total") > 0)


def test_deferred_takeover_ends_at_the_takeover_timeout(nodes):
    node, path = defer_takeover(nodes, "8s")

    wait_until(lambda: call_api(node, path).json()["state"] != "running")

    assert "shoal.takeover_timeout" in call_api(node, path).json()["error"]["message"]
    assert get_metric(node, "shoal_takeovers_total") == 0


def test_plan_that_a_node_cannot_run_is_left_to_a_larger_node(nodes):
    start_node(nodes, "4GiB")
    record = start_endless_query(nodes, OVERSIZED_PLAN_MIB)
    kill_nodes(nodes)
    small_node = start_node(nodes, "512MiB")
    wait_until(lambda: "over half of --memory-limit" in (nodes.directory / LOG_NAME).read_text())

    large_node = start_node(nodes, "4GiB")
    wait_until(lambda: get_metric(large_node, "shoal_takeovers_total") > 0)
    assert get_metric(small_node, "shoal_takeovers_total") == 0
    assert read_peak_bytes(small_node) < 512 * MIB
    assert call_api(large_node, f"/v1/queries/{record.name}").json()["state"] == "running"


@pytest.mark.parametrize("plan_mib", [LARGE_PLAN_MIB, 80])
def test_resumed_plan_within_its_share_runs_within_the_memory_limit(nodes, plan_mib):
    start_node(nodes, "4GiB")
    record = start_endless_query(nodes, plan_mib)
    kill_nodes(nodes)
    node = start_node(nodes, "512MiB")

    wait_until(lambda: get_metric(node, "shoal_takeovers_total") > 0)
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        status = call_api(node, f"/v1/queries/{record.name}").json()
        assert status.get("state") == "running", status
        assert read_peak_bytes(node) < 512 * MIB
        time.sleep(0.5)
