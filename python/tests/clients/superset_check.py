"""A real Superset lists tables and draws charts in Chromium, and Polars reads with its defaults.

pytest collects this file only when it is named. `cargo xtask superset` installs both and runs it.
SUPERSET_SCREENSHOT names a file for a picture of the last chart.
"""

import json
import os
import secrets
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from shutil import which
from uuid import UUID

import pyarrow as pa
import pytest
from playwright.sync_api import Page, sync_playwright
from pyiceberg.catalog.sql import SqlCatalog

from shoal_check.cluster import find_free_address, is_healthy, run_server
from shoal_tpch.views import create_view_metadata, register_view

from .tables import SAMPLE_ROW, SHIPMENTS

PASSWORD = secrets.token_hex()
HOUR_MILLIS = 3_600_000
TAGGED_ROW_COUNT = 400
POLARS_SCRIPT = """
import sys, polars
polars.read_database_uri(*sys.argv[1:]).write_ipc_stream(sys.stdout.buffer)
"""


@pytest.fixture
def sql_catalog_cluster(start_cluster, tmp_path):
    """Its catalog has a view, and a table with a tag, a struct and a map."""
    catalog = SqlCatalog("main", uri=f"sqlite:///{tmp_path}/sqlite", warehouse=tmp_path.as_uri())
    catalog.create_namespace("freight")
    cities = SHIPMENTS.select(["city"]).to_pylist()
    rows = SHIPMENTS.append_column("origin", pa.array(cities))
    rows = rows.append_column("labels", pa.array(cities, pa.map_(pa.string(), pa.string())))
    table = catalog.create_table("freight.loads", rows.schema)
    table.append(rows[:TAGGED_ROW_COUNT])
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "audited").commit()
    table.append(rows[TAGGED_ROW_COUNT:])
    texts = {"trino": "SELECT shipped_at FROM iceberg.freight.loads WHERE (city = 'Oslo')"}
    metadata = create_view_metadata("freight", texts, {"shipped_at": "timestamptz"})
    register_view(catalog, "freight", "oslo", metadata)
    with start_cluster(catalog.properties["uri"]) as cluster:
        yield cluster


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

    assert draw_chart(page, dataset_id, "count(*)") == count_by_hour(SHIPMENTS.to_pylist())


def test_superset_connects_through_the_protocol_of_trino(cluster, page):
    uri = f"trino://dashboard@{cluster.nodes[0]['http']}/lake"
    database = {"database_name": "trino", "sqlalchemy_uri": uri}
    call_api(page, "database/test_connection/", database)
    database_id = call_api(page, "database/", database)["id"]
    assert "lake" in call_api(page, f"database/{database_id}/catalogs/")["result"]
    assert "freight" in call_api(page, f"database/{database_id}/schemas/")["result"]
    tables = call_api(page, f"database/{database_id}/tables/?q=(schema_name:freight)")["result"]
    assert "shipments" in [table["value"] for table in tables]
    for route in ["table_metadata", "table_metadata/extra"]:
        call_api(page, f"database/{database_id}/{route}/?schema=freight&name=shipments")

    sql = "SELECT count_if(id >= 0) AS total FROM shipments"
    request = {"database_id": database_id, "schema": "freight", "sql": sql}
    assert call_api(page, "sqllab/execute/", request)["data"] == [{"total": len(SHIPMENTS)}]
    table = {"database": database_id, "schema": "freight", "table_name": "shipments"}
    dataset_id = call_api(page, "dataset/", table)["id"]
    assert draw_chart(page, dataset_id, "count(*)") == count_by_hour(SHIPMENTS.to_pylist())


def test_superset_charts_a_view_a_tag_and_nested_columns(sql_catalog_cluster, page):
    database = {"database_name": "views", "sqlalchemy_uri": sql_catalog_cluster.get_dsn()}
    database_id = call_api(page, "database/", database)["id"]
    tables = call_api(page, f"database/{database_id}/tables/?q=(schema_name:freight)")["result"]
    assert {it["value"]: it["type"] for it in tables} == {"oslo": "view", "loads": "table"}

    def create_dataset(name: str, **options) -> int:
        dataset = {"database": database_id, "schema": "freight", "table_name": name}
        return call_api(page, "dataset/", dataset | options)["id"]

    rows = SHIPMENTS.to_pylist()
    oslo_counts = count_by_hour([row for row in rows if row["city"] == "Oslo"])
    assert draw_chart(page, create_dataset("oslo"), "count(*)") == oslo_counts

    tagged_id = create_dataset("tagged", sql="SELECT * FROM loads FOR VERSION AS OF 'audited'")
    assert draw_chart(page, tagged_id, "count(*)") == count_by_hour(rows[:TAGGED_ROW_COUNT])

    metric = "count(*) FILTER (WHERE (origin).city = 'Oslo' AND labels['city'] = origin.city)"
    assert draw_chart(page, create_dataset("loads"), metric) == oslo_counts

    columns = call_api(page, f"dataset/{create_dataset('loads$snapshots')}")["result"]["columns"]
    assert [column["column_name"] for column in columns if column["is_dttm"]] == ["committed_at"]


def test_polars_reads_with_its_defaults(cluster):
    def read_rows(sql: str) -> list[dict]:
        python = Path(which("superset")).with_name("python")
        output = subprocess.check_output([python, "-c", POLARS_SCRIPT, sql, cluster.get_dsn()])
        return pa.ipc.open_stream(output).read_all().to_pylist()

    assert read_rows("SELECT * FROM freight.shipments ORDER BY id") == SHIPMENTS.to_pylist()
    assert read_rows("SELECT city FROM freight.shipments WHERE id < 0") == []
    sql = "SELECT count(*) AS n, sum(id) AS total, avg(id) AS mean FROM freight.shipments"
    assert read_rows(sql) == [{"n": 1000, "total": 499_500, "mean": 499.5}]
    [sample] = read_rows("SELECT * FROM billing.samples")
    assert tuple((sample | {"token": UUID(sample["token"])}).values()) == SAMPLE_ROW


def count_by_hour(rows: list[dict]) -> Counter:
    times = [row["shipped_at"] for row in rows if row["shipped_at"].day in (2, 3)]
    return Counter(time.timestamp() // 3600 * HOUR_MILLIS for time in times)


def draw_chart(page: Page, dataset_id: int, metric_sql: str) -> Counter:
    """Return the value of `metric_sql` in each hour of two days."""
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
        "metrics": [{"expressionType": "SQL", "sqlExpression": metric_sql, "label": "value"}],
        "adhoc_filters": [time_filter],
    }
    chart = {"slice_name": "Shipments per hour", "viz_type": parameters["viz_type"]}
    chart |= {"datasource_id": dataset_id, "datasource_type": "table"}
    chart_id = call_api(page, "chart/", chart | {"params": json.dumps(parameters)})["id"]
    with page.expect_response(lambda response: "/chart/data" in response.url) as response:
        page.goto(f"/explore/?slice_id={chart_id}")
    assert response.value.ok, response.value.text()
    rows = response.value.json()["result"][0]["data"]
    page.wait_for_selector(".echarts_timeseries_line canvas")
    if path := os.environ.get("SUPERSET_SCREENSHOT"):
        page.wait_for_timeout(3000)
        page.screenshot(path=path)
    return Counter({row["shipped_at"]: row["value"] for row in rows})
