"""The web UI shows timeouts, hanging statements, failed cancels and data that is out of date."""

import re
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from playwright.sync_api import Page, Route, expect

from support.browser import TIMEOUT_MILLIS, requires_chromium, run_browser
from support.http_mocks import run_s3_proxy
from support.local_nodes import PASSWORD, LocalNodes, call_api, run_query, submit_query
from support.nodes import wait_until

ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"

pytestmark = requires_chromium


@pytest.fixture(scope="module")
def browser():
    with run_browser() as browser:
        yield browser


@pytest.fixture
def page(browser) -> Iterator[Page]:
    with browser.new_page(http_credentials={"username": "analyst", "password": PASSWORD}) as page:
        page.set_default_timeout(TIMEOUT_MILLIS)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        page.unroute_all(behavior="ignoreErrors")
        assert errors == []


@pytest.fixture
def node(binary_directory, tmp_path) -> Iterator[dict]:
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_users(analyst='workload_class = "dashboard"', other="admin = false")
        yield nodes.start_node("--dashboard-latency-objective=1s")


def cancel_query(node: dict, query_id: str, user: str = "analyst") -> None:
    url = f"http://{node['http']}/v1/queries/{query_id}"
    requests.delete(url, auth=(user, PASSWORD)).raise_for_status()


def test_dashboard_that_its_client_cancels_is_in_the_headline_and_the_slowest(node, page):
    query_id = submit_query(node, ENDLESS_QUERY)
    page.goto(f"http://{node['http']}")
    expect(page.locator("#totals")).to_contain_text("a dashboard has waited")
    cancel_query(node, query_id)

    expect(page.locator("#totals")).to_contain_text("100%0 succeeded")
    expect(page.locator("#totals")).to_contain_text("above the objective of 1 s")
    page.get_by_label("Slowest dashboards").check()
    expect(page.locator("#finished a")).to_have_text([query_id[:8]])


def test_statement_that_waits_for_the_store_is_listed(binary_directory, stand_in, tmp_path, page):
    is_released = threading.Event()

    def hold_request(request) -> None:
        if "stalled" in request.path:
            is_released.wait()

    stand_in.create_bucket("stalls")
    for name in ["stalled/a.txt", "other/a.txt"]:
        stand_in.create_client("s3").put_object(Bucket="stalls", Key=f"warehouse/sales/{name}")
    with (
        run_s3_proxy(stand_in, hold_request) as proxy,
        ThreadPoolExecutor() as pool,
        LocalNodes(binary_directory, tmp_path, "s3://stalls") as nodes,
    ):
        node = nodes.start_node(environment=proxy.get_environment())
        nodes.callback(is_released.set)
        pool.submit(run_query, node, "SELECT * FROM sales.stalled")
        page.goto(f"http://{node['http']}")

        row = page.locator("#running tbody tr", has_text="sales.stalled")
        expect(row).to_contain_text("planning")
        expect(page.locator("#totals")).to_contain_text("Running queries1")
        is_released.set()
        expect(page.locator("#running")).to_have_text("No query is running.")


def test_failed_cancel_outlasts_refreshes(node, page):
    query_id = submit_query(node, ENDLESS_QUERY)
    page.route(f"**/v1/queries/{query_id}", lambda route: route.abort())
    page.goto(f"http://{node['http']}/#queries/{query_id}")

    page.get_by_role("button", name="Cancel query").click()

    expect(page.locator("#cancel-error")).to_contain_text("The cancel failed")
    page.query_selector("#query-figures > *").wait_for_element_state("hidden")
    assert "did not answer" in page.locator("#cancel-error").inner_text()
    page.unroute_all()
    page.get_by_role("button", name="Cancel query").click()
    expect(page.locator("#query-title")).to_contain_text("cancelled")
    expect(page.locator("#cancel-error")).to_be_hidden()


def test_cancel_that_gets_no_reply_from_a_live_node_names_the_store(node, page):
    query_id = submit_query(node, ENDLESS_QUERY)
    page.route(f"**/v1/queries/{query_id}", lambda route: None)
    page.goto(f"http://{node['http']}/#queries/{query_id}")

    page.get_by_role("button", name="Cancel query").click()

    expect(page.locator("#cancel-error")).to_contain_text("the ledger's object store")
    cancel_query(node, query_id)


def test_selected_text_is_marked_as_out_of_date_and_then_redrawn(node, page):
    query_id = submit_query(node, ENDLESS_QUERY)
    page.goto(f"http://{node['http']}/#queries/{query_id}")
    expect(page.locator("#query-title")).to_contain_text("running")
    page.evaluate("() => getSelection().selectAllChildren(document.querySelector('#query-title'))")

    cancel_query(node, query_id)

    expect(page.get_by_role("status")).to_contain_text("out of date")
    page.evaluate("() => getSelection().removeAllRanges()")
    expect(page.locator("#query-title")).to_contain_text("cancelled")
    expect(page.locator("#paused")).to_be_hidden()


def test_running_query_of_another_user_is_accounted_for(node, page):
    query_id = submit_query(node, ENDLESS_QUERY, user="other")
    page.goto(f"http://{node['http']}")

    expect(page.locator("#unlisted")).to_contain_text("1 running query, of other users")
    expect(page.locator("#overview")).not_to_contain_text("No query is running")
    cancel_query(node, query_id, user="other")


def test_takeovers_and_lost_history_are_shown_after_a_crash(node, page):
    run_query(node, "SELECT 1")
    wait_until(lambda: call_api(node, "/v1/overview").json()["last_minute"])
    overview = call_api(node, "/v1/overview").json()
    departure = {"node_id": "a" * 16, "has_drained": False, "has_lost_history": True}
    overview["departures"] = [departure | {"last_seen_micros": overview["now_micros"]}]
    overview["last_minute"][0]["takeover_count"] = 1

    def send_overview(route: Route) -> None:
        route.fulfill(json=overview)

    page.route("**/v1/overview", send_overview)
    page.goto(f"http://{node['http']}")

    expect(page.locator("#totals .failed")).to_contain_text("1 succeeded after a takeover")
    expect(page.locator("#nodes")).to_contain_text(re.compile(r"last seen [\d:]+, history lost"))
    expect(page.locator("#last-hour")).to_contain_text("of 1 departed node are missing")
