"""During faults, monitoring counts what a load driver saw, and the documented alerts fire."""

import json
import re
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
import requests
from playwright.sync_api import Page, expect

from catalogs.test_catalogs import Lake
from shoal_check.cluster import REPOSITORY_ROOT, Cluster
from support.browser import requires_chromium, run_browser
from support.catalog_servers import CatalogServer, run_vending_rest
from support.nodes import wait_until
from support.s3_server import S3Server

RULES_PATH = REPOSITORY_ROOT / "deploy" / "alerts.yml"
NODE_COUNT = 2
TABLE_QUERY = "SELECT sum(id) FROM db.t"
HEAVY_QUERY = "SELECT count(DISTINCT md5((id + random())::text)) FROM db.large"
OUTCOMES = ["succeeded", "failed", "refused"]

pytestmark = [
    requires_chromium,
    pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH"),
]


@dataclass
class Observer:
    """Drives a cluster, and compares its monitoring with all the replies so far."""

    cluster: Cluster
    page: Page
    directory: Path
    client_counts: Counter[str]

    def run_query(self, index: int, sql: str, timeout: str) -> str:
        dsn = self.cluster.get_dsn(index % NODE_COUNT, "dashboard")
        with psycopg.connect(dsn, autocommit=True, options=f"-c statement_timeout={timeout}") as it:
            try:
                it.execute(sql)
            except psycopg.Error as error:
                return "refused" if error.sqlstate == "53000" else "failed"
        return "succeeded"

    def run_load(self, statements: list[str], timeout: str = "0") -> Counter[str]:
        """Start a statement every 10 ms, without waiting for the earlier ones."""
        with ThreadPoolExecutor(len(statements)) as executor:
            futures = []
            for index, sql in enumerate(statements):
                futures.append(executor.submit(self.run_query, index, sql, timeout))
                time.sleep(0.01)
        counts = Counter(future.result() for future in futures)
        self.client_counts += counts
        return counts

    def scrape_metrics(self) -> dict[str, float]:
        samples = {}
        for index in range(NODE_COUNT):
            text = requests.get(f"{self.cluster.get_http_url(index)}/metrics").text + "\nup 1"
            for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", text, re.M):
                samples[f'{name}{{job="shoal",instance="{index}",{labels}}}'] = float(value)
        return samples

    def count_by_metrics(self) -> Counter[str]:
        metric_counts = Counter()
        for series, value in self.scrape_metrics().items():
            if match := re.match(r'shoal_queries_total.*class="dashboard",state="(\w+)"', series):
                metric_counts[match[1].replace("rejected", "failed")] += value
        return metric_counts

    def assert_counts_match(self) -> None:
        # A failure that another node than the driver committed is counted a second later.
        wait_until(lambda: self.count_by_metrics().total() >= self.client_counts.total())
        # So would a duplicate of it be.
        time.sleep(2)
        assert self.count_by_metrics() == self.client_counts
        self.page.reload()
        expected = ", ".join(f"{self.client_counts[name]:,} {name}" for name in OUTCOMES)
        expected = f"Last hour: {expected}, 0 cancelled, 0 abandoned"
        expect(self.page.locator("#last-hour")).to_have_text(expected)

    def assert_alerts_start(self, earlier_samples: dict[str, float], *alert_names: str) -> None:
        """Give promtool five minutes of `earlier_samples`, and then the current samples."""
        input_series = []
        for series, value in self.scrape_metrics().items():
            values = [earlier_samples.get(series, "_")] * 20 + [value]
            input_series.append({"series": series, "values": " ".join(map(str, values))})
        checks = [
            {
                "expr": f'count(ALERTS{{alertname="{name}",alertstate="firing"}}) or vector(0)',
                "eval_time": evaluation_time,
                "exp_samples": [{"labels": "{}", "value": expected_count}],
            }
            for name in alert_names
            for evaluation_time, expected_count in [("4m45s", 0), ("5m", 1)]
        ]
        test = {"interval": "15s", "input_series": input_series, "promql_expr_test": checks}
        document = {"rule_files": [str(RULES_PATH)], "evaluation_interval": "15s", "tests": [test]}
        (self.directory / "rules-test.json").write_text(json.dumps(document))
        subprocess.run(
            ["promtool", "test", "rules", self.directory / "rules-test.json"], check=True
        )


@pytest.fixture(scope="module")
def catalog(minio, tmp_path_factory) -> Iterator[CatalogServer]:
    directory = tmp_path_factory.mktemp("catalog")
    with run_vending_rest(minio, directory) as server:
        lake = Lake(server, directory, [])
        lake.create_table("db", "t", 1)
        lake.create_table("db", "large").append(pa.table({"id": range(500_000)}))
        yield server


@pytest.fixture(scope="module")
def store(start_stand_in) -> Iterator[S3Server]:
    with start_stand_in() as server:
        server.create_bucket("ledger")
        yield server


@pytest.fixture
def observer(start_cluster, catalog, store, tmp_path) -> Iterator[Observer]:
    entries = [f"catalog.{key} = {json.dumps(value)}" for key, value in catalog.options.items()]
    (tmp_path / "shoal.toml").write_text("\n".join(entries))
    options = {"ledger_url": f"s3://ledger/{tmp_path.name}", "node_count": NODE_COUNT}
    options["node_arguments"] = [f"--config={tmp_path / 'shoal.toml'}"]
    with (
        start_cluster(catalog.url, store=store, thread_count=1, **options) as cluster,
        run_browser() as browser,
    ):
        observer = Observer(cluster, browser.new_page(), tmp_path, Counter())
        observer.page.goto(cluster.get_http_url())
        assert observer.run_load([TABLE_QUERY] * 4)["succeeded"] > 0
        yield observer


def test_overload_is_counted_and_alerts(observer):
    samples = observer.scrape_metrics()

    wait_until(lambda: observer.run_load([HEAVY_QUERY] * 200, timeout="4s")["refused"] >= 20)

    observer.assert_counts_match()
    expect(observer.page.locator("#totals")).to_contain_text(re.compile(r"\d\d\srefused"))
    expect(observer.page.locator("#latency .refused").first).to_be_visible()
    observer.assert_alerts_start(samples, "ShoalOverloaded")


def test_store_outage_is_counted_and_alerts(observer, store):
    samples = observer.scrape_metrics()
    requests.put(f"{store.endpoint}/_shoal/profile", json={"outage": "unavailable"})
    try:
        assert observer.run_load([TABLE_QUERY] * 10)["failed"] > 0
        observer.assert_counts_match()
        observer.assert_alerts_start(samples, "ShoalServiceUnavailable", "ShoalDashboardsFailing")
    finally:
        requests.put(f"{store.endpoint}/_shoal/profile", json={"outage": None})

    observer.run_load([TABLE_QUERY] * 4)
    observer.assert_counts_match()


def test_catalog_outage_is_counted_and_alerts(observer, catalog, monkeypatch):
    samples = observer.scrape_metrics()
    reply = ({}, 503, {"Retry-After": "60"})
    monkeypatch.setattr(catalog.rest_server, "intercept_request", lambda _: reply)

    assert observer.run_load([TABLE_QUERY] * 10)["failed"] > 0

    observer.assert_counts_match()
    observer.assert_alerts_start(samples, "ShoalServiceUnavailable", "ShoalDashboardsFailing")
    observer.page.get_by_label("Errors").check()
    expect(observer.page.locator("#finished")).to_contain_text("58030")


def test_manual_lists_every_alert():
    manual = (REPOSITORY_ROOT / "docs" / "operations.md").read_text()
    expected = re.findall(r"alert: (\w+)", RULES_PATH.read_text())
    assert re.findall(r"^\| `(Shoal\w+)`", manual, re.M) == expected
