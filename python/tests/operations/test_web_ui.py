"""The web UI in Chromium, against a cluster whose queries and tables have markup in their text."""

import os
import re
import signal
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from playwright.sync_api import Browser, Page, Route, expect

from shoal_check.cluster import Cluster
from support.browser import TIMEOUT_MILLIS, requires_chromium, run_browser
from support.nodes import get_metric, wait_until

TABLE_NAME = "<img src=x onerror=alert(1)>"
USER_NAME = "<b onmouseover=alert(2)>eve"
MARKUP = '"></code></title></svg><script>alert(3)</script>&amp;'
CONFIG = f"""
users."{USER_NAME}".password = "password"
users.omar.password = "password"
users.maria.password = "password"
"""
ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"
REPLICATION_METRIC = "shoal_history_replications_total"
# WCAG 2's contrast ratio of each badge's text, against its background painted over its section's.
BADGE_CONTRAST_SCRIPT = """() => [...document.querySelectorAll(".badge")].map((badge) => {
  const canvas = new OffscreenCanvas(1, 1).getContext("2d");
  const [section, own] = [badge.closest("section"), badge].map((it) => getComputedStyle(it));
  const colors = [section.backgroundColor, own.backgroundColor, own.color];
  const [, background, text] = colors.map((color) => {
    canvas.fillStyle = color;
    canvas.fillRect(0, 0, 1, 1);
    const channels = [...canvas.getImageData(0, 0, 1, 1).data];
    const [red, green, blue] = channels.map((it) => ((it / 255 + 0.055) / 1.055) ** 2.4);
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
  });
  return Math.max(background / text, text / background);
})"""

pytestmark = requires_chromium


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
    with run_browser() as browser:
        yield browser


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
    body = {"sql": sql, "workload_class": "dashboard", "settings": {"application_name": MARKUP}}
    return requests.post(url, json=body, auth=(user, "password")).json()["query_id"]


def test_markup_is_shown_as_text_on_both_pages(cluster, page):
    sql = f"SELECT count(*) FROM sales.\"{TABLE_NAME}\" WHERE name = '{MARKUP}'"
    query_id = submit_query(cluster, sql)

    page.goto("/")
    row = page.locator("#finished tr", has_text=query_id[:8])
    for expected in [sql, USER_NAME, "succeeded"]:
        expect(row).to_contain_text(expected)
    expect(page.locator("#nodes tbody tr")).to_have_count(2)
    expect(page.locator("#latency path.p99")).to_have_attribute("d", re.compile("M"))
    assert page.locator("main :is(img, script, b)").count() == 0

    row.get_by_role("link").click()
    expect(page.locator("#query-sql")).to_have_text(sql)
    expect(page.locator("#query-origin")).to_contain_text(f"sales.{TABLE_NAME}")
    expect(page.locator("#timeline .attempt.won.critical").first).to_be_visible()
    expect(page.locator("#timeline .attempt.speculative").first).to_be_visible()
    expect(page.locator("#timeline .commit title")).to_contain_text("Saving the result")
    page.get_by_text("Plan", exact=True).click()
    expect(page.locator("#stages pre")).to_contain_text(TABLE_NAME)


def test_markup_in_an_error_is_shown_as_text(cluster, page):
    query_id = submit_query(
        cluster,
        f"SELECT max(name)::int, min(name)::int FROM sales.\"{TABLE_NAME}\" WHERE name <> 'a'",
    )

    page.goto(f"/#queries/{query_id}")

    expect(page.locator("#query-error")).to_contain_text("<script>alert(3)</script>")


def test_running_query_is_listed_with_its_cost_until_it_is_cancelled(cluster, page):
    query_id = submit_query(cluster, ENDLESS_QUERY)

    page.goto("/")
    row = page.locator("#running tr", has_text=query_id[:8])
    for expected in [MARKUP, "dashboard", "cpu", re.compile(r"(0\.[1-9]|[1-9]\.\d) cores")]:
        expect(row).to_contain_text(expected)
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
            "start_micros": overview["now_micros"],
            "workload_class": "dashboard",
        }
        counts = {"success_count": 25, "failure_count": 2, "refusal_count": 73}
        for name in ["intervals", "minutes", "last_minute"]:
            overview[name] = [minute | counts | {"p50_micros": 1e6, "p99_micros": 4e6}]
        route.fulfill(json=overview)

    page.route("/v1/overview", add_minute)
    page.goto("/")

    expect(page.locator("#totals")).to_contain_text("75%25 succeeded, 2 failed, 73 refused")
    expect(page.locator("#totals")).to_contain_text("above the objective of 3 s")
    expect(page.locator("#latency :is(.refused, .objective)")).to_have_count(2)
    # Each point covers 10 s of the 5 minutes that are shown.
    assert float(page.locator("#latency .target").get_attribute("width")) < 20
    page.unroute_all(behavior="ignoreErrors")


def test_focused_link_survives_a_refresh_and_its_query_can_be_cancelled(cluster, page):
    query_id = submit_query(cluster, ENDLESS_QUERY)
    page.goto("/")
    page.locator("#running a", has_text=query_id[:8]).focus()
    page.query_selector("#running table").wait_for_element_state("hidden")

    page.keyboard.press("Enter")
    expect(page.locator("#query-figures")).to_contain_text(re.compile(r"Compute[\d.]+ s"))
    page.get_by_role("button", name="Cancel query").click()

    expect(page.locator("#query-title")).to_contain_text("cancelled")
    expect(page.locator("#cancel")).to_be_hidden()


def test_selected_text_survives_a_refresh(page):
    page.goto("/")
    expect(page.locator("#nodes .badge")).to_have_count(2)
    page.evaluate("() => getSelection().selectAllChildren(document.querySelector('#nodes td'))")
    selected_text = page.evaluate("() => getSelection().toString()")

    page.query_selector("#totals > *").wait_for_element_state("hidden")

    assert selected_text
    assert page.evaluate("() => getSelection().toString()") == selected_text


def test_isolated_and_wait_are_explained(cluster, page):
    def replace_states(route: Route) -> None:
        text = route.fetch().text().replace('"active"', '"isolated"')
        route.fulfill(body=text.replace('"kind":"commit"', '"kind":"wait"'))

    page.route("**/v1/**", replace_states)
    page.goto("/")
    badge = page.locator("#nodes .badge", has_text="isolated").first
    expect(badge).to_have_attribute("title", re.compile("cannot reach the ledger"))

    page.goto(f"/#queries/{submit_query(cluster, 'SELECT 1')}")
    expect(page.locator("#timeline .wait title").first).to_contain_text("had not started")
    page.unroute_all(behavior="ignoreErrors")


def test_failed_link_shows_only_the_error_also_after_a_resize(cluster, page):
    for fragment in ["", f"queries/{submit_query(cluster, 'SELECT 1')}"]:
        page.goto(f"/#{fragment}")
        expect(page.locator("main:visible")).to_have_count(1)
        page.goto(f"/#queries/{'0' * 32}")
        expect(page.get_by_role("alert")).to_contain_text("0" * 32)
        page.evaluate("() => dispatchEvent(new Event('resize'))")
        assert page.locator("main:visible").count() == 0


def test_silent_node_is_reported_with_the_address_of_another(cluster, page):
    page.clock.install()
    page.goto("/")
    expect(page.locator("#totals")).to_contain_text("2 of 2")
    with page.expect_request("**/v1/overview"):
        page.route("/v1/overview", lambda _: None)

    def has_timed_out() -> bool:
        page.clock.fast_forward(10_000)
        return page.get_by_role("alert").is_visible()

    wait_until(has_timed_out)
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    expect(page.get_by_role("alert").get_by_role("link")).to_have_text(cluster.nodes[0]["http"])
    page.unroute_all(behavior="ignoreErrors")


def test_killed_node_keeps_its_row_its_counts_and_its_queries(browser, start_cluster, tmp_path):
    with start_cluster(tmp_path.as_uri(), thread_count=1) as cluster, browser.new_page() as page:
        query_id = submit_query(cluster, "SELECT 1 / n FROM generate_series(0, 1) AS numbers(n)")
        requests.get(f"{cluster.get_http_url(0)}/v1/queries/{query_id}/result")
        replication_count = get_metric(cluster.nodes[0], REPLICATION_METRIC)
        wait_until(lambda: get_metric(cluster.nodes[0], REPLICATION_METRIC) > replication_count + 1)
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        wait_until(lambda: get_metric(cluster.nodes[1], "shoal_cluster_members") == 1)

        page.goto(cluster.get_http_url(1))

        row = page.locator("#nodes tr", has_text=cluster.nodes[0]["id"][:8])
        expect(row).to_contain_text(re.compile(r"departed.*last seen \d\d:\d\d:\d\d"))
        expect(page.locator("#totals")).to_contain_text("1 departed")
        expect(page.locator("#latency .departed")).to_have_count(1)
        expect(page.locator("#last-hour")).to_contain_text(" 1 failed")
        page.get_by_role("link", name=query_id[:8]).click()
        expect(page.locator("#query-error")).to_contain_text("22012")


def test_query_of_a_stopped_cluster_is_shown_from_the_ledger(browser, start_cluster, tmp_path):
    options = {"node_count": 1, "ledger_url": tmp_path.as_uri()}
    with start_cluster(tmp_path.as_uri(), **options) as cluster:
        query_id = submit_query(cluster, "SELECT 42", user="omar")
        requests.get(f"{cluster.get_http_url()}/v1/queries/{query_id}/result")
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)

    with start_cluster(tmp_path.as_uri(), **options) as cluster, browser.new_page() as page:
        page.goto(f"{cluster.get_http_url()}/#queries/{query_id}")

        elapsed = re.compile(r"Elapsed, estimated[\d.]+ m?s ± 1 s1 row\s")
        for expected in ["SELECT 42", "omar", "succeeded", elapsed]:
            expect(page.locator("#query")).to_contain_text(expected)
        expect(page).to_have_title(f"Query {query_id[:8]} · Shoal")


def test_slowest_queries_are_those_of_the_viewer(cluster, page):
    own_id = submit_query(cluster, "SELECT 1", user="maria")
    slower_id = submit_query(cluster, "SELECT sum(n) FROM generate_series(1, 20000000) AS it(n)")
    url = f"{cluster.get_http_url()}/v1/queries/{slower_id}/result"
    requests.get(url, auth=(USER_NAME, "password")).raise_for_status()

    credentials = {"username": "maria", "password": "password"}
    with page.context.browser.new_page(http_credentials=credentials) as own_page:
        own_page.goto(cluster.get_http_url(1))
        own_page.get_by_label("Slowest dashboards").check()
        expect(own_page.locator("#finished a")).to_have_text([own_id[:8]])


def test_statements_that_fail_in_parsing_and_planning_are_listed(cluster, page):
    for sql in [f"SELEC {MARKUP}", 'SELECT "<b>absent"']:
        url = f"{cluster.get_http_url()}/v1/queries"
        assert (
            requests.post(url, json={"sql": sql}, auth=(USER_NAME, "password")).status_code == 400
        )

    page.goto("/")
    page.get_by_label("Analysts").check()
    expect(page.locator("#totals")).to_contain_text("2 failed")
    page.get_by_label("Errors").check()

    for expected in ["42601", f"SELEC {MARKUP}", "42703", "<b>absent"]:
        expect(page.locator("#finished")).to_contain_text(expected)


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
def test_narrow_page_has_readable_sql_and_badges(cluster, page, color_scheme):
    submit_query(cluster, "SELECT 1")
    page.set_viewport_size({"width": 768, "height": 1024})
    page.emulate_media(color_scheme=color_scheme)
    page.goto("/")
    expect(page.locator("#finished .succeeded").first).to_be_visible()

    assert page.evaluate("() => document.querySelector('#finished td.fill').clientWidth") >= 250
    assert min(page.evaluate(BADGE_CONTRAST_SCRIPT)) >= 4.5


def test_failed_login_shows_a_sentence(cluster):
    reply = requests.get(cluster.get_http_url(), auth=("omar", "wrong"))

    assert (reply.status_code, reply.headers["WWW-Authenticate"][:5]) == (401, "Basic")
    assert reply.text.startswith("Shoal needs a valid user name and password.")
