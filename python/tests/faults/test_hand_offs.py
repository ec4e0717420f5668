"""Drains and lost drivers at awkward moments, and the limits that span planning and saving."""

import json
import os
import signal
import socket
import threading
import time
from contextlib import ExitStack, suppress

import psycopg
import pytest
import requests

from ledger.test_ledger_retention import age_records
from shoal_check.cluster import REPOSITORY_ROOT
from support.http_mocks import run_s3_proxy
from support.local_nodes import (
    LocalNodes,
    call_api,
    connect_postgres,
    is_ready,
    run_query,
    submit_query,
)
from support.nodes import TIMEOUT_SECONDS, wait_until

ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t (n)"
# Only the drains and kills of a test may move a query.
ARGUMENTS = ["--threads=1", "--disable=avoidance,admission"]


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        yield cluster


@pytest.fixture
def store_cluster(binary_directory, start_stand_in):
    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as cluster:
        yield store, cluster


def get_status(node: dict, query_id: str) -> dict:
    return call_api(node, f"/v1/queries/{query_id}").json()


def has_exited(node: dict) -> bool:
    return os.waitid(os.P_PID, node["pid"], os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


@pytest.mark.parametrize("is_replacement_late", [False, True])
def test_drain_without_a_peer_starts_no_takeover_timeout(cluster, is_replacement_late):
    first = cluster.start_node(*ARGUMENTS)
    query_id = submit_query(first, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "1s"})
    os.kill(first["pid"], signal.SIGTERM)
    signalled_at = time.monotonic()
    wait_until(lambda: has_exited(first) if is_replacement_late else not is_ready(first))

    second = cluster.start_node(*ARGUMENTS)

    wait_until(
        lambda: (
            (it := get_status(second, query_id))["state"] != "running"
            or it["driver"] == second["id"]
        )
    )
    if not is_replacement_late:
        assert time.monotonic() - signalled_at < 19, "the query waited for the end of the drain"
    time.sleep(6)
    assert get_status(second, query_id)["state"] == "running"


def test_stop_of_all_nodes_after_a_short_pause_is_no_loss_and_no_crash(cluster):
    first, second = (cluster.start_node(*ARGUMENTS) for _ in range(2))
    cluster.wait_for_members()
    query_id = submit_query(first, ENDLESS_QUERY)
    progress = cluster.directory / "ledger/progress" / query_id
    wait_until((progress / "0.checkpoint").exists)
    os.kill(first["pid"], signal.SIGSTOP)
    wait_until((progress / "1.epoch").exists)
    os.kill(first["pid"], signal.SIGCONT)
    wait_until((progress / "released-0").exists)
    for node in (first, second):
        os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: has_exited(first) and has_exited(second))
    for path in progress.iterdir():
        os.utime(path, (path.stat().st_mtime - 120,) * 2)
    age_records([cluster.directory / "ledger/active" / query_id], 120)
    number = len(list(progress.glob("*.epoch"))) + 1

    third = cluster.start_node(*ARGUMENTS)

    checkpoint = progress / f"{number}.checkpoint"
    wait_until(lambda: checkpoint.exists() or get_status(third, query_id)["state"] != "running")
    assert get_status(third, query_id)["state"] == "running"
    assert json.loads((progress / f"{number}.epoch").read_text())["record"]["crash_count"] == 0


def test_successor_of_a_drained_driver_outlasts_a_failed_lookup(store_cluster):
    (store, cluster), refused_at, has_outage = store_cluster, [], threading.Event()

    def refuse_lookups(request):
        if has_outage.is_set() and request.command == "GET" and "/active/" in request.path:
            refused_at.append(time.monotonic())
            return "SlowDown"

    first = cluster.start_node(*ARGUMENTS, environment=store.get_environment())
    proxy = cluster.enter_context(run_s3_proxy(store, refuse_lookups))
    second = cluster.start_node(*ARGUMENTS, environment=proxy.get_environment())
    cluster.wait_for_members()
    query_id = submit_query(first, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "12s"})
    progress = store.root / "ledger/progress" / query_id
    os.kill(first["pid"], signal.SIGTERM)
    wait_until((progress / "1.epoch").exists)
    has_outage.set()
    wait_until(lambda: refused_at and time.monotonic() > refused_at[0] + 10)
    has_outage.clear()
    time.sleep(8)

    assert get_status(second, query_id)["state"] == "running"
    assert not (progress / "2.epoch").exists()


def test_probe_is_answered_for_as_long_as_a_drain_serves_a_session(cluster):
    node = cluster.start_node(*ARGUMENTS)
    with connect_postgres(node) as connection, connection.transaction():
        connection.execute("DECLARE numbers CURSOR FOR SELECT * FROM generate_series(1, 100)")
        os.kill(node["pid"], signal.SIGTERM)
        for expected in range(1, 14):
            time.sleep(1)
            assert connection.execute("FETCH 1 FROM numbers").fetchall() == [(expected,)]
            assert call_api(node, "/health/ready?not_ready_status=404").status_code == 404
    wait_until(lambda: has_exited(node))


def test_full_http_listener_answers_probes(cluster):
    cluster.config_path.write_text("max_connections = 2")
    node = cluster.start_node()
    host, port = node["http"].split(":")
    with ExitStack() as stack:
        for _ in range(2):
            stack.enter_context(socket.create_connection((host, port)))

        response = call_api(node, "/v1/overview")
        assert (response.status_code, response.headers["Connection"]) == (503, "close")
        assert is_ready(node)


def test_standby_keeps_the_deadline_of_a_second_driver_that_cannot_commit(store_cluster):
    (store, cluster), refused_indexes, timeout_seconds = store_cluster, set(), 16

    def start_node(index: int) -> None:
        def find_error_code(request):
            is_commit = request.command == "PUT" and request.path.endswith(".manifest")
            return "SlowDown" if is_commit and index in refused_indexes else None

        proxy = cluster.enter_context(run_s3_proxy(store, find_error_code))
        cluster.start_node(*ARGUMENTS, environment=proxy.get_environment())

    for index in range(3):
        start_node(index)
    cluster.wait_for_members()
    first, observer, _ = cluster.nodes
    settings = {"shoal.takeover_timeout": f"{timeout_seconds}s"}
    query_id = submit_query(first, ENDLESS_QUERY, settings=settings)
    os.kill(first["pid"], signal.SIGKILL)
    wait_until(lambda: get_status(observer, query_id)["driver"] != first["id"])
    replaced_at = time.monotonic()
    driver_id = get_status(observer, query_id)["driver"]
    refused_indexes.add([node["id"] for node in cluster.nodes].index(driver_id))

    wait_until(lambda: get_status(observer, query_id)["state"] != "running")

    assert time.monotonic() - replaced_at < timeout_seconds
    assert get_status(observer, query_id)["error"]["code"] == "57P02"


def test_deadline_holds_when_a_driver_and_its_standby_lose_the_store_just_before_it(store_cluster):
    (store, cluster), timeout_seconds = store_cluster, 20
    outage_at, informed_indexes = float("inf"), set()

    def start_node(index: int) -> None:
        def find_error_code(request):
            """Cut off the nodes that have looked the query up, and so know its deadline."""
            if time.monotonic() >= outage_at:
                return "SlowDown" if index in informed_indexes else None
            if request.command == "GET" and "/active/" in request.path:
                informed_indexes.add(index)

        def refuse_sweeps(request):
            """A sweep may happen to find the query in time."""
            is_sweep = "prefix=active" in request.path and outage_at < float("inf")
            return "SlowDown" if is_sweep else find_error_code(request)

        proxy = cluster.enter_context(run_s3_proxy(store, refuse_sweeps))
        cluster.start_node(*ARGUMENTS, environment=proxy.get_environment())

    for index in range(4):
        start_node(index)
    cluster.wait_for_members()
    settings = {"shoal.takeover_timeout": f"{timeout_seconds}s"}
    query_id = submit_query(cluster.nodes[0], ENDLESS_QUERY, settings=settings)
    os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
    killed_at = time.monotonic()
    outage_at = killed_at + timeout_seconds - 6

    wait_until(lambda: list(store.root.glob(f"ledger/results/*/{query_id}.manifest")))

    assert time.monotonic() - killed_at < timeout_seconds
    (observer_index,) = {1, 2, 3} - informed_indexes
    assert get_status(cluster.nodes[observer_index], query_id)["error"]["code"] == "57P02"


def test_idle_node_that_loses_the_store_finishes_a_transfer_through_a_peer(store_cluster):
    (store, cluster), failures, row_count = store_cluster, [], 300_000
    proxy = cluster.enter_context(run_s3_proxy(store, lambda _: failures and "SlowDown"))
    writer, reader = (
        cluster.start_node(*ARGUMENTS, environment=it.get_environment()) for it in [store, proxy]
    )
    cluster.wait_for_members()
    query_id = submit_query(writer, f"SELECT n, n + 1 FROM generate_series(1, {row_count}) t (n)")
    assert call_api(writer, f"/v1/queries/{query_id}/result").ok
    failures.append(True)

    assert len(run_query(reader, f"SELECT * FROM query_result('{query_id}')")) == row_count


def test_statement_timeout_includes_planning(store_cluster):
    store, cluster = store_cluster
    cluster.write_table("db.t", {"n": [1]})

    def delay_planning(request):
        if request.path.startswith("/warehouse"):
            time.sleep(max(0, started_at + 5 - time.monotonic()))

    proxy = cluster.enter_context(run_s3_proxy(store, delay_planning))
    node = cluster.start_node(*ARGUMENTS, environment=proxy.get_environment())
    with connect_postgres(node) as connection:
        connection.execute("SET statement_timeout = '7s'")
        started_at = time.monotonic()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(f"{ENDLESS_QUERY} WHERE n > (SELECT max(n) FROM db.t)")
        assert time.monotonic() - started_at < 11


def test_result_limit_counts_the_files_that_the_driver_writes(cluster):
    cluster.write_table("db.t", {"n": range(20_000)}, 20)
    node = cluster.start_node("--result-limit=1MiB", "--test-switch=tiny-tasks")

    assert len(run_query(node, "SELECT n FROM db.t WHERE n < 100")) == 2000
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="--result-limit"):
        run_query(node, "SELECT n FROM db.t")


def test_drain_long_after_a_needless_takeover_starts_no_takeover_timeout(store_cluster):
    (store, cluster), is_taken_over = store_cluster, threading.Event()

    def delay_checkpoints(request):
        if request.command == "PUT" and request.path.endswith(".checkpoint"):
            is_taken_over.wait(TIMEOUT_SECONDS)

    # Nodes with different secrets share only the ledger, where a late checkpoint looks like a loss.
    proxy = cluster.enter_context(run_s3_proxy(store, delay_checkpoints))
    cluster.config_path.write_text('peer_secret = "0123456789abcdef-old"')
    old = cluster.start_node(*ARGUMENTS, environment=proxy.get_environment())
    cluster.config_path.write_text('peer_secret = "0123456789abcdef-new"')
    new = cluster.start_node(*ARGUMENTS, environment=store.get_environment())
    query_id = submit_query(old, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "16s"})
    with suppress(requests.Timeout):
        requests.get(f"http://{new['http']}/v1/queries/{query_id}/result", timeout=1)
    wait_until(lambda: get_status(new, query_id)["driver"] == new["id"])
    is_taken_over.set()
    time.sleep(6)

    os.kill(old["pid"], signal.SIGTERM)
    time.sleep(13)

    assert get_status(new, query_id)["state"] == "running"


def test_every_haproxy_backend_closes_the_sessions_of_a_silent_node():
    _, *backends = (REPOSITORY_ROOT / "deploy/haproxy.cfg").read_text().split("\nbackend ")
    assert len(backends) == 2
    for backend in backends:
        assert "option httpchk" in backend and "on-marked-down shutdown-sessions" in backend
