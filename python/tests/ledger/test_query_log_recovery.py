"""The query log has one row for each query after crashes and failed writes."""

import os
import re
import signal
import threading

import psycopg
import pyarrow.parquet as pq
import pytest

from faults.test_hand_offs import has_exited
from ledger.test_ledger_retention import (
    SHORT_RETENTION,
    age_query,
    drain_node,
    fetch_result,
    list_objects,
    save_result,
    start_proxied_node,
    stop_nodes,
)
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, call_api, run_query, submit_query
from support.nodes import LOG_NAME, get_metric, wait_until


@pytest.fixture(params=["file", "s3"])
def cluster(request, binary_directory, start_stand_in):
    """Yield the nodes and their environment."""
    root_url = "s3:/" if request.param == "s3" else None
    with start_stand_in() as store, LocalNodes(binary_directory, store.root, root_url) as nodes:
        yield nodes, store.get_environment()


def crash_nodes(nodes: LocalNodes) -> None:
    for node in nodes.nodes:
        os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)
    # `age_query` changes the IDs, so these would be further queries.
    for accept_record in nodes.directory.glob("ledger/active/*"):
        accept_record.unlink()


def read_log_rows(nodes: LocalNodes) -> list[dict]:
    paths = nodes.directory.glob("ledger/system/query_log/log_date=*/*.parquet")
    return [row for path in paths for row in pq.ParquetFile(path).read().to_pylist()]


def test_query_log_survives_a_crash_of_all_nodes(cluster):
    nodes, environment = cluster
    node, _ = (nodes.start_node(environment=environment) for _ in range(2))
    nodes.wait_for_members()
    with pytest.raises(psycopg.errors.SyntaxError):
        run_query(node, "SELEC 1")
    wait_until(lambda: any(nodes.directory.glob("ledger/system/query_log/*/*[dt]")))
    query_ids = [save_result(node) for _ in range(4)]
    crash_nodes(nodes)
    expected_ids = [age_query(nodes, query_id, 120) for query_id in query_ids]

    node = nodes.start_node("--query-log-days=0", environment=environment)
    wait_until(lambda: len(read_log_rows(nodes)) >= 5)

    rows = run_query(node, "SELECT query_id, state, error_code FROM system.query_log")
    assert sorted(it for it, state, _ in rows if state == "succeeded") == sorted(expected_ids)
    assert [code for _, state, code in rows if state != "succeeded"] == ["42601"]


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
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(node))

        assert written_paths, "the drain did not write the log"
        nodes.start_node(environment=store.get_environment())
        wait_until(lambda: not any(store.root.glob("ledger/system/query_log/_pending/*")))
        assert [row["query_id"] for row in read_log_rows(nodes)] == [query_id]


@pytest.mark.parametrize("has_peer", [False, True])
def test_rejected_statement_outlasts_an_immediate_crash(binary_directory, start_stand_in, has_peer):
    def refuse_log_beside_peer(request, body):
        if has_peer and request.command == "PUT" and "query_log" in request.path:
            return 503, {}, b""
        return forward_request(store, request, body)

    def is_rejected_before_timeout() -> bool:
        statements.append(f"SELEC {len(statements)}")
        response = call_api(node, "/v1/queries", sql=statements[-1])
        return response.status_code == 400 and response.elapsed.total_seconds() < 0.1

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node, statements = start_proxied_node(nodes, store, refuse_log_beside_peer), []
        peer = has_peer and nodes.start_node(environment=store.get_environment())
        nodes.wait_for_members()
        wait_until(is_rejected_before_timeout)
        os.kill(node["pid"], signal.SIGKILL)

        if peer:
            drain_node(peer)
        nodes.start_node(environment=store.get_environment())
        wait_until(lambda: [it["query"] for it in read_log_rows(nodes)].count(statements[-1]) == 1)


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

        counter = 'shoal_queries_finished_total{class="analyst",state="succeeded"}'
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

        counter = 'shoal_queries_finished_total{class="analyst",state="succeeded"}'
        wait_until(lambda: get_metric(node, counter) == 1)
        # For its client the statement has failed, and it is not counted as a success too.
        counter = 'shoal_queries_total{{class="analyst",state="{}"}}'
        assert [get_metric(node, counter.format(it)) for it in ["succeeded", "rejected"]] == [0, 1]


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
        crash_nodes(nodes)
        query_id = age_query(nodes, query_id, 120)

        node = nodes.start_node("--query-log-days=0", environment=store.get_environment())
        wait_until(lambda: read_log_rows(nodes))

        rows = run_query(node, "SELECT query_id, state FROM system.query_log")
        assert rows == [(query_id, "succeeded")]


def test_expired_manifest_is_kept_until_the_log_has_its_row(binary_directory, start_stand_in):
    def refuse_log(request, body):
        if "query_log" in request.path:
            return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
        return forward_request(store, request, body)

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        query_id = save_result(start_proxied_node(nodes, store, refuse_log, SHORT_RETENTION))
        crash_nodes(nodes)
        query_id = age_query(nodes, query_id, 3600)

        node = start_proxied_node(nodes, store, refuse_log, "--query-log-days=0")
        wait_until(lambda: "cannot collect" in (nodes.directory / LOG_NAME).read_text())
        assert fetch_result(node, query_id) == "42704"
        stop_nodes(nodes)
        node = nodes.start_node("--query-log-days=0", environment=store.get_environment())
        wait_until(lambda: not list_objects(nodes, query_id))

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
