"""The ledger touches only its own objects, and trusts only what its store and records prove."""

import os
import subprocess
import threading
import time
from http.server import ThreadingHTTPServer

import pytest
import requests

from faults.test_fault_limits import UnconditionalStore
from support.nodes import TIMEOUT_SECONDS, run_node, wait_until
from support.s3_server import S3Server


@pytest.fixture
def create_command(binary_directory, tmp_path):
    (tmp_path / "lake").mkdir()
    (tmp_path / "ledger").mkdir()

    def create(ledger_url=None):
        command = [binary_directory / "shoal", "node", "--threads=1"]
        command += [f"--{port}-listen=127.0.0.1:0" for port in ("pg", "flight", "http", "peer")]
        command += ["--catalog", (tmp_path / "lake").as_uri()]
        return [*command, "--ledger", ledger_url or (tmp_path / "ledger").as_uri()]

    return create


def get_start_error(command, environment=None):
    environment = os.environ | (environment or {})
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode == 1
    return result.stderr


def submit_query(node, sql, key):
    body = {"sql": sql, "idempotency_key": key}
    return requests.post(f"http://{node['http']}/v1/queries", json=body)


def write_old_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"data")
    os.utime(path, (time.time() - 86400,) * 2)
    return path


def test_collection_spares_objects_of_other_writers(create_command, tmp_path):
    with run_node([*create_command(), "--result-retention=1m"], tmp_path):
        directories = [
            "members/accounts",
            "progress/lessons",
            "active/users",
            "results/a",
            "active",
            "results/0",
            "results/000000002-1",
            "files/000000002-1",
            "bindings/users",
        ]
        paths = [write_old_file(tmp_path / "ledger" / name / "0.parquet") for name in directories]
        # The second deletion shows that the first collection has ended.
        for _ in range(2):
            garbage = write_old_file(tmp_path / f"ledger/active/{0:032x}")
            wait_until(lambda garbage=garbage: not garbage.exists())
    assert [path for path in paths if not path.exists()] == []


def test_new_cluster_refuses_a_prefix_with_other_objects(create_command, tmp_path):
    write_old_file(tmp_path / "ledger/members/accounts/0.parquet")
    assert "members/accounts/0.parquet" in get_start_error(create_command())
    assert not (tmp_path / "ledger/cluster").exists()


def test_virtual_hosted_endpoint_reaches_only_the_named_bucket(create_command, stand_in, tmp_path):
    for bucket in ("hosted-lake", "hosted-ledger"):
        stand_in.create_bucket(bucket)
    command = create_command("s3://hosted-ledger")
    environment = stand_in.get_environment() | {"AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true"}

    environment["AWS_ENDPOINT_URL"] = f"{stand_in.endpoint}/hosted-lake"
    assert "does not name bucket hosted-ledger" in get_start_error(command, environment)

    environment["AWS_ENDPOINT_URL"] = stand_in.endpoint + "/{bucket}"
    with run_node(command, tmp_path, environment):
        assert (stand_in.root / "hosted-ledger/cluster").exists()
    assert not (stand_in.root / "hosted-lake/cluster").exists()


class ThrottledStore(UnconditionalStore):
    """Ignores `If-None-Match`, and throttles the first overwrite."""

    def do_GET(self):
        if not (self.path.endswith("/cluster") and self.server.values):
            return super().do_GET()
        self.send_object(self.server.values[0])

    def do_PUT(self):
        self.server.values.append(self.rfile.read(int(self.headers["Content-Length"])))
        if len(self.server.values) == 2:
            return self.send_error(429)
        self.send_object(b"")

    def send_object(self, value):
        self.send_response(200)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(len(value)))
        self.end_headers()
        self.wfile.write(value)


def test_throttled_overwrite_does_not_prove_conditional_writes(create_command, tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), ThrottledStore) as server:
        server.values = []
        threading.Thread(target=server.serve_forever).start()
        environment = S3Server(f"http://127.0.0.1:{server.server_port}", tmp_path).get_environment()
        try:
            assert "If-None-Match" in get_start_error(create_command("s3://throttled"), environment)
        finally:
            server.shutdown()


def test_idempotency_key_with_other_sql_is_an_error(create_command, tmp_path):
    with run_node(create_command(), tmp_path) as node:
        query_id = submit_query(node, "SELECT 1", "key").json()["query_id"]
        response = submit_query(node, "SELECT 42", "key")
        assert response.status_code == 400
        assert query_id in response.json()["error"]["message"]
        assert submit_query(node, "SELECT 1", "key").json()["query_id"] == query_id


def test_result_without_a_list_of_tables_is_not_served(create_command, tmp_path):
    with run_node(create_command(), tmp_path) as node:
        path = f"/v1/queries/{submit_query(node, 'SELECT 1', 'key').json()['query_id']}/result"
        assert requests.get(f"http://{node['http']}{path}").ok
    (manifest,) = (tmp_path / "ledger").rglob("*.manifest")
    manifest.write_bytes(manifest.read_bytes().replace(b'"tables":[],', b""))
    with run_node(create_command(), tmp_path) as node:
        response = requests.get(f"http://{node['http']}{path}")
    assert "missing field `tables`" in response.json()["error"]["message"]
