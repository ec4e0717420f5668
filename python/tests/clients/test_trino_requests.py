"""Single requests of Trino's protocol: repeated, sent to other nodes, and without rights."""

import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import requests
import trino

from support.certificates import create_certificate
from support.local_nodes import PASSWORD, LocalNodes, call_api, run_query
from support.nodes import TIMEOUT_SECONDS
from support.trino_client import ENDLESS_QUERY, NUMBERS, connect_trino, fetch_rows

ROW_COUNT = 400_000
LARGE_QUERY = """SELECT a.id * 1000 + b.id + 1, 'row ' || CAST(b.shipped_at AS varchar)
    FROM freight.shipments a, freight.shipments b WHERE a.id < 400"""


@pytest.fixture
def nodes(binary_directory, tmp_path) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("hr.staff", {"id": [1, 2]})
        yield nodes


def post_statement(node: dict, sql: str, user="analyst", password=PASSWORD, **headers):
    url, headers = f"http://{node['http']}/v1/statement", {"X-Trino-User": user, **headers}
    options = {"headers": headers, "auth": (user, password), "timeout": TIMEOUT_SECONDS}
    return requests.post(url, sql.encode(), **options)


def send_next(node: dict, page: dict, method: str = "GET") -> requests.Response:
    """Send no credentials, like the Java client."""
    url = f"http://{node['http']}{urlsplit(page['nextUri']).path}"
    return requests.request(method, url, timeout=TIMEOUT_SECONDS)


def wait_for_page(node: dict, page: dict) -> dict:
    """Return the next page that has rows or is the last."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        page = send_next(node, page).json()
        if "data" in page or "nextUri" not in page:
            return page
    raise TimeoutError(f"query {page['id']} returned no rows in {TIMEOUT_SECONDS} s")


@pytest.mark.parametrize("user", ["analyst", "dashboard"])
def test_every_node_returns_the_same_pages(cluster, user):
    page, numbers, page_count = post_statement(cluster.nodes[0], LARGE_QUERY, user).json(), [], 0
    assert "data" not in page
    while "nextUri" in page:
        page, other = (wait_for_page(node, page) for node in cluster.nodes)
        assert (page["data"], page["id"]) == (other["data"], other["id"])
        numbers += [row[0] for row in page["data"]]
        page_count += 1
    assert page_count > 1
    assert sorted(numbers) == list(range(1, ROW_COUNT + 1))


@pytest.mark.parametrize("padding_bytes", [0, 100_000])
def test_statement_starts_at_its_first_get_and_only_once(cluster, padding_bytes):
    sql = f"SELECT random() /* {'x' * padding_bytes} */ AS value"
    first = post_statement(cluster.nodes[0], sql).json()
    assert len(first["nextUri"]) < 1000
    assert call_api(cluster.nodes[0], f"/v1/queries/{first['id']}").status_code == 404
    with ThreadPoolExecutor(8) as pool:
        pages = list(pool.map(lambda node: wait_for_page(node, first), cluster.nodes * 4))
    pages.append(wait_for_page(cluster.nodes[1], first))
    saved = call_api(cluster.nodes[0], f"/v1/queries/{first['id']}/result").json()["rows"]
    assert [page["data"] for page in pages] == [saved] * len(pages)


def test_cancelled_statement_cannot_start_later(cluster):
    first = post_statement(cluster.nodes[0], ENDLESS_QUERY).json()
    assert send_next(cluster.nodes[1], first, "HEAD").status_code == 200
    assert send_next(cluster.nodes[1], first, "DELETE").status_code == 204
    assert wait_for_page(cluster.nodes[0], first)["error"]["errorName"] == "USER_CANCELED"


def test_next_uri_follows_the_proxy(cluster):
    headers = {"X-Forwarded-Proto": "https", "X-Forwarded-Host": "lake.example.com:8443"}
    page = post_statement(cluster.nodes[0], "SELECT 1", **headers).json()
    assert page["nextUri"].startswith("https://lake.example.com:8443/v1/statement/")
    assert post_statement(cluster.nodes[0], "SELECT 1", Origin="http://a.test").status_code == 403


def test_client_without_parametric_datetime_gets_milliseconds(cluster):
    first = post_statement(cluster.nodes[0], "SELECT due_time FROM billing.samples").json()
    page = wait_for_page(cluster.nodes[0], first)
    assert (page["columns"][0]["type"], page["data"]) == ("time", [["12:30:01.001"]])


def test_query_continues_at_another_node_after_its_driver_dies(nodes):
    driver, survivor = nodes.start_node(), nodes.start_node()
    nodes.wait_for_members()
    sql = f"SELECT count(*) FROM {NUMBERS} x(a), {NUMBERS} y(b) WHERE (a + b) % 100 = 0"
    first = post_statement(driver, sql, "dashboard").json()
    os.kill(driver["pid"], signal.SIGKILL)
    assert wait_for_page(survivor, first)["data"] == [[1_000_000]]


def test_repeated_requests_write_once_or_not_at_all(nodes):
    writer, other = nodes.start_node("--allow-writes"), nodes.start_node("--allow-writes")
    reader = nodes.start_node()
    client, insert = connect_trino(writer), "INSERT INTO hr.hires VALUES 1"
    fetch_rows(client, "CREATE TABLE hr.hires (id integer)")

    _, first = (post_statement(node, insert, "dashboard").json() for node in [other, writer])
    with ThreadPoolExecutor(4) as pool:
        pages = list(pool.map(lambda node: wait_for_page(node, first), [writer, other] * 2))
    pages.append(wait_for_page(reader, first))
    assert [page.get("updateCount") for page in pages] == [1] * len(pages)

    # The requests at `writer` stand for those that a paused node handles late.
    refused, cancelled = (post_statement(writer, insert).json() for _ in range(2))
    assert wait_for_page(reader, refused)["error"]["errorName"] == "READ_ONLY_VIOLATION"
    assert send_next(other, cancelled, "DELETE").status_code == 204
    assert all("error" in wait_for_page(writer, first) for first in [refused, cancelled])
    assert fetch_rows(client, "SELECT count(*) FROM hr.hires") == [[1]]


def test_token_is_the_only_credential_and_follows_its_user(nodes):
    nodes.write_users(maria='tables = ["hr.*"]', omar="tables = []")
    first_node, second_node = nodes.start_node(), nodes.start_node()
    sql = "SELECT count(*) FROM hr.staff"
    assert post_statement(first_node, sql, "maria", "wrong").status_code == 401
    assert post_statement(first_node, sql, "omar", **{"X-Trino-User": "maria"}).status_code == 403
    refusal = wait_for_page(second_node, post_statement(first_node, sql, "omar").json())
    assert refusal["error"]["errorName"] == "PERMISSION_DENIED"
    listing = "SELECT table_name FROM information_schema.columns WHERE table_schema = 'hr'"
    assert "data" not in wait_for_page(
        first_node, post_statement(first_node, listing, "omar").json()
    )

    first = post_statement(first_node, sql, "maria").json()
    assert wait_for_page(second_node, first)["data"] == [[2]]
    assert send_next(second_node, {"nextUri": first["nextUri"][:-4]}).status_code == 404
    nodes.write_users(maria="tables = []", omar="tables = []")
    assert wait_for_page(second_node, first)["error"]["errorName"] == "PERMISSION_DENIED"
    nodes.write_users(omar="tables = []")
    assert send_next(second_node, first).status_code == 401


def test_page_that_was_read_ahead_needs_the_grant(nodes):
    nodes.write_users(maria='tables = ["hr.*"]')
    node = nodes.start_node()
    sql = f"SELECT a * 100 + b + id FROM hr.staff, {NUMBERS} x(a), UNNEST(sequence(1, 50)) y(b)"
    page = wait_for_page(node, post_statement(node, sql, "maria").json())
    nodes.write_users(maria="tables = []")
    assert wait_for_page(node, page).get("error", {}).get("errorName") == "PERMISSION_DENIED"


def test_busy_cluster_reports_a_full_queue(nodes):
    nodes.write_users(maria='tables = [], workload_class = "dashboard", max_queries = 1')
    node = nodes.start_node()
    running = post_statement(node, ENDLESS_QUERY, "maria").json()
    error = post_statement(node, "SELECT 1", "maria").json()["error"]
    assert (error["errorName"], error["errorCode"]) == ("QUERY_QUEUE_FULL", 131074)
    assert send_next(node, running, "DELETE").status_code == 204


def test_client_logs_in_over_tls(nodes, tmp_path, monkeypatch):
    certificate, key = create_certificate(tmp_path)
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", str(certificate))
    nodes.config_path.write_text(
        f'tls = {{ certificate = "{certificate}", private_key = "{key}" }}\n'
        f'users.maria = {{ password = "{PASSWORD}", tables = ["hr.*"] }}'
    )
    options = {"http_scheme": "https"}
    options["auth"] = trino.auth.BasicAuthentication("maria", PASSWORD)
    client = connect_trino(nodes.start_node(), "maria", **options)
    assert fetch_rows(client, "SELECT count(*) FROM hr.staff") == [[2]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a POST starts a dashboard's read")
def test_repeated_post_runs_a_read_once(nodes):
    node, sql = nodes.start_node(), "SELECT sum(id * random()) FROM hr.staff"
    # A proxy repeats the request, so the client gets only the second reply.
    _, reply = (post_statement(node, sql, "dashboard") for _ in range(2))
    wait_for_page(node, reply.json())
    listing = f"SELECT count(*) FROM system.queries WHERE query = '{sql}'"
    assert run_query(node, listing, "dashboard") == [(1,)]
