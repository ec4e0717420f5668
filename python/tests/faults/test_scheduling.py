"""Forwarding and per-user limits, on real nodes. The simulator covers the rest of the scheduler."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack

import psycopg
import pytest
import requests

from security.test_security import LONG_QUERY, PASSWORDS
from support.nodes import TIMEOUT_SECONDS, get_metric, run_node, wait_until

CONFIG = f"""
[users.maria]
password = "{PASSWORDS["maria"]}"
tables = ["freight.carriers"]

[users.omar]
password = "{PASSWORDS["omar"]}"
tables = []
max_queries = 1
"""


@pytest.fixture
def nodes(binary_directory, tmp_path) -> Iterator[list[dict]]:
    lake, ledger, config = tmp_path / "lake", tmp_path / "ledger", tmp_path / "shoal.toml"
    generate = [binary_directory / "shoal-bench", "generate", "--lake", lake]
    generate += ["--location", lake.as_uri(), "--shipments=1000", "--days=4", "--files-per-day=1"]
    subprocess.run(generate, check=True, timeout=TIMEOUT_SECONDS)
    ledger.mkdir()
    config.write_text(CONFIG)
    command = [binary_directory / "shoal", "node", "--config", config, "--threads=2"]
    command += ["--catalog", lake.as_uri(), "--ledger", ledger.as_uri()]
    command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0", "--disable=avoidance"]
    with ExitStack() as stack:
        nodes = [stack.enter_context(run_node(command, tmp_path)) for _ in range(2)]
        wait_until(lambda: all(get_metric(node, "shoal_cluster_members") == 2 for node in nodes))
        yield nodes


def get_dsn(node: dict, user: str) -> str:
    return f"postgresql://{user}:{PASSWORDS[user]}@{node['pg']}/shoal"


def send_request(node: dict, user: str, method: str, path: str, **options) -> requests.Response:
    url, credentials = f"http://{node['http']}{path}", (user, PASSWORDS[user])
    return requests.request(method, url, auth=credentials, timeout=TIMEOUT_SECONDS, **options)


def submit_query(node: dict, user: str, sql: str) -> dict:
    response = send_request(node, user, "POST", "/v1/queries", json={"sql": sql})
    assert response.status_code == 202, response.text
    return response.json()


def test_draining_node_forwards_a_query_with_its_settings_parameters_and_grants(nodes):
    draining, substitute = nodes
    sql = "SELECT count(*), %s::text, current_setting('TimeZone') FROM freight.carriers"
    with psycopg.connect(get_dsn(draining, "maria"), autocommit=True) as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        # The node does not exit while it drives this query.
        submit_query(draining, "omar", LONG_QUERY)
        os.kill(draining["pid"], signal.SIGTERM)
        wait_until(lambda: not send_request(draining, "omar", "GET", "/health/ready").ok)

        assert connection.execute(sql, ["a'b"]).fetchall() == [(200, "a'b", "Asia/Tokyo")]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT count(*) FROM freight.shipments")

    status = submit_query(draining, "maria", "SELECT count(*) FROM freight.carriers")
    assert status["driver"] == substitute["id"]


def test_user_at_max_queries_is_refused_until_one_ends(nodes):
    query_id = submit_query(nodes[0], "omar", LONG_QUERY)["query_id"]

    response = send_request(nodes[0], "omar", "POST", "/v1/queries", json={"sql": LONG_QUERY})
    assert response.status_code == 429
    assert "max_queries (1)" in response.json()["error"]["message"]
    submit_query(nodes[0], "maria", "SELECT count(*) FROM freight.carriers")

    send_request(nodes[0], "omar", "DELETE", f"/v1/queries/{query_id}")
    submit_query(nodes[0], "omar", LONG_QUERY)
