"""Forwarding and per-user limits, on real nodes. The simulator covers the rest of the scheduler."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from urllib.error import HTTPError
from urllib.request import urlopen

import psycopg
import pytest
from test_security import (
    LONG_QUERY,
    PASSWORDS,
    TIMEOUT_SECONDS,
    get_dsn,
    get_metric,
    run_node,
    send_request,
    submit_query,
    wait_until,
)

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


def is_ready(node: dict) -> bool:
    try:
        with urlopen(f"http://{node['http']}/health/ready", timeout=TIMEOUT_SECONDS):
            return True
    except HTTPError as error:
        error.close()
        return False


def test_draining_node_forwards_a_query_with_its_settings_parameters_and_grants(nodes):
    draining, substitute = nodes
    sql = "SELECT count(*), %s::text, current_setting('TimeZone') FROM freight.carriers"
    with psycopg.connect(get_dsn(draining, "maria"), autocommit=True) as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        # The node does not exit while it drives this query.
        submit_query(draining, "omar", LONG_QUERY)
        os.kill(draining["pid"], signal.SIGTERM)
        wait_until(lambda: not is_ready(draining))

        assert connection.execute(sql, ["a'b"]).fetchall() == [(200, "a'b", "Asia/Tokyo")]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT count(*) FROM freight.shipments")

    request = {"sql": "SELECT count(*) FROM freight.carriers"}
    assert send_request(draining, "maria", "POST", "", request)[1]["driver"] == substitute["id"]


def test_user_at_max_queries_is_refused_until_one_ends(nodes):
    query_id = submit_query(nodes[0], "omar", LONG_QUERY)

    status, document = send_request(nodes[0], "omar", "POST", "", {"sql": LONG_QUERY})
    assert status == 429
    assert "max_queries (1)" in document["error"]["message"]
    submit_query(nodes[0], "maria", "SELECT count(*) FROM freight.carriers")

    send_request(nodes[0], "omar", "DELETE", f"/{query_id}")
    submit_query(nodes[0], "omar", LONG_QUERY)
