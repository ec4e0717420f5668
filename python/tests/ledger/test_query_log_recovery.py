"""The query log has one row for each query after crashes and failed writes."""

import os
import re
import signal
import threading
import time

import psycopg
import pyarrow.parquet as pq
import pytest

from faults.test_hand_offs import has_exited
from ledger.test_ledger_retention import (
    SHORT_RETENTION,
    age_records,
    drain_node,
    fetch_result,
    list_objects,
    save_result,
    start_proxied_node,
    stop_nodes,
    wait_for_collection,
)
from support.http_mocks import forward_request, run_http_server
from support.local_nodes import LocalNodes, call_api, run_query, submit_query
from support.nodes import LOG_NAME, get_metric, wait_until


@pytest.fixture(params=["file", "s3"])
def cluster(request, binary_directory, start_stand_in):
    """Yield the nodes and their environment."""
    root_url = "s3:/" if request.param == "s3" else None
    with start_stand_in() as store, LocalNodes(binary_directory, store.root, root_url) as nodes:
        yield nodes, store.get_environment()


def test_query_log_survives_a_crash_of_all_nodes(cluster):
    nodes, environment = cluster
    log_directory = nodes.directory / "ledger/system/query_log"
    node, _ = (nodes.start_node(environment=environment) for _ in range(2))
    nodes.wait_for_members()
    wait_until(lambda: get_metric(node, "shoal_history_replications_total") >= 2)
    expected_ids = [save_result(node)]
    with pytest.raises(psycopg.errors.SyntaxError):
        run_query(node, "SELEC 1")
    spool = log_directory / "_spool" / f"{node['id']}-7d"
    wait_until(lambda: spool.exists() and pq.read_table(spool).num_rows == 2)
    expected_ids += [save_result(node) for _ in range(3)]
    os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)

    markers = list(log_directory.glob("_nodes/*"))
    for path in [spool, *nodes.directory.glob("ledger/members/*")]:
        os.utime(path, (time.time() - 80,) * 2)
    node = nodes.start_node("--query-log-days=0", environment=environment)
    wait_until(lambda: not any(path.exists() for path in [spool, *markers]))

    rows = run_query(node, "SELECT query_id, state, error_code FROM system.query_log")
    assert sorted(it for it, state, _ in rows if state == "succeeded") == sorted(expected_ids)
    assert [code for _, state, code in rows if state != "succeeded"] == ["42601"]


def test_expired_manifest_is_kept_until_its_row_is_recovered(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        node = nodes.start_node(SHORT_RETENTION)
        marker = tmp_path / f"ledger/system/query_log/_nodes/{node['id']}-7d"
        wait_until(marker.exists)
        query_id = save_result(node)
        os.kill(node["pid"], signal.SIGKILL)
        stop_nodes(nodes)
        for spool in tmp_path.glob("ledger/system/query_log/_spool/*"):
            spool.unlink()
        accept_records = tmp_path.glob(f"ledger/active/**/{query_id}*")
        age_records([*list_objects(nodes, query_id), *accept_records, marker], 100)

        # The crashed node's registration is still recent, which defers the recovery.
        assert fetch_result(wait_for_collection(nodes, SHORT_RETENTION), query_id) == "42704"
        stop_nodes(nodes)
        for path in tmp_path.glob("ledger/members/*"):
            os.utime(path, (time.time() - 100,) * 2)
        node = nodes.start_node(SHORT_RETENTION, "--query-log-days=0")
        wait_until(lambda: not marker.exists() and not list_objects(nodes, query_id))

        assert run_query(node, "SELECT query_id FROM system.query_log") == [(query_id,)]


def test_query_log_has_a_row_once_after_a_write_whose_reply_was_an_error(
    binary_directory, start_stand_in
):
    written_paths = []

    def fail_first_reply(request, body):
        reply = forward_request(store, request, body)
        if request.command == "PUT" and "log_date" in request.path:
            written_paths.append(request.path)
            if len(written_paths) == 1:
                return 400, {}, b"<Error><Code>ExpiredToken</Code></Error>"
        return reply

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, fail_first_reply)
        query_id = submit_query(node, "SELECT 1")
        assert call_api(node, f"/v1/queries/{query_id}/result").ok
        wait_until(lambda: list(store.root.glob("ledger/system/query_log/_spool/*")))
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(node))

        assert written_paths, "the drain did not write the log"
        # The next node moves the spool into the log.
        paths = store.root.glob("ledger/system/query_log/*/*")
        assert sum(pq.read_metadata(path).num_rows for path in paths) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-5: it has no manifest")
def test_rejected_statement_outlasts_an_immediate_crash(binary_directory, start_stand_in):
    is_crashed = threading.Event()

    def hold_writes(request, body):
        """No write of the log arrives between the error and the crash, unless the error waits."""
        if request.command == "PUT" and "query_log" in request.path and is_crashed.wait(5):
            return 503, {}, b""
        return forward_request(store, request, body)

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, hold_writes)
        assert call_api(node, "/v1/queries", sql="SELEC 1").status_code == 400
        os.kill(node["pid"], signal.SIGKILL)
        is_crashed.set()

        paths = store.root.glob("ledger/system/query_log/*/*")
        assert any(path.stat().st_size for path in paths)


def test_query_is_recorded_although_its_commit_got_no_confirmation(
    binary_directory, start_stand_in
):
    has_committed, has_recovered = threading.Event(), threading.Event()

    def fail_after_commit(request, body):
        reply = forward_request(store, request, body)
        if request.command == "PUT" and request.path.endswith(".manifest"):
            has_committed.set()
        return (503, {}, b"") if has_committed.is_set() and not has_recovered.is_set() else reply

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, fail_after_commit)
        with pytest.raises(psycopg.errors.IoError):
            run_query(node, "SELECT 1")
        wait_until(lambda: "stopped driving a query" in (nodes.directory / LOG_NAME).read_text())
        has_recovered.set()

        counter = 'shoal_queries_total{class="analyst",state="succeeded"}'
        wait_until(lambda: get_metric(node, counter) == 1)


def test_query_is_recorded_although_its_accept_got_no_confirmation(
    binary_directory, start_stand_in
):
    has_committed, has_recovered = threading.Event(), threading.Event()

    def withhold_confirmations(request, body):
        reply = forward_request(store, request, body)
        if has_recovered.is_set():
            return reply
        if request.command == "PUT" and request.path.endswith(".manifest"):
            has_committed.set()
            has_recovered.wait(30)
        if re.search(r"/active/\w{32}$", request.path) and has_committed.wait(30):
            # This status is not retried, so the accept fails while the commit is in progress.
            return 403, {}, b""
        return reply

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, withhold_confirmations)
        with pytest.raises(psycopg.Error, match="403 Forbidden"):
            run_query(node, "SELECT 1")
        has_recovered.set()

        counter = 'shoal_queries_total{class="analyst",state="succeeded"}'
        wait_until(lambda: get_metric(node, counter) == 1)


def test_query_is_logged_although_its_node_drains_before_the_commit_is_confirmed(
    binary_directory, start_stand_in
):
    has_committed = threading.Event()

    def hide_manifest(request, body):
        reply = forward_request(store, request, body)
        is_manifest = request.path.endswith(".manifest")
        if request.command == "PUT" and is_manifest:
            has_committed.set()
        return (503, {}, b"") if is_manifest and has_committed.is_set() else reply

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, hide_manifest)
        query_id = submit_query(node, "SELECT 1")
        wait_until(has_committed.is_set)
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(node))
        stop_nodes(nodes)

        node = nodes.start_node("--query-log-days=0", environment=store.get_environment())
        wait_until(lambda: not list(store.root.glob("ledger/system/query_log/_nodes/*")))

        rows = run_query(node, "SELECT query_id, state FROM system.query_log")
        assert rows == [(query_id, "succeeded")]


def test_expired_manifest_is_kept_while_the_markers_cannot_be_listed(
    binary_directory, start_stand_in
):
    def refuse_listings_and_spools(request, body):
        is_listing = request.command == "GET" and "_nodes" in request.path
        if is_listing or (request.command == "PUT" and "_spool" in request.path):
            return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
        return forward_request(store, request, body)

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        url = nodes.enter_context(run_http_server(refuse_listings_and_spools))
        environment = store.get_environment() | {"AWS_ENDPOINT_URL": url}
        node = nodes.start_node(SHORT_RETENTION, environment=environment)
        marker = store.root / f"ledger/system/query_log/_nodes/{node['id']}-7d"
        wait_until(marker.exists)
        query_id = save_result(node)
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: has_exited(node))
        others = [*store.root.glob("ledger/active/*"), *store.root.glob("ledger/members/*")]
        age_records([*list_objects(nodes, query_id), *others, marker], 100)

        arguments = [SHORT_RETENTION, "--query-log-days=0"]
        wait_for_collection(nodes, *arguments, environment=environment)
        stop_nodes(nodes)
        node = nodes.start_node(*arguments, environment=store.get_environment())
        wait_until(lambda: not marker.exists())

        assert run_query(node, "SELECT query_id FROM system.query_log") == [(query_id,)]


def test_http_submissions_that_are_rejected_before_planning_are_logged(binary_directory, tmp_path):
    submissions = [
        {"sql": "SELECT 1", "settings": {"statement_timeout": "soon"}},
        {"sql": "SELECT 2", "settings": {"no_such_setting": "1"}},
        {"sql": "SELECT 3", "idempotency_key": "k" * 2000},
        {"sql": "SELECT 4; SELECT 5"},
    ]
    with LocalNodes(binary_directory, tmp_path) as nodes:
        node = nodes.start_node()
        expected = [
            (it["sql"], call_api(node, "/v1/queries", **it).json()["error"]["code"])
            for it in submissions
        ]
        drain_node(node)

        sql = "SELECT query, error_code FROM system.query_log ORDER BY 1"
        assert run_query(nodes.start_node(), sql) == expected
