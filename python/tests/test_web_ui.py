"""The web UI in Chromium, against a cluster whose queries and tables have markup in their text."""

import shutil
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from playwright.sync_api import Browser, Page, Route, expect, sync_playwright

from shoal_check.cluster import Cluster

CHROMIUM_PATH = shutil.which("chromium")
CHROMIUM_ARGUMENTS = ["--disable-background-networking", "--disable-component-update"]
TIMEOUT_MILLIS = 120_000
TABLE_NAME = "<img src=x onerror=alert(1)>"
USER_NAME = "<b onmouseover=alert(2)>eve"
MARKUP = '"></code></title></svg><script>alert(3)</script>&amp;'
CONFIG = f"""
users."{USER_NAME}".password = "password"
users.omar.password = "password"
"""
ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")
expect.set_options(timeout=TIMEOUT_MILLIS)


@pytest.fixture(scope="module")
def cluster(start_cluster, tmp_path_factory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("web-ui")
    table_directory = directory / "warehouse" / "sales" / TABLE_NAME
    table_directory.mkdir(parents=True)
    for index in range(6):
        pq.write_table(pa.table({"name": ["a", MARKUP]}), table_directory / f"{index}.parquet")
    (directory / "shoal.toml").write_text(CONFIG)
    arguments = ["--config", str(directory / "shoal.toml"), "--test-switch", "duplicate-tasks"]
    # A loaded machine would otherwise cause hand-offs and refusals.
    arguments += ["--disable", "avoidance,admission"]
    with start_cluster((directory / "warehouse").as_uri(), node_arguments=arguments) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def page(browser, cluster) -> Iterator[Page]:
    """A page at the second node. A dialog, a script error or a blocked resource fails the test."""
    credentials = {"username": USER_NAME, "password": "password"}
    with browser.new_context(base_url=cluster.get_http_url(1), http_credentials=credentials) as it:
        page = it.new_page()
        page.set_default_timeout(TIMEOUT_MILLIS)
        problems = []
        page.on("dialog", lambda dialog: (problems.append(dialog.message), dialog.dismiss()))
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda line: "Content Security" in line.text and problems.append(line))
        yield page
        assert problems == []
        assert page.locator("main :is(img, script, b)").count() == 0


def submit_query(cluster: Cluster, sql: str, user: str = USER_NAME) -> str:
    url = f"{cluster.get_http_url(0)}/v1/queries"
    body = {"sql": sql, "workload_class": "dashboard"}
    return requests.post(url, json=body, auth=(user, "password")).json()["query_id"]


def test_markup_is_shown_as_text_on_both_pages(cluster, page):
    sql = f"SELECT count(*) FROM sales.\"{TABLE_NAME}\" WHERE name = '{MARKUP}'"
    query_id = submit_query(cluster, sql)

    page.goto("/")
    row = page.locator("#finished tr", has_text=query_id[:8])
    for expected in [sql, USER_NAME, "succeeded"]:
        expect(row).to_contain_text(expected)
    expect(page.locator("#nodes tbody tr")).to_have_count(2)
    expect(page.locator("#latency circle.p99").first).to_be_visible()
    assert page.locator("main :is(img, script, b)").count() == 0

    row.get_by_role("link").click()
    expect(page.locator("#query-sql")).to_have_text(sql)
    expect(page.locator("#query-origin")).to_contain_text(f"sales.{TABLE_NAME}")
    expect(page.locator("#timeline .attempt.won.critical").first).to_be_visible()
    expect(page.locator("#timeline .attempt.speculative").first).to_be_visible()
    page.get_by_text("Plan", exact=True).click()
    expect(page.locator("#stages pre")).to_contain_text(TABLE_NAME)


def test_markup_in_an_error_is_shown_as_text(cluster, page):
    query_id = submit_query(
        cluster,
        f"SELECT max(name)::int, min(name)::int FROM sales.\"{TABLE_NAME}\" WHERE name <> 'a'",
    )

    page.goto(f"/#queries/{query_id}")

    expect(page.locator("#query-error")).to_contain_text("<script>alert(3)</script>")


def test_running_query_is_listed_until_it_is_cancelled(cluster, page):
    query_id = submit_query(cluster, ENDLESS_QUERY)

    page.goto("/")
    expect(page.locator("#running")).to_contain_text(query_id[:8])
    url = f"{cluster.get_http_url(0)}/v1/queries/{query_id}"
    requests.delete(url, auth=(USER_NAME, "password")).raise_for_status()

    expect(page.locator("#finished tr", has_text=query_id[:8])).to_contain_text("cancelled")
    expect(page.locator("#running")).not_to_contain_text(query_id[:8])


def test_query_of_another_user_is_unknown(cluster, page):
    query_id = submit_query(cluster, "SELECT 'confidential'", user="omar")

    page.goto(f"/#queries/{query_id}")

    expect(page.get_by_role("alert")).to_contain_text(query_id)
    assert "confidential" not in page.content()


def test_slow_and_unreachable_nodes_come_first_among_400(page):
    def add_nodes(route: Route) -> None:
        overview = route.fetch().json()
        node = next(node for node in overview["nodes"] if node["node_id"] == overview["node_id"])
        conditions = ["active"] * 398 + ["slow"]
        statuses = [{**node["status"], "condition": condition} for condition in conditions]
        overview["nodes"] = [{**node, "status": status} for status in [*statuses, None]]
        route.fulfill(json=overview)

    page.route("/v1/overview", add_nodes)
    page.goto("/")

    expect(page.locator("#totals")).to_contain_text("398 of 400")
    assert page.locator("#nodes .badge").all_inner_texts()[:3] == ["slow", "unreachable", "active"]
    page.unroute_all(behavior="ignoreErrors")


def test_refusals_and_the_objective_are_in_the_headline_and_the_chart(page):
    def add_minute(route: Route) -> None:
        overview = route.fetch().json()
        minute = {
            "unix_minute": overview["now_micros"] // 60_000_000,
            "workload_class": "dashboard",
        }
        counts = {"success_count": 25, "failure_count": 2, "refusal_count": 73}
        overview["minutes"] = [minute | counts | {"p50_micros": 1e6, "p99_micros": 4e6}]
        route.fulfill(json=overview)

    page.route("/v1/overview", add_minute)
    page.goto("/")

    expect(page.locator("#totals")).to_contain_text("2 failed, 73 refused")
    expect(page.locator("#totals")).to_contain_text("above the objective of 3 s")
    expect(page.locator("#latency :is(.refused, .objective)")).to_have_count(2)
    page.unroute_all(behavior="ignoreErrors")


def test_focused_link_survives_a_refresh_and_its_query_can_be_cancelled(cluster, page):
    query_id = submit_query(cluster, ENDLESS_QUERY)
    page.goto("/")
    page.locator("#running a", has_text=query_id[:8]).focus()
    page.query_selector("#running table").wait_for_element_state("hidden")

    page.keyboard.press("Enter")
    page.get_by_role("button", name="Cancel query").click()

    expect(page.locator("#query-title")).to_contain_text("cancelled")
    expect(page.locator("#cancel")).to_be_hidden()


def test_failed_link_shows_only_the_error_also_after_a_resize(cluster, page):
    for fragment in ["", f"queries/{submit_query(cluster, 'SELECT 1')}"]:
        page.goto(f"/#{fragment}")
        expect(page.locator("main:visible")).to_have_count(1)
        page.goto(f"/#queries/{'0' * 32}")
        expect(page.get_by_role("alert")).to_contain_text("0" * 32)
        page.evaluate("() => dispatchEvent(new Event('resize'))")
        assert page.locator("main:visible").count() == 0


def test_request_without_a_response_times_out(page):
    page.clock.install()
    page.route("/v1/overview", lambda _: None)
    with page.expect_request("**/v1/overview"):
        page.goto("/")
    page.clock.fast_forward(10_000)

    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    page.unroute_all(behavior="ignoreErrors")


def test_departed_node_stays_listed(page):
    def add_node(route: Route) -> None:
        overview = route.fetch().json()
        overview["nodes"].append({**overview["nodes"][0], "node_id": "f" * 16})
        route.fulfill(json=overview)

    page.route("/v1/overview", add_node, times=1)
    page.goto("/")

    expect(page.locator("#nodes tr", has_text="f" * 8)).to_contain_text("departed by")
    expect(page.locator("#totals")).to_contain_text("1 departed")
