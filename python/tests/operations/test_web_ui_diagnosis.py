"""The web UI explains an overload, a small cache, a lost zone, a costly panel and timeouts."""

import os
import re
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import pairwise

import psycopg
import pytest
import requests
from playwright.sync_api import Page, expect
from urllib3.util import make_headers

from faults.test_hand_offs import has_exited
from support.browser import TIMEOUT_MILLIS, requires_chromium, run_browser
from support.local_nodes import (
    PASSWORD,
    LocalNodes,
    call_api,
    connect_postgres,
    run_query,
    submit_query,
)
from support.nodes import get_metric, wait_until
from support.slow_clients import ENDLESS_QUERY, abandon_request

PANEL_SQL = "SELECT sum(n) FROM sales.orders WHERE n % 1000 = {}"

pytestmark = requires_chromium


@pytest.fixture(scope="module")
def browser():
    with run_browser() as browser:
        yield browser


@pytest.fixture
def page(browser) -> Iterator[Page]:
    with browser.new_page(viewport={"width": 1280, "height": 900}) as page:
        page.set_default_timeout(TIMEOUT_MILLIS)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


@pytest.fixture
def nodes(binary_directory, tmp_path) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("sales.orders", {"n": range(100_000)}, file_count=10)
        yield nodes


@contextmanager
def send_dashboards(node: dict, sql: str, client_count: int, *expected_errors) -> Iterator[None]:
    """Each query has another number in place of the `{}` in `sql`."""
    is_stopped = threading.Event()

    def run_client(number: int) -> None:
        while not is_stopped.wait(0.05):
            number += client_count
            with suppress(psycopg.errors.InsufficientResources, *expected_errors):
                run_query(node, sql.format(number), "dashboard")

    with ThreadPoolExecutor(client_count) as pool, ExitStack() as stack:
        stack.callback(is_stopped.set)
        for index in range(client_count):
            pool.submit(run_client, index)
        yield


def wait_for_replication(node: dict) -> None:
    """Return once a round that began after the call has reached both successors."""
    metric = "shoal_history_replications_total"
    expected_count = get_metric(node, metric) + 4
    wait_until(lambda: get_metric(node, metric) >= expected_count)


def test_overload_asks_for_more_nodes(nodes, page):
    node = nodes.start_node("--threads=1")
    with send_dashboards(node, PANEL_SQL, client_count=24):
        page.goto(f"http://{node['http']}")
        pattern = r"CPU limits the cluster.*needs about [2-9]\d* nodes, with 1 active"
        expect(page.locator("#capacity")).to_contain_text(re.compile(pattern))
        expect(page.locator("#cpu")).to_contain_text("of 1 thread in use")


def test_small_cache_asks_for_memory(nodes, page):
    node = nodes.start_node("--memory-cache-limit=1MiB")
    with send_dashboards(node, PANEL_SQL, client_count=2):
        page.goto(f"http://{node['http']}")
        expect(page.locator("#capacity")).to_contain_text("The cache is too small")
        expect(page.locator("#reads")).to_contain_text("of 1 MiB")


def test_lost_zone_is_named(nodes, page):
    node, lost = nodes.start_node("--zone=east"), nodes.start_node("--zone=west")
    wait_until(lambda: "west" in str(call_api(node, "/v1/overview").json()["resources"]))
    wait_for_replication(lost)

    os.kill(lost["pid"], signal.SIGKILL)

    page.goto(f"http://{node['http']}")
    expect(page.locator("#capacity")).to_contain_text('Zone "west" is lost')
    expect(page.locator("#cpu")).to_contain_text("west: no node answers")


def test_query_of_a_dead_driver_has_one_duration_and_the_node_table_is_not_clipped(nodes, page):
    driver, *others = [nodes.start_node("--disable=avoidance") for _ in range(4)]
    nodes.wait_for_members()
    path = f"/v1/queries/{submit_query(driver, PANEL_SQL.format(1))}"
    call_api(driver, f"{path}/result").raise_for_status()
    expected_micros = call_api(driver, f"{path}/profile").json()["query"]["elapsed_micros"]
    wait_for_replication(driver)

    os.kill(driver["pid"], signal.SIGKILL)

    for node in others:
        report = call_api(node, f"{path}/profile").json()
        assert report["query"]["elapsed_micros"] == expected_micros
    page.goto(f"http://{others[0]['http']}")
    expect(page.locator("#nodes")).to_contain_text(re.compile("last seen.*cores"))
    assert page.locator("#nodes").evaluate("it => it.scrollWidth <= it.clientWidth")


def test_costly_panel_is_found_and_its_page_names_the_filter(nodes, page):
    node = nodes.start_node()
    for number in range(3):
        run_query(node, PANEL_SQL.format(number), "dashboard")
        run_query(node, f'SELECT {number} AS "<b>cheap"', "dashboard")
    page.goto(f"http://{node['http']}")

    page.get_by_role("link", name="Costs").click()
    expect(page.locator("#ranking tbody tr")).to_contain_text(["sales.orders", "<b>cheap"])
    page.get_by_role("searchbox").fill("ORDERS")
    expect(page.locator("#ranking tbody tr")).to_have_count(1)
    page.locator("#ranking a").click()

    expect(page.locator("#panel-causes")).to_contain_text("The filter on n prunes nothing")
    expect(page.locator("#panel-users")).to_contain_text("dashboard")
    page.get_by_role("link", name="Slowest query").click()
    expect(page.locator("#query-causes")).to_contain_text("10 of the 10 files of sales.orders")
    expect(page.locator("#timeline")).to_contain_text("reading input")


def test_clients_that_time_out_are_in_the_headline_and_the_chart(nodes, page):
    node = nodes.start_node("--dashboard-latency-objective=1s")
    query_id = submit_query(node, ENDLESS_QUERY, "dashboard")
    abandon_request(node, f"/v1/queries/{query_id}/result", 1.5)

    page.goto(f"http://{node['http']}")

    expect(page.locator("#capacity")).to_contain_text("the clients of 100% of dashboards time out")
    expect(page.locator("#totals")).to_contain_text("1 abandoned")
    expect(page.locator("#latency path.p99")).to_have_attribute("d", re.compile("M"))
    page.goto(f"http://{node['http']}/#queries/{query_id[:8]}")
    expect(page.locator("#query-causes")).to_contain_text("The client disconnected after")


def test_refused_connections_are_reported(nodes, page):
    nodes.config_path.write_text("max_connections = 16")
    node = nodes.start_node()
    with ExitStack() as stack, pytest.raises(psycopg.OperationalError, match="too many"):
        for _ in range(100):
            stack.enter_context(connect_postgres(node))

    page.goto(f"http://{node['http']}")

    expect(page.locator("#capacity")).to_contain_text("max_connections is reached")


def test_link_opens_when_the_page_refreshes_during_the_click(nodes, page):
    node = nodes.start_node()
    query_id = submit_query(node, "SELECT 1")
    page.goto(f"http://{node['http']}")
    page.locator("#finished a").hover()

    page.mouse.down()
    for _ in range(2):
        page.wait_for_event("response")
    page.mouse.up()

    expect(page.locator("#query-title")).to_contain_text(query_id)


def get_capacity(node: dict) -> dict:
    return call_api(node, "/v1/overview").json()["capacity"]


def test_failing_dashboards_are_in_the_headline_and_the_slowest_list(nodes, page):
    node = nodes.start_node()
    with send_dashboards(node, "SELECT c{} FROM sales.orders", 1, psycopg.errors.UndefinedColumn):
        page.goto(f"http://{node['http']}")
        expected = "100% of dashboards fail, most often with 42703"
        expect(page.locator("#capacity.limited")).to_contain_text(expected)
        assert run_query(node, "SELECT bottleneck FROM system.capacity")[0] != (None,)

    page.get_by_label("Slowest dashboards").check()
    expect(page.locator("#finished td.message").first).to_contain_text("42703")
    page.get_by_role("link", name="Its panel").first.click()
    expect(page.locator("#panel-figures")).to_contain_text("\N{EN DASH} a query")


@pytest.mark.parametrize(
    ("setting", "expected"),
    [("200ms", "exceed statement_timeout or run_time"), ("0", "are cancelled")],
)
def test_timeouts_and_cancels_are_in_the_headline(nodes, page, setting, expected):
    node = nodes.start_node()
    settings = {"statement_timeout": setting}
    path = f"/v1/queries/{submit_query(node, ENDLESS_QUERY, 'dashboard', settings=settings)}"
    if setting == "0":
        requests.delete(f"http://{node['http']}{path}", auth=("dashboard", PASSWORD))
    assert call_api(node, f"{path}/result", "dashboard").json()["error"]["code"] == "57014"

    page.goto(f"http://{node['http']}")

    expect(page.locator("#capacity.limited")).to_contain_text(f"100% of dashboards {expected}")


def test_timeout_of_a_running_task_is_not_blamed_on_the_catalog(nodes):
    node = nodes.start_node("--threads=8")
    query_id = submit_query(node, ENDLESS_QUERY, "dashboard", settings={"statement_timeout": "4s"})
    call_api(node, f"/v1/queries/{query_id}/result", "dashboard")
    wait_until(lambda: "exceed statement_timeout" in get_capacity(node)["summary"])

    assert get_capacity(node)["bottleneck"] in ("queries", "cpu")


def test_quota_is_not_a_lack_of_cpu(nodes, page):
    nodes.write_users(dashboard='workload_class = "dashboard", max_queries = 1', analyst="")
    node = nodes.start_node("--threads=8", "--dashboard-latency-objective=10m")
    submit_query(node, ENDLESS_QUERY, "dashboard")
    page.set_extra_http_headers(make_headers(basic_auth=f"analyst:{PASSWORD}"))
    with send_dashboards(node, "SELECT {}", 1):
        page.goto(f"http://{node['http']}")
        expect(page.locator("#capacity")).to_contain_text("exceed max_queries")
        capacity = get_capacity(node)
    assert (capacity["bottleneck"], capacity["required_node_count"]) == ("quota", 1)


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM])
def test_costs_outlast_their_node(nodes, page, stop_signal):
    first, second = (nodes.start_node("--disable=avoidance") for _ in range(2))
    nodes.wait_for_members()
    for number in range(3):
        run_query(first, PANEL_SQL.format(number), "dashboard")
    expected_rows = call_api(second, "/v1/costs?search=orders").json()["rows"]
    wait_for_replication(first)

    os.kill(first["pid"], stop_signal)
    wait_until(lambda: has_exited(first))

    ranking = call_api(second, "/v1/costs?search=orders").json()
    assert (ranking["rows"], ranking["missing_node_count"]) == (expected_rows, 0)
    page.goto(f"http://{second['http']}/#panels/{expected_rows[0]['name']}")
    expect(page.locator("#panel-figures .value").first).to_have_text("3")


def test_running_query_is_in_the_costs_and_a_reload_keeps_the_search(nodes, page):
    node = nodes.start_node()
    run_query(node, "SELECT 1")
    submit_query(node, ENDLESS_QUERY)
    page.goto(f"http://{node['http']}/#costs")
    page.get_by_role("searchbox").fill("generate_series")
    expect(page.locator("#ranking tbody tr")).to_have_count(1)

    page.reload()

    expect(page.get_by_role("searchbox")).to_have_value("generate_series")
    expect(page.locator("#ranking tbody tr")).to_contain_text(["generate_series"])
    wait_until(lambda: call_api(node, "/v1/costs").json()["rows"][0]["compute_micros"] > 1e6)
    row = call_api(node, "/v1/costs").json()["rows"][0]
    assert (row["query_count"], row["running_count"], row["error_count"]) == (1, 1, 0)


def test_queries_that_share_a_manifest_have_different_labels(nodes, page):
    def list_ids() -> list[str]:
        return [it["query_id"] for it in call_api(node, "/v1/overview").json()["recent"]]

    def share_manifest() -> bool:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda it: run_query(node, f"SELECT {it}", "dashboard"), range(32)))
        return len({it[:8] for it in list_ids()}) < len(list_ids())

    node = nodes.start_node("--disable=admission")
    wait_until(share_manifest)
    page.goto(f"http://{node['http']}")

    expect(page.locator("#finished a")).to_have_count(len(list_ids()))
    labels = page.locator("#finished a").all_text_contents()
    assert len(set(labels)) == len(labels)
    link = page.locator("#finished a", has_text=".").first
    label, expected_fragment = link.text_content(), link.get_attribute("href")
    page.goto(f"http://{node['http']}/#queries/{label}")
    page.wait_for_url(f"**/{expected_fragment}")


def test_charts_are_readable_in_a_narrow_window_and_without_a_mouse(nodes, page):
    node = nodes.start_node()
    query_id = submit_query(node, PANEL_SQL.format(1), "dashboard")
    page.set_viewport_size({"width": 400, "height": 800})
    page.goto(f"http://{node['http']}")

    caption = page.locator("#reads .caption")
    expect(caption).to_contain_text("loaded again")
    assert caption.evaluate("it => it.scrollHeight <= it.parentNode.height.baseVal.value")
    expect(page.locator("#latency rect.target")).not_to_have_count(0)
    page.locator("#latency").press("ArrowLeft")
    expect(page.locator("#details")).to_contain_text("1\N{NO-BREAK SPACE}succeeded")

    page.goto(f"http://{node['http']}/#queries/{query_id}")
    page.locator("#timeline rect.commit").click()
    expect(page.locator("#details")).to_contain_text("Saving the result")
    boxes = [it.bounding_box() for it in page.locator("#timeline [text-anchor=middle]").all()]
    assert all(left["x"] + left["width"] < right["x"] for left, right in pairwise(boxes))
