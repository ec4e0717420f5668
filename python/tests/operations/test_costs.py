"""Each statement is counted once, and costs are ranked by fingerprint, user and team."""

import os
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

from support.http_mocks import run_s3_proxy
from support.local_nodes import PASSWORD, LocalNodes, call_api, run_query, submit_query
from support.nodes import get_metric, kill_node, wait_until
from support.slow_clients import ENDLESS_QUERY, abandon_postgres_query, abandon_request

STATES = ["succeeded", "failed", "cancelled", "refused", "rejected", "abandoned"]
CONFIG = f"""
groups.sales.weight = 1
groups.portal.row_filters = {{ "sales.orders" = "n = 1" }}
users.root = {{ password = "{PASSWORD}", admin = true }}
users.maria = {{ password = "{PASSWORD}", groups = ["sales"] }}
users.omar = {{ password = "{PASSWORD}" }}
users.customer = {{ password = "{PASSWORD}", groups = ["portal"] }}
"""


def count_dashboards(*nodes: dict) -> Counter:
    name = 'shoal_queries_total{{class="dashboard",state="{}"}}'
    return +Counter({it: sum(get_metric(n, name.format(it)) for n in nodes) for it in STATES})


def list_dashboard_rows(node: dict) -> list[tuple]:
    sql = """SELECT state, abandoned_after_ms >= 500 FROM system.queries
        WHERE workload_class = 'dashboard' AND state <> 'running' ORDER BY 1"""
    return run_query(node, sql)


@pytest.fixture
def stalled_node(binary_directory, stand_in, tmp_path) -> Iterator[tuple[dict, threading.Event]]:
    """A node at which `sales.stalled` is planned only once the event is set, and then fails."""
    is_released = threading.Event()

    def hold_request(request) -> None:
        if "stalled" in request.path:
            is_released.wait()

    bucket = f"costs-{abs(hash(tmp_path))}"
    stand_in.create_bucket(bucket)
    stand_in.create_client("s3").put_object(Bucket=bucket, Key="warehouse/sales/stalled/a.txt")
    with (
        run_s3_proxy(stand_in, hold_request) as proxy,
        LocalNodes(binary_directory, tmp_path, f"s3://{bucket}") as nodes,
    ):
        node = nodes.start_node(environment=proxy.get_environment())
        nodes.callback(is_released.set)
        yield node, is_released


def test_statements_abandoned_in_planning_are_counted_at_once_and_only_once(stalled_node):
    node, is_released = stalled_node
    sql = "SELECT * FROM sales.stalled"
    abandon_request(node, "/v1/queries", 1, sql=sql, workload_class="dashboard")
    abandon_postgres_query(node, sql, 1)
    wait_until(lambda: count_dashboards(node) == {"abandoned": 2})

    is_released.set()

    wait_until(lambda: len(list_dashboard_rows(node)) == 2)
    assert [row[0] for row in list_dashboard_rows(node)] == ["abandoned", "rejected"]
    assert count_dashboards(node) == {"abandoned": 2}


def test_statement_can_be_cancelled_while_it_is_planned(stalled_node):
    node, _ = stalled_node
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(call_api, node, "/v1/queries", sql="SELECT * FROM sales.stalled")
        wait_until(lambda: call_api(node, "/v1/overview").json()["running"])
        [statement] = call_api(node, "/v1/overview").json()["running"]

        path = f"/v1/nodes/{statement['driver']}/statements/{statement['query_id']}"
        requests.delete(f"http://{node['http']}{path}").raise_for_status()

        assert reply.result().json()["error"]["code"] == "57014"


@pytest.mark.parametrize("client_index", [0, 1], ids=["same_node", "other_node"])
@pytest.mark.parametrize("first_classes", ["dashboard,analyst", "analyst"])
def test_query_abandoned_while_it_runs_is_counted_once(
    binary_directory, tmp_path, client_index, first_classes
):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_users(dashboard='workload_class = "dashboard"', analyst="admin = true")
        first = nodes.start_node(f"--workload-classes={first_classes}", "--disable=avoidance")
        nodes.start_node("--disable=avoidance")
        nodes.wait_for_members()
        query_id = submit_query(first, ENDLESS_QUERY, "dashboard")
        path = f"/v1/queries/{query_id}"

        for _ in range(2):
            abandon_request(nodes.nodes[client_index], f"{path}/result", 1)
        wait_until(lambda: count_dashboards(*nodes.nodes) == {"abandoned": 1})
        requests.delete(f"http://{first['http']}{path}", auth=("dashboard", PASSWORD))

        wait_until(lambda: list_dashboard_rows(first) == [("cancelled", True)])
        assert count_dashboards(*nodes.nodes) == {"abandoned": 1}


def test_abandoned_query_is_not_counted_again_after_a_takeover(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        driver, successor = (nodes.start_node("--disable=avoidance") for _ in range(2))
        nodes.wait_for_members()
        path = f"/v1/queries/{submit_query(driver, ENDLESS_QUERY, 'dashboard')}"
        abandon_request(driver, f"{path}/result", 1)
        wait_until(lambda: count_dashboards(driver) == {"abandoned": 1})

        os.kill(driver["pid"], signal.SIGKILL)
        wait_until(lambda: get_metric(successor, "shoal_takeovers_total"))
        requests.delete(f"http://{successor['http']}{path}", auth=("dashboard", PASSWORD))

        wait_until(lambda: any(row[0] == "cancelled" for row in list_dashboard_rows(successor)))
        # The counter may be incremented after the row is visible.
        time.sleep(1)
        assert not count_dashboards(successor)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only histories have the abandonment")
def test_abandoned_query_is_not_counted_again_after_all_nodes_crashed(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        driver = nodes.start_node()
        path = f"/v1/queries/{submit_query(driver, ENDLESS_QUERY, 'dashboard')}"
        abandon_request(driver, f"{path}/result", 1)
        wait_until(lambda: count_dashboards(driver) == {"abandoned": 1})

        kill_node(driver)
        successor = nodes.start_node()
        wait_until(lambda: get_metric(successor, "shoal_takeovers_total"))
        requests.delete(f"http://{successor['http']}{path}", auth=("dashboard", PASSWORD))

        wait_until(lambda: get_metric(successor, r"shoal_queries_finished_total\S*"))
        # The two counters are not incremented at once.
        time.sleep(1)
        assert not count_dashboards(successor)


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory) -> Iterator[dict]:
    """The second of two nodes, each of which has run the same panel with other literals."""
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("costs")) as nodes:
        nodes.config_path.write_text(CONFIG)
        nodes.write_table("sales.orders", {"n": range(1000)}, file_count=10)
        first, second = nodes.start_node("--zone=a"), nodes.start_node("--zone=b")
        nodes.wait_for_members()
        run_query(first, "SELECT sum(n) FROM sales.orders WHERE n % 7 IN (1, 2)", "maria")
        run_query(second, "select sum(n) from sales.orders where n%5 in (3) -- again", "maria")
        run_query(first, "SELECT 'confidential' AS omars_column", "omar")
        yield second


def test_panels_users_and_teams_are_ranked_across_nodes(node):
    sql = """SELECT dimension, coalesce(query, name), query_count FROM system.costs
        WHERE compute_ms > 0 AND read_bytes > 0 AND p99_ms > 0 AND name <> '' ORDER BY 1"""
    assert run_query(node, sql, "root") == [
        ("panel", "select sum(n) from sales.orders where n % ? in(?)", 2),
        ("team", "sales", 2),
        ("user", "maria", 2),
    ]
    sql = """SELECT count(*) FROM system.queries JOIN system.costs ON fingerprint = name
        WHERE user_name = 'maria' AND tables = 'sales.orders'"""
    assert run_query(node, sql, "root") == [(2,)]


def test_search_finds_a_panel_whose_causes_name_the_filter(node):
    [panel] = call_api(node, "/v1/costs?search=SUM(N)", "root").json()["rows"]
    assert "The filter on n prunes nothing: it reads 10 of the 10 files of" in panel["causes"][1]
    [user] = call_api(node, f"/v1/costs?by=user&search={panel['name']}", "root").json()["rows"]
    assert user["name"] == "maria"
    assert call_api(node, "/v1/costs?by=planet", "root").status_code == 400


def test_user_sees_only_their_own_costs_and_a_filtered_user_none(node):
    assert "omars_column" in call_api(node, "/v1/costs", "root").text
    assert "confidential" not in call_api(node, "/v1/costs", "root").text
    assert "omar" not in call_api(node, "/v1/costs", "maria").text
    assert "omar" not in str(run_query(node, "SELECT * FROM system.costs", "maria"))
    assert call_api(node, "/v1/costs?search=omar", "maria").json()["rows"] == []
    assert call_api(node, "/v1/costs", "customer").status_code == 403
    for table in ["costs", "resources", "capacity"]:
        reply = call_api(node, "/v1/queries", "customer", sql=f"SELECT * FROM system.{table}")
        assert reply.json()["error"]["code"] == "42501"


def test_resources_are_summed_by_zone(node):
    sql = """SELECT zone, max(thread_count) FROM system.resources
        WHERE used_core_count > 0 AND cache_capacity_bytes > 0 GROUP BY 1 ORDER BY 1"""
    wait_until(lambda: run_query(node, sql, "root") == [("a", 2), ("b", 2)])
    assert run_query(node, "SELECT zone FROM system.nodes ORDER BY 1", "root") == [("a",), ("b",)]
    [(summary,)] = run_query(node, "SELECT summary FROM system.capacity", "root")
    assert "needs about" in summary


def test_incremental_evaluation_is_charged_to_its_query(binary_directory, tmp_path):
    def read_evaluated_query() -> dict | None:
        query_id = submit_query(node, "SELECT sum(n % 7) FROM sales.orders", "dashboard")
        call_api(node, f"/v1/queries/{query_id}/result", "dashboard").raise_for_status()
        query = call_api(node, f"/v1/queries/{query_id}/progress", "dashboard").json()
        return query if 0 < query["evaluation_micros"] <= query["compute_micros"] else None

    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("sales.orders", {"n": range(1000)}, file_count=10)
        node = nodes.start_node("--test-switch=force-incremental", "--test-switch=no-query-sharing")
        wait_until(read_evaluated_query)


def test_compute_time_of_a_cancelled_query_includes_a_drained_node(binary_directory, tmp_path):
    def get_compute_micros(node: dict) -> int:
        return call_api(node, f"/v1/queries/{query_id}/profile").json()["query"]["compute_micros"]

    with LocalNodes(binary_directory, tmp_path) as nodes:
        driver = nodes.start_node()
        query_id = submit_query(driver, ENDLESS_QUERY)
        wait_until(lambda: get_compute_micros(driver) > 10e6)
        survivor = nodes.start_node()
        nodes.wait_for_members()
        os.kill(driver["pid"], signal.SIGTERM)
        samples = []
        while get_metric(survivor, "shoal_cluster_members") == 2:
            running = call_api(survivor, "/v1/overview").json()["running"]
            samples += [query["compute_micros"] for query in running]
            time.sleep(0.2)

        requests.delete(f"http://{survivor['http']}/v1/queries/{query_id}").raise_for_status()

        assert get_compute_micros(survivor) >= max(samples)
