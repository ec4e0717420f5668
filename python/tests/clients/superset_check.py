"""A real Superset connects, lists the tables and draws a time-series chart in Chromium.

pytest collects this file only when it is named. `cargo xtask superset` installs Superset and runs
it. SUPERSET_SCREENSHOT names a file for a picture of the chart.
"""

import json
import os
import secrets
import subprocess
from collections import Counter
from collections.abc import Iterator
from shutil import which

import pytest
from playwright.sync_api import Page, sync_playwright

from shoal_check.cluster import find_free_address, is_healthy, run_server

from .tables import SHIPMENTS

PASSWORD = secrets.token_hex()
HOUR_MILLIS = 3_600_000


@pytest.fixture(scope="module")
def superset_url(tmp_path_factory) -> Iterator[str]:
    directory = tmp_path_factory.mktemp("superset")
    (directory / "config.py").write_text(
        f"SECRET_KEY = {secrets.token_hex()!r}\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = False\n"
    )
    environment = {
        "SUPERSET_HOME": str(directory),
        "SUPERSET_CONFIG_PATH": str(directory / "config.py"),
    }
    names = "--username admin --firstname A --lastname B --email admin@example.invalid"
    for command in ["db upgrade", f"fab create-admin {names} --password {PASSWORD}", "init"]:
        subprocess.run(["superset", *command.split()], env=os.environ | environment, check=True)
    address = find_free_address()
    command = ["superset", "run", "--with-threads", "--port", address.split(":")[1]]
    with run_server(command, lambda: is_healthy(f"http://{address}/health"), environment):
        yield f"http://{address}"


@pytest.fixture
def page(superset_url) -> Iterator[Page]:
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=which("chromium"))
        page = browser.new_page(base_url=superset_url, viewport={"width": 1500, "height": 850})
        page.set_default_timeout(120_000)
        page.route(lambda url: not url.startswith(superset_url), lambda route: route.abort())
        page.request.post("/login/", form={"username": "admin", "password": PASSWORD})
        yield page


def call_api(page: Page, path: str, body: dict | None = None) -> dict:
    response = page.request.fetch(f"/api/v1/{path}", method="POST" if body else "GET", data=body)
    assert response.ok, response.text()
    return response.json()


def test_superset_lists_tables_and_draws_a_time_series(cluster, page):
    database = {"database_name": "shoal", "sqlalchemy_uri": cluster.get_dsn(user="dashboard")}
    call_api(page, "database/test_connection/", database)
    database_id = call_api(page, "database/", database)["id"]
    assert "freight" in call_api(page, f"database/{database_id}/schemas/")["result"]
    tables = call_api(page, f"database/{database_id}/tables/?q=(schema_name:freight)")["result"]
    assert [table["value"] for table in tables] == ["Route Plans", "shipments"]

    sql = "SELECT count(*) AS total FROM shipments"
    request = {"database_id": database_id, "schema": "freight", "sql": sql}
    assert call_api(page, "sqllab/execute/", request)["data"] == [{"total": len(SHIPMENTS)}]

    table = {"database": database_id, "schema": "freight", "table_name": "shipments"}
    dataset_id = call_api(page, "dataset/", table)["id"]
    columns = call_api(page, f"dataset/{dataset_id}")["result"]["columns"]
    assert [column["column_name"] for column in columns if column["is_dttm"]] == ["shipped_at"]

    time_filter = {
        "expressionType": "SIMPLE",
        "clause": "WHERE",
        "subject": "shipped_at",
        "operator": "TEMPORAL_RANGE",
        "comparator": "2025-03-02 : 2025-03-04",
    }
    parameters = {
        "datasource": f"{dataset_id}__table",
        "viz_type": "echarts_timeseries_line",
        "x_axis": "shipped_at",
        "time_grain_sqla": "PT1H",
        "metrics": ["count"],
        "adhoc_filters": [time_filter],
    }
    chart = {"slice_name": "Shipments per hour", "viz_type": parameters["viz_type"]}
    chart |= {"datasource_id": dataset_id, "datasource_type": "table"}
    chart_id = call_api(page, "chart/", chart | {"params": json.dumps(parameters)})["id"]
    with page.expect_response(lambda response: "/chart/data" in response.url) as response:
        page.goto(f"/explore/?slice_id={chart_id}")
    assert response.value.ok, response.value.text()
    points = {row["shipped_at"]: row["count"] for row in response.value.json()["result"][0]["data"]}
    times = [time for time in SHIPMENTS["shipped_at"].to_pylist() if time.day in (2, 3)]
    assert points == Counter(time.timestamp() // 3600 * HOUR_MILLIS for time in times)
    page.wait_for_selector(".echarts_timeseries_line canvas")
    if path := os.environ.get("SUPERSET_SCREENSHOT"):
        page.wait_for_timeout(3000)
        page.screenshot(path=path)
