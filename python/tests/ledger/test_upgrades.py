"""What a node promises while its peers drain, pause or run another version."""

import os
import re
import signal
import threading
from pathlib import Path

import pytest
import requests

from ledger.test_ledger_retention import (
    age_records,
    drain_node,
    fetch_result,
    save_result,
    start_proxied_node,
    stop_nodes,
    wait_for_collection,
)
from support.http_mocks import forward_request
from support.local_nodes import PASSWORD, LocalNodes, call_api, is_ready, run_query, submit_query
from support.nodes import get_metric, wait_until

ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t(n)"


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("sales.orders", {"id": [1, 2, 3]})
        yield nodes


def test_driver_of_another_version_gets_time_to_write_after_an_outage(nodes):
    query_id = submit_query(nodes.start_node(), ENDLESS_QUERY)
    stop_nodes(nodes)
    record = nodes.directory / "ledger/active" / query_id
    version = rb'(?<="engine_version":")[^"]*'
    record.write_bytes(re.sub(version, b"other", record.read_bytes(), count=1))
    age_records([record, *nodes.directory.glob("ledger/progress/*/*.checkpoint")], 30)

    url = f"http://{nodes.start_node()['http']}/v1/queries/{query_id}/result"
    with pytest.raises(requests.ReadTimeout):
        requests.get(url, timeout=2)


def test_query_that_is_cancelled_without_a_driver_is_listed(nodes):
    query_id = submit_query(nodes.start_node(), ENDLESS_QUERY)
    stop_nodes(nodes)
    node = nodes.start_node()
    requests.delete(f"http://{node['http']}/v1/queries/{query_id}").raise_for_status()

    sql = "SELECT query_id FROM system.queries WHERE state = 'cancelled'"
    wait_until(lambda: run_query(node, sql) == [(query_id,)])


def test_manual_names_each_prefix_that_a_bucket_policy_must_allow():
    root = Path(__file__).parents[3]
    sources = "".join(it.read_text() for it in root.glob("crates/ledger/src/*.rs"))
    constants = re.findall(r'const \w+(?<!FEATURE): &str = "([a-z][a-z-]+)";', sources)
    prefixes = {*constants, "views", "policy-tables"}
    format_2_prefixes = {
        "cluster",
        "shoal-reserved-space",
        "members",
        "active",
        "progress",
        "results",
    }
    format_2_prefixes |= {"heartbeats", "bindings", "challenges", "retentions", "deletions"}

    def list_missing(path: str) -> set[str]:
        text = (root / path).read_text()
        return {it for it in prefixes if not re.search(f"`{it}[/`]", text)}

    assert {"token-key", "shoal-grants-in-use"} <= prefixes
    assert list_missing("docs/contributing/ledger-format.md") == set()
    assert list_missing("CHANGELOG.md") <= format_2_prefixes


def test_node_without_peers_is_warm_under_dashboard_load(nodes):
    node = nodes.start_node()
    run_query(node, "SELECT sum(id) FROM sales.orders", "dashboard")
    assert get_metric(node, "shoal_node_warm") == 1


def test_refusal_after_an_unanswered_forward_is_not_a_busy_error(binary_directory, start_stand_in):
    may_write = threading.Event()
    may_write.set()

    def delay_writes(request, body):
        if request.command == "PUT":
            may_write.wait()
        return forward_request(store, request, body)

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        nodes.write_table("sales.orders", {"id": [1]})
        config_path = store.root / "limits.toml"
        config_path.write_text(
            f'users.analyst = {{ password = "{PASSWORD}", tables = ["*"], max_queries = 1 }}'
        )
        draining = nodes.start_node(
            f"--config={config_path}", "--disable=avoidance", environment=store.get_environment()
        )
        start_proxied_node(nodes, store, delay_writes, "--disable=avoidance")
        nodes.wait_for_members()
        submit_query(draining, ENDLESS_QUERY)
        may_write.clear()
        nodes.callback(may_write.set)
        os.kill(draining["pid"], signal.SIGTERM)
        wait_until(lambda: not is_ready(draining))

        error = call_api(draining, "/v1/queries", sql="SELECT id FROM sales.orders").json()["error"]
        assert (error["code"], "may have accepted" in error["message"]) == ("58030", True)


@pytest.mark.skipif("SHOAL_OLD_BIN_DIR" not in os.environ, reason="it needs a build of 7cca302")
def test_upgrade_from_format_2_keeps_each_result_key_and_log_row(nodes):
    large_sql = "SELECT md5(n::text) FROM generate_series(1, 60000) t(n) ORDER BY n"
    with LocalNodes(Path(os.environ["SHOAL_OLD_BIN_DIR"]), nodes.directory) as old_nodes:
        old = old_nodes.start_node()
        saved_id = save_result(old, large_sql, idempotency_key="old")
        running_id = submit_query(old, ENDLESS_QUERY)
        new = nodes.start_node()
        new_id = save_result(new, large_sql, idempotency_key="new")
        new_running_id = submit_query(new, ENDLESS_QUERY)
        late_id = save_result(old, large_sql)
        expected_rows = fetch_result(old, saved_id)

        assert not call_api(old, "/v1/queries", sql=large_sql, idempotency_key="new").ok
        assert requests.delete(f"http://{new['http']}/v1/queries/{running_id}").ok
        assert fetch_result(old, running_id) == "57014"
        drain_node(old)
        # An old node's collection and sweeps spare the objects of the new one.
        drain_node(wait_for_collection(old_nodes, "--result-retention=1m"))

    assert submit_query(new, large_sql, idempotency_key="old") == saved_id
    assert all(fetch_result(new, it) == expected_rows for it in [saved_id, late_id, new_id])
    status = requests.delete(f"http://{new['http']}/v1/queries/{new_running_id}").json()
    assert status["state"] == "cancelled"
    drain_node(new)
    sql = "SELECT query_id FROM system.query_log WHERE state <> 'rejected' ORDER BY 1"
    expected_ids = sorted([saved_id, running_id, new_id, new_running_id, late_id])
    assert [it for (it,) in run_query(nodes.start_node(), sql)] == expected_ids
