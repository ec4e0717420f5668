"""Open bugs of crashes, drains and upgrades. Each test is expected to fail."""

import os
import re
import signal
import time

import psycopg
import pytest

from faults.test_hand_offs import ENDLESS_QUERY, get_status, has_exited
from ledger.test_ledger_retention import age_records, stop_nodes
from support.local_nodes import LocalNodes, connect_postgres, submit_query
from support.nodes import wait_until


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes


@pytest.mark.xfail(
    strict=True, raises=psycopg.OperationalError, reason="PROM-16: drivers do not reattach"
)
def test_client_that_knows_two_nodes_outlasts_the_crash_of_one(nodes):
    first, second = nodes.start_node(), nodes.start_node()
    nodes.wait_for_members()
    with psycopg.connect(f"postgresql://analyst@{first['pg']},{second['pg']}/shoal") as connection:
        connection.execute("DECLARE numbers CURSOR FOR SELECT * FROM generate_series(1, 2)")
        assert connection.execute("FETCH 1 FROM numbers").fetchall() == [(1,)]
        os.kill(first["pid"], signal.SIGKILL)
        wait_until(lambda: has_exited(first))

        assert connection.execute("FETCH 1 FROM numbers").fetchall() == [(2,)]


@pytest.mark.xfail(strict=True, raises=psycopg.OperationalError, reason="PROM-16: a drain has 20 s")
def test_drain_lets_a_slow_cursor_finish(nodes):
    node, row_count = nodes.start_node(), 40
    with connect_postgres(node) as connection, connection.transaction():
        connection.execute(f"DECLARE c CURSOR FOR SELECT * FROM generate_series(1, {row_count})")
        os.kill(node["pid"], signal.SIGTERM)
        for expected in range(1, row_count + 1):
            time.sleep(1)
            assert connection.execute("FETCH 1 FROM c").fetchall() == [(expected,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PROM-16: only its own version can run a plan"
)
def test_query_outlasts_the_last_node_of_its_version(nodes):
    query_id = submit_query(nodes.start_node(), ENDLESS_QUERY)
    stop_nodes(nodes)
    record = nodes.directory / "ledger/active" / query_id
    version = rb'(?<="engine_version":")[^"]*'
    record.write_bytes(re.sub(version, b"other", record.read_bytes(), count=1))
    age_records([record, *nodes.directory.glob("ledger/progress/*/*.checkpoint")], 30)
    node = nodes.start_node()

    wait_until(
        lambda: (
            (it := get_status(node, query_id))["state"] != "running" or it["driver"] == node["id"]
        )
    )

    assert get_status(node, query_id)["state"] == "running"
