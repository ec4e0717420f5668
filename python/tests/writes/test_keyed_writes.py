"""The submissions of one idempotency key apply one write."""

import json
import re
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from ledger.test_ledger_retention import HOUR_SECONDS, age_records
from shoal_faults.http_proxy import run_proxy
from support.catalog_servers import run_hadoop
from support.http_mocks import forward_request, run_http_server
from support.local_nodes import call_api, submit_query
from support.nodes import wait_until
from support.writable_clusters import WritableCluster
from writes.test_ledger_copies import kill_nodes

INSERT = "INSERT INTO db.t VALUES (1)"


def test_stalled_submission_does_not_repeat_the_keys_write(binary_directory, stand_in, tmp_path):
    may_accept, has_ended, stalled_paths = threading.Event(), threading.Event(), []
    is_check_held = threading.Lock()

    def create_reply(request, body):
        """Hold the accept record and its hedges, and then the check until its query has ended."""
        if request.command == "PUT" and "/active/" in request.path:
            stalled_paths.append(request.path)
            may_accept.wait(60)
        is_check = request.command == "GET" and "/bindings/" in request.path
        if is_check and request.path.endswith("/1") and is_check_held.acquire(blocking=False):
            has_ended.wait(60)
        reply = forward_request(stand_in, request, body)
        if request.command == "PUT" and request.path.endswith(".manifest") and may_accept.is_set():
            has_ended.set()
        return reply

    with (
        run_hadoop(stand_in, tmp_path) as server,
        run_http_server(create_reply) as url,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        ledger_directory = stand_in.root / "keyed-writes-ledger"
        ledger_directory.mkdir()
        cluster.ledger_url = f"s3://{ledger_directory.name}"
        other = cluster.start_node()
        cluster.connect().execute("CREATE TABLE db.t (id int)")
        stalled = cluster.start_node(environment={"AWS_ENDPOINT_URL": url})
        reply = executor.submit(call_api, stalled, "/v1/queries", sql=INSERT, idempotency_key="key")
        try:
            wait_until(lambda: stalled_paths)
            age_records(ledger_directory.glob("bindings/*/0"), 13 * HOUR_SECONDS)
            query_id = submit_query(other, INSERT, idempotency_key="key")
            assert call_api(other, f"/v1/queries/{query_id}/result").json()["rows"] == [[1]]
        finally:
            may_accept.set()

        message = reply.result().text
        assert cluster.load_table("db.t").scan().to_arrow()["id"].to_pylist() == [1]
        assert "belongs to a later submission" in message
        assert submit_query(stalled, INSERT, idempotency_key="key") == query_id


@pytest.fixture
def cluster(binary_directory, stand_in, tmp_path):
    """One node, which reaches the lake and the ledger through `cluster.proxy`."""
    with (
        run_hadoop(stand_in, tmp_path) as server,
        run_proxy(stand_in.endpoint) as proxy,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        (stand_in.root / (bucket := f"ledger-{uuid.uuid4().hex}")).mkdir()
        cluster.proxy, cluster.ledger_url = proxy, f"s3://{bucket}"
        cluster.start_node(environment={"AWS_ENDPOINT_URL": proxy.url})
        cluster.connect().execute("CREATE TABLE db.t (id int)")
        yield cluster


@pytest.mark.parametrize(
    ("stalled_path", "expected_code"), [("/bindings/", "42P01"), ("/active/", "40003")]
)
def test_repetition_fails_only_if_a_stalled_request_cannot_commit(
    cluster, stalled_path, expected_code
):
    def submit_insert(search_path):
        request = {"sql": "INSERT INTO t VALUES (1)", "settings": {"search_path": search_path}}
        return call_api(cluster.nodes[0], "/v1/queries", idempotency_key="key", **request).json()

    def is_stalled(request):
        is_write = request.method == "PUT" and stalled_path in request.path
        return is_write and b'"is_refusal":true' not in request.body

    def wait_for_rows(status):
        path = f"/v1/queries/{status['query_id']}/result"
        assert call_api(cluster.nodes[0], path).json()["rows"] == [[1]]

    with ThreadPoolExecutor() as executor, cluster.proxy.hold_requests(is_stalled) as paths:
        first = executor.submit(submit_insert, "db")
        wait_until(lambda: paths)
        assert submit_insert("other")["error"]["code"] == expected_code
    if expected_code == "40003":
        wait_for_rows(first.result())
    else:
        assert first.result()["error"]["code"] == "40001"
    wait_for_rows(submit_insert("db"))
    assert cluster.connect().execute("TABLE db.t").fetchall() == [(1,)]


def test_reattach_to_a_write_without_the_ledger_has_an_unknown_outcome(cluster):
    query_id = submit_query(cluster.nodes[0], INSERT)
    call_api(cluster.nodes[0], f"/v1/queries/{query_id}/result")
    kill_nodes(cluster)
    node = cluster.start_node(environment={"AWS_ENDPOINT_URL": cluster.proxy.url})
    denial = 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
    cluster.proxy.intercept = lambda it: denial if query_id in it.path else None
    for suffix in ["", "/result"]:
        assert call_api(node, f"/v1/queries/{query_id}{suffix}").json()["error"]["code"] == "40003"


@pytest.mark.parametrize(
    ("first_code", "sql", "expected_code"),
    [
        (None, INSERT, "40003"),
        ("40003", INSERT, "40003"),
        ("58030", INSERT, "42501"),
        (None, "SELECT 1", "42501"),
    ],
)
def test_shell_reports_an_attempt_that_may_commit(binary_directory, first_code, sql, expected_code):
    codes = [first_code]

    def create_reply(request, _):
        code = codes.pop() if codes and request.command == "POST" else "42501"
        body = json.dumps({"error": {"code": code, "message": "refused"}}).encode()
        return (503, {}, body) if code else (504, {}, b"")

    with run_http_server(create_reply) as url:
        command = [binary_directory / "shoal", "sql", "--url", url, "-c", sql]
        output = subprocess.run(command, capture_output=True, text=True, check=False).stderr
    assert re.findall(r"SQLSTATE (\w+)", output)[-1] == expected_code
