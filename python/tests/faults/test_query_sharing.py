"""Identical queries run once, and each keeps its own ID, grants, cancellation and log row."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests

from faults.test_hand_offs import ARGUMENTS
from support.local_nodes import PASSWORD, LocalNodes, call_api, run_query, submit_query
from support.nodes import TIMEOUT_SECONDS, get_metric, wait_until

#: Enough bytes for a query to ask other nodes whether they run it.
ROW_COUNT, FILE_COUNT = 500_000, 10
#: It has no aggregate, whose partial results a cache would hold.
SQL = "SELECT x FROM db.numbers WHERE x % 200000 = 1"
EXPECTED_TOTAL = FILE_COUNT * sum(range(1, ROW_COUNT, 200_000))


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("db.numbers", {"x": pa.arange(0, ROW_COUNT)}, FILE_COUNT)
        cluster.write_table("db.small", {"x": [0, 1]})
        yield cluster


def count_shared_queries(nodes):
    return sum(get_metric(node, "shoal_queries_shared_total") for node in nodes)


def fetch_total(node, query_id):
    return sum(x for (x,) in run_query(node, f"SELECT * FROM query_result('{query_id}')"))


def get_state(node, query_id):
    return call_api(node, f"/v1/queries/{query_id}").json()["state"]


def count_attempts(node, query_id):
    return call_api(node, f"/v1/queries/{query_id}/profile").json()["attempt_count"]


def cancel_query(node, query_id):
    url = f"http://{node['http']}/v1/queries/{query_id}"
    assert requests.delete(url, auth=("analyst", PASSWORD), timeout=TIMEOUT_SECONDS).ok


def test_burst_at_all_nodes_is_shared(cluster):
    nodes = [cluster.start_node() for _ in range(3)]
    cluster.wait_for_members()
    with ThreadPoolExecutor(30) as pool:
        query_ids = list(pool.map(lambda it: submit_query(nodes[it % 3], SQL), range(90)))
    assert {fetch_total(nodes[0], it) for it in query_ids} == {EXPECTED_TOTAL}
    # A node whose claim times out on a busy machine runs the query too.
    assert count_shared_queries(nodes) >= 90 - len(nodes)
    listing = f"SELECT query_id FROM system.queries WHERE state = 'succeeded' AND query = '{SQL}'"
    assert sorted(it for (it,) in run_query(nodes[1], listing)) == sorted(set(query_ids))
    assert len(set(query_ids)) == 90


@pytest.mark.parametrize("fault", ["cancel", "kill", "pause"])
def test_followers_survive_their_leader(cluster, fault):
    # If a busy machine made it slow, it would forward the leader to a node that finishes it.
    stalled = cluster.start_node("--test-switch=stall-driver", "--disable=avoidance")
    nodes = [cluster.start_node() for _ in range(2)]
    cluster.wait_for_members()
    leader_id = submit_query(stalled, SQL)
    cancelled_id, *follower_ids = (submit_query(nodes[it % 2], SQL) for it in range(7))
    cancel_query(nodes[1], cancelled_id)
    assert {get_state(nodes[0], it) for it in [leader_id, *follower_ids]} == {"running"}

    if fault == "cancel":
        cancel_query(nodes[0], leader_id)
    else:
        os.kill(stalled["pid"], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
    assert {fetch_total(nodes[0], it) for it in follower_ids} == {EXPECTED_TOTAL}
    assert get_state(nodes[0], cancelled_id) == "cancelled"
    assert count_shared_queries(nodes) >= len(follower_ids) - len(nodes)


def test_followers_of_a_lost_node_are_taken_over_and_still_shared(cluster):
    stalled, survivor = cluster.start_node("--test-switch=stall-driver"), cluster.start_node()
    cluster.wait_for_members()
    query_ids = [submit_query(stalled, SQL) for _ in range(8)]
    os.kill(stalled["pid"], signal.SIGKILL)
    assert {fetch_total(survivor, it) for it in query_ids} == {EXPECTED_TOTAL}
    assert count_shared_queries([survivor]) > 0


def test_followers_that_are_taken_over_share_with_those_of_their_new_node(cluster):
    stalled = cluster.start_node("--test-switch=stall-driver", "--disable=avoidance")
    survivor = cluster.start_node("--disable=avoidance")
    cluster.wait_for_members()
    submit_query(stalled, SQL)
    follower_ids = [submit_query(node, SQL) for node in [stalled, survivor] * 3]
    os.kill(stalled["pid"], signal.SIGKILL)
    assert {fetch_total(survivor, it) for it in follower_ids} == {EXPECTED_TOTAL}
    assert count_shared_queries([survivor]) == len(follower_ids) - 1


def test_follower_that_returns_to_its_first_driver_does_not_wait_for_itself(cluster):
    first, second = (cluster.start_node(*ARGUMENTS) for _ in range(2))
    cluster.wait_for_members()
    sql = "SELECT max(a.x # b.x) FROM db.numbers a, db.numbers b"
    leader_id, follower_id = (submit_query(first, sql) for _ in range(2))
    assert not count_attempts(first, follower_id)
    cancel_query(first, leader_id)
    wait_until(lambda: count_attempts(first, follower_id))

    os.kill(first["pid"], signal.SIGSTOP)
    wait_until(lambda: get_metric(second, "shoal_takeovers_total"))
    os.kill(first["pid"], signal.SIGCONT)
    wait_until((cluster.directory / f"ledger/progress/{follower_id}/released-0").exists)
    os.kill(second["pid"], signal.SIGKILL)

    wait_until(lambda: get_metric(first, "shoal_takeovers_total"))
    wait_until(lambda: count_attempts(first, follower_id))


def test_follower_keeps_its_statement_timeout(cluster):
    node = cluster.start_node("--test-switch=stall-driver")
    sql = f"SET statement_timeout = '1s'; {SQL}"
    with ThreadPoolExecutor() as pool:
        errors = [pool.submit(run_query, node, sql) for _ in range(4)]
        assert all(isinstance(it.exception(), psycopg.errors.QueryCanceled) for it in errors)


def test_followers_run_side_by_side_once_one_of_them_has_failed(cluster):
    node = cluster.start_node()
    sql = "SELECT max(a.x # b.x) FROM db.numbers a, db.numbers b"

    def submit_with_timeout() -> str:
        return submit_query(node, sql, settings={"statement_timeout": "14s"})

    leader_id, failing_id = submit_with_timeout(), submit_with_timeout()
    half_time = time.monotonic() + 7
    cancel_query(node, leader_id)
    wait_until(lambda: count_attempts(node, failing_id) and time.monotonic() > half_time)
    follower_ids = [submit_with_timeout() for _ in range(3)]

    def count_running_followers() -> int:
        started_ids = [it for it in follower_ids if count_attempts(node, it)]
        return sum(get_state(node, it) == "running" for it in reversed(started_ids))

    wait_until(lambda: count_running_followers() == 2)


def test_large_results_and_errors_reach_every_client(cluster):
    node = cluster.start_node()
    sql = "SELECT repeat('x', 1000) || x FROM db.numbers WHERE x < 300"
    with ThreadPoolExecutor(6) as pool:
        results = [pool.submit(run_query, node, sql) for _ in range(6)]
        assert {len(it.result()) for it in results} == {300 * FILE_COUNT}
        assert count_shared_queries([node]) == 0
        errors = [
            pool.submit(run_query, node, "SELECT 1 / min(x) FROM db.numbers") for _ in results
        ]
        assert all(isinstance(it.exception(), psycopg.errors.DivisionByZero) for it in errors)


def test_queries_that_may_differ_are_not_shared(cluster):
    node = cluster.start_node()
    for sql in [
        "SELECT random() FROM db.small",
        "SELECT (SELECT gen_random_uuid()) FROM db.small",
        "SELECT x FROM db.small WHERE x < 5 AND random() < 2",
        "SELECT now() FROM db.small",
        "SELECT count(*) FROM system.queries",
        "EXPLAIN ANALYZE SELECT x FROM db.small",
        "SET shoal.fragment_cache = off; SELECT x FROM db.small",
    ]:
        with psycopg.connect(f"postgresql://analyst@{node['pg']}/shoal", autocommit=True) as client:
            for _ in range(3):
                client.execute(sql)
        assert count_shared_queries([node]) == 0, sql


def test_saved_result_needs_grants_and_the_same_files(cluster):
    cluster.write_users(anna='tables = ["db.*"]', ben='tables = ["db.*"]', carl="tables = []")
    node, sql = cluster.start_node(), "SELECT count(*) FROM db.small"
    assert run_query(node, sql, "anna") == [(2,)]
    wait_until(lambda: run_query(node, sql, "ben") == [(2,)] and count_shared_queries([node]))
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run_query(node, sql, "carl")
    pq.write_table(pa.table({"x": [2]}), cluster.directory / "warehouse/db/small/new.parquet")
    assert run_query(node, sql, "ben") == [(3,)]
