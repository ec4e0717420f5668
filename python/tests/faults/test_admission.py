"""Dashboard queries whose cost no estimate foresees. The simulator covers their latency."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from support.local_nodes import LocalNodes, call_api, connect_postgres
from support.nodes import get_metric, wait_until

#: Only its literal decides its cost, which arises before its last stage.
PANEL_QUERY = """SELECT count(*) FROM db.t
    WHERE id < (SELECT sum(n % 7) FROM generate_series(1, {}) series (n))"""
ACCEPT_METRIC = r'shoal_ledger_writes_total\{record="accept"\}'
SETTINGS = {"shoal.workload_class": "dashboard"}


def test_burst_that_proves_heavy_is_refused_without_a_record(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"id": range(10)}, file_count=4)
        node = nodes.start_node("--threads=1")

        def submit_panel(row_count: int):
            sql = PANEL_QUERY.format(row_count)
            return call_api(node, "/v1/queries", sql=sql, settings=SETTINGS)

        assert {submit_panel(count).status_code for count in range(10**6, 10**6 + 30)} == {202}
        earlier_accept_count = get_metric(node, ACCEPT_METRIC)
        with ThreadPoolExecutor(28) as pool:
            # Each query has an identical one, which waits for its admission.
            responses = list(pool.map(submit_panel, [10**12 + it // 2 for it in range(28)]))

        accepted_ids = {it.json()["query_id"] for it in responses if it.status_code == 202}
        refused_count = sum(it.status_code == 429 for it in responses)
        assert refused_count > 0 and refused_count + len(accepted_ids) == 28
        assert (
            get_metric(node, r'shoal_queries_refused_total\{class="dashboard"\}') == refused_count
        )
        assert get_metric(node, ACCEPT_METRIC) == earlier_accept_count + len(accepted_ids)
        states = {call_api(node, f"/v1/queries/{it}").json()["state"] for it in accepted_ids}
        assert states <= {"running"}


def test_queries_on_probation_are_not_refused_after_a_pause_of_their_node(
    binary_directory, tmp_path
):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"id": range(10)}, file_count=4)
        node = nodes.start_node("--threads=1", "--dashboard-latency-objective=8s")

        def submit_panel(row_count: int) -> int:
            sql = PANEL_QUERY.format(row_count)
            return call_api(node, "/v1/queries", sql=sql, settings=SETTINGS).status_code

        assert {submit_panel(count) for count in range(10**6, 10**6 + 60)} == {202}
        with ThreadPoolExecutor(8) as pool:
            statuses = pool.map(submit_panel, range(3 * 10**7, 3 * 10**7 + 8))
            time.sleep(0.3)
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(8)
            os.kill(node["pid"], signal.SIGCONT)
            assert list(statuses) == [202] * 8


def test_keyed_queries_have_a_probation(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"id": range(10)}, file_count=4)
        node = nodes.start_node("--threads=1")

        def submit_panel(row_count: int):
            sql, key = PANEL_QUERY.format(row_count), f"key-{row_count}"
            return call_api(node, "/v1/queries", sql=sql, settings=SETTINGS, idempotency_key=key)

        query_ids = [submit_panel(10**6 + it).json()["query_id"] for it in range(30)]
        for query_id in query_ids:
            assert call_api(node, f"/v1/queries/{query_id}/result").json()["rows"] == [[40]]
        assert submit_panel(10**6 + 29).json()["query_id"] == query_ids[-1]

        earlier_accept_count = get_metric(node, ACCEPT_METRIC)
        with ThreadPoolExecutor(12) as pool:
            statuses = [it.status_code for it in pool.map(submit_panel, range(10**12, 10**12 + 12))]
        assert set(statuses) <= {202, 429} and 429 in statuses
        assert get_metric(node, ACCEPT_METRIC) == earlier_accept_count + statuses.count(202)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a probation ends when the last stage starts"
)
def test_burst_whose_last_stage_proves_heavy_is_refused(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"id": range(10)}, file_count=1)
        node = nodes.start_node("--threads=4")

        def submit_panel(row_count: int) -> int:
            sql = f"SELECT sum(n % 7) FROM generate_series(1, {row_count}) series (n)"
            return call_api(node, "/v1/queries", sql=sql, settings=SETTINGS).status_code

        assert {submit_panel(count) for count in range(10**5, 10**5 + 30)} == {202}
        assert 429 in [submit_panel(count) for count in range(10**12, 10**12 + 4)]


def test_saturated_slower_node_forwards_dashboards_to_its_peers(binary_directory, tmp_path):
    is_done = threading.Event()

    def throttle_node(pid: int):
        while not is_done.wait(0.01):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.01)
            os.kill(pid, signal.SIGCONT)

    def run_panels(node: dict, offset: int):
        with connect_postgres(node, "dashboard") as connection:
            while not is_done.is_set():
                offset += 16
                with suppress(psycopg.errors.InsufficientResources):
                    sql = f"SELECT max(id + {offset}) FROM db.t"
                    assert connection.execute(sql).fetchall() == [(9 + offset,)]

    with LocalNodes(binary_directory, tmp_path) as nodes, ThreadPoolExecutor(17) as pool:
        nodes.write_users(dashboard='workload_class = "dashboard"')
        nodes.write_table("db.t", {"id": range(10)}, file_count=4)
        slower, *peers = (nodes.start_node("--threads=1") for _ in range(3))
        nodes.wait_for_members()
        tasks = [pool.submit(throttle_node, slower["pid"])]
        tasks += [pool.submit(run_panels, slower, offset) for offset in range(16)]
        try:
            wait_until(lambda: get_metric(slower, "shoal_queries_forwarded_total") >= 20)
        finally:
            is_done.set()
        for task in tasks:
            task.result()
        driven_metric = r'shoal_queries_driven_total\{class="dashboard"\}'
        assert sum(get_metric(peer, driven_metric) for peer in peers) >= 20
