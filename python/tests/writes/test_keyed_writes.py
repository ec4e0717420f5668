"""The submissions of one idempotency key apply one write."""

import threading
from concurrent.futures import ThreadPoolExecutor

from ledger.test_ledger_retention import HOUR_SECONDS, age_records
from support.catalog_servers import run_hadoop
from support.http_mocks import forward_request, run_http_server
from support.local_nodes import call_api, submit_query
from support.nodes import wait_until
from support.writable_clusters import WritableCluster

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
