"""What an operator sees: EXPLAIN ANALYZE, system tables, the query log, metrics and logs."""

import json
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests

from shoal_check.cluster import REPOSITORY_ROOT, Cluster
from support.nodes import wait_until

TIMEOUT_SECONDS = 120
FILE_COUNT = 12
ROWS_PER_FILE = 1000
CONFIG = """
users.root = { password = "root-password", admin = true }
users.maria = { password = "maria-password", workload_class = "dashboard" }
users.omar = { password = "omar-password" }
"""
GROUPING_QUERY = "SELECT n % 10, count(*) FROM sales.orders GROUP BY 1"
ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"


@pytest.fixture(scope="module")
def warehouse_url(tmp_path_factory) -> str:
    directory = tmp_path_factory.mktemp("warehouse")
    (directory / "sales" / "orders").mkdir(parents=True)
    for index in range(FILE_COUNT):
        rows = pa.table({"n": range(ROWS_PER_FILE)})
        pq.write_table(rows, directory / "sales" / "orders" / f"{index}.parquet")
    return directory.as_uri()


@pytest.fixture(scope="module")
def node_arguments(tmp_path_factory) -> list[str]:
    path = tmp_path_factory.mktemp("config") / "shoal.toml"
    path.write_text(CONFIG)
    # A loaded machine would otherwise cause hand-offs and refusals.
    return ["--config", str(path), "--disable", "avoidance,admission"]


@pytest.fixture(scope="module")
def cluster(start_cluster, warehouse_url, node_arguments) -> Iterator[Cluster]:
    with start_cluster(warehouse_url, node_count=3, node_arguments=node_arguments) as cluster:
        yield cluster


def run_query(cluster: Cluster, user: str, sql: str, node_index: int = 0) -> list[tuple]:
    dsn = cluster.get_dsn(node_index, user)
    with psycopg.connect(dsn, password=f"{user}-password", autocommit=True) as connection:
        return connection.execute(sql).fetchall()


def call_api(cluster: Cluster, user: str, method: str, path: str, node_index: int = 0, **options):
    url = cluster.get_http_url(node_index) + path
    credentials = (user, f"{user}-password")
    return requests.request(method, url, auth=credentials, timeout=TIMEOUT_SECONDS, **options)


def submit_query(cluster: Cluster, user: str, sql: str) -> str:
    return call_api(cluster, user, "POST", "/v1/queries", json={"sql": sql}).json()["query_id"]


def finish_query(cluster: Cluster, user: str, sql: str) -> str:
    query_id = submit_query(cluster, user, sql)
    call_api(cluster, user, "GET", f"/v1/queries/{query_id}/result")
    return query_id


def wait_for_rows(cluster: Cluster, user: str, sql: str, expected: list[tuple]) -> None:
    """Repeat `sql` at the last node, because a system table omits the nodes that answer late."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (rows := run_query(cluster, user, sql, -1)) != expected:
        assert time.monotonic() < deadline, rows
        time.sleep(0.1)


def test_explain_analyze_accounts_for_every_task_and_all_the_time(cluster):
    rows = run_query(cluster, "maria", f"EXPLAIN ANALYZE {GROUPING_QUERY}")
    text = "\n".join(line for (line,) in rows)

    assert re.search(r"succeeded after .*: 10 rows", text)
    assert re.search(rf"Stage 0: {FILE_COUNT} tasks in .*\n  Batch time .*\n  Task time ", text)
    assert "table=sales.orders" in text

    path = f"/v1/queries/{text.split()[1]}/profile"
    report = call_api(cluster, "maria", "GET", path, node_index=1).json()
    steps = report["critical_path"]
    kinds = [step["kind"] for step in steps if step["kind"] != "queue"]
    assert [kinds[0], kinds[1], kinds[-1]] == ["catalog", "planning", "commit"]
    boundaries = [0] + [step["end_micros"] for step in steps]
    assert [step["start_micros"] for step in steps] == boundaries[:-1]
    assert boundaries[-1] == report["query"]["elapsed_micros"]


def test_explain_analyze_reports_the_error_of_its_query(cluster):
    with pytest.raises(psycopg.errors.DivisionByZero):
        run_query(cluster, "maria", "EXPLAIN ANALYZE SELECT 1 / n FROM sales.orders")


def test_system_nodes_lists_every_node(cluster):
    expected = sorted((node["id"], 2, True) for node in cluster.nodes)
    sql = "SELECT node_id, thread_count, memory_bytes > 0 FROM system.nodes ORDER BY 1"

    wait_for_rows(cluster, "omar", sql, expected)


def test_system_queries_follows_a_query_of_another_node(cluster):
    query_id = submit_query(cluster, "omar", ENDLESS_QUERY)
    sql = f"SELECT state, query, error_code FROM system.queries WHERE query_id = '{query_id}'"

    wait_for_rows(cluster, "omar", sql, [("running", ENDLESS_QUERY, None)])
    call_api(cluster, "root", "DELETE", f"/v1/queries/{query_id}", node_index=1)
    wait_for_rows(cluster, "omar", sql, [("cancelled", ENDLESS_QUERY, "57014")])


def test_running_query_shows_what_it_waits_for_and_is_cancelled_from_sql(cluster):
    body = {"sql": ENDLESS_QUERY, "settings": {"application_name": "notebook"}}
    query_id = call_api(cluster, "omar", "POST", "/v1/queries", json=body).json()["query_id"]
    sql = f"SELECT application_name, waiting_for FROM system.queries WHERE query_id = '{query_id}'"
    wait_for_rows(
        cluster, "root", f"{sql} AND compute_ms > 6000 AND elapsed_ms > 6000", [("notebook", "cpu")]
    )

    with pytest.raises(psycopg.errors.UndefinedObject):
        run_query(cluster, "maria", f"SELECT cancel_query('{query_id}')")
    assert run_query(cluster, "root", f"SELECT cancel_query('{query_id}')", 1) == [(True,)]

    wait_for_rows(
        cluster, "root", f"{sql} AND state = 'cancelled' AND compute_ms > 500", [("notebook", None)]
    )
    finished_id = finish_query(cluster, "omar", "SELECT 1")
    result_id = submit_query(cluster, "omar", f"SELECT cancel_query('{finished_id}')")
    result = call_api(cluster, "omar", "GET", f"/v1/queries/{result_id}/result")
    assert result.json()["rows"] == [[False]]


def test_user_sees_only_their_own_queries(cluster):
    query_id = finish_query(cluster, "maria", GROUPING_QUERY)
    sql = f"SELECT user_name, tables, row_count FROM system.queries WHERE query_id = '{query_id}'"

    for user in ["maria", "root"]:
        wait_for_rows(cluster, user, sql, [("maria", "sales.orders", 10)])
    for node_index in range(3):
        assert run_query(cluster, "omar", sql, node_index) == []
        assert "maria" not in call_api(cluster, "omar", "GET", "/v1/overview", node_index).text
        for resource in ["profile", "progress"]:
            path = f"/v1/queries/{query_id}/{resource}"
            assert call_api(cluster, "omar", "GET", path, node_index).status_code == 404
            assert call_api(cluster, "root", "GET", path, node_index).status_code == 200
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run_query(cluster, "maria", "SELECT * FROM system.query_log")
    for path in ["/", "/v1/overview"]:
        assert call_api(cluster, "nobody", "GET", path).status_code == 401


def test_query_log_outlasts_the_cluster(start_cluster, warehouse_url, node_arguments, tmp_path):
    options = {"ledger_url": tmp_path.as_uri(), "node_arguments": node_arguments}
    with start_cluster(warehouse_url, node_count=1, **options) as cluster:
        assert run_query(cluster, "root", "SELECT log_date, query FROM system.query_log") == []
        succeeded_id = finish_query(cluster, "maria", GROUPING_QUERY)
        failed_id = finish_query(cluster, "omar", "SELECT 1 / n FROM sales.orders")
        for sql in ["SELEC 1", "SELECT absent", "SELECT * FROM system.query_log"]:
            with pytest.raises(psycopg.ProgrammingError):
                run_query(cluster, "omar", sql)

    with start_cluster(warehouse_url, node_count=1, **options) as cluster:
        rows = run_query(
            cluster,
            "root",
            "SELECT query_id, state, error_code FROM system.query_log"
            " WHERE log_date >= current_date - 1 AND user_name <> 'root' ORDER BY started_at",
        )
        manual = (REPOSITORY_ROOT / "docs" / "operations.md").read_text()
        costs, running, hourly = re.findall(r"```sql\n(.*?)```", manual, re.DOTALL)
        assert run_query(cluster, "root", running) == []
        assert any("system.queries" in row[1] for row in run_query(cluster, "root", costs))
        assert [count for _, count, _ in run_query(cluster, "root", hourly)] == [1]

    assert rows[:2] == [(succeeded_id, "succeeded", None), (failed_id, "failed", "22012")]
    assert [row[1:] for row in rows[2:]] == [("rejected", it) for it in ["42601", "42703", "42501"]]
    assert succeeded_id in pq.read_table(tmp_path / "system" / "query_log")["query_id"].to_pylist()


def test_latency_is_a_prometheus_histogram(cluster):
    finish_query(cluster, "maria", GROUPING_QUERY)

    text = "".join(call_api(cluster, "root", "GET", "/metrics", index).text for index in range(3))

    assert "# TYPE shoal_query_duration_seconds histogram" in text
    assert re.search(r'duration_seconds_bucket\{class="dashboard",le="\+Inf"\} [1-9]', text)
    assert re.search(r"^process_resident_memory_bytes [1-9]", text, re.MULTILINE)


@contextmanager
def run_node(program: Path, directory: Path, *arguments: str, **options) -> Iterator[str]:
    """Yield the HTTP URL of a node whose warehouse is `directory`, with the ledger under it."""
    command = [
        program,
        "node",
        "--catalog",
        directory.as_uri(),
        f"--ledger={directory.as_uri()}/ledger",
    ]
    command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0", "--threads=1", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, **options) as process:
        try:
            yield f"http://{json.loads(process.stdout.readline())['http']}"
        finally:
            process.kill()


def post_query(url: str, sql: str) -> str:
    reply = requests.post(f"{url}/v1/queries", json={"sql": sql}, timeout=TIMEOUT_SECONDS)
    return reply.json()["query_id"]


def fetch_result(url: str, query_id: str) -> dict:
    return requests.get(f"{url}/v1/queries/{query_id}/result", timeout=TIMEOUT_SECONDS).json()


@pytest.mark.parametrize("log_format", ["text", "json"])
def test_log_has_fields_and_no_colours(binary_directory, tmp_path, log_format):
    log_path = tmp_path / "log"
    arguments = [binary_directory / "shoal", tmp_path, f"--log-format={log_format}"]
    with (
        log_path.open("w") as log,
        run_node(*arguments, stderr=log, env={"SHOAL_LOG": "shoal_monitor=debug"}) as url,
    ):
        query_id = post_query(url, "SELECT 'confidential'")
        fetch_result(url, query_id)
        # A thread of its own writes the log, and the node is killed.
        wait_until(lambda: log_path.read_text().endswith("\n"))

    (line,) = log_path.read_text().splitlines()
    assert "\x1b" not in line and "confidential" not in line
    if log_format == "json":
        assert json.loads(line).items() >= {"query_id": query_id, "state": "succeeded"}.items()
    else:
        assert f"query_id={query_id}" in line


def test_later_flag_replaces_an_earlier_one(binary_directory, tmp_path):
    with run_node(binary_directory / "shoal", tmp_path, "--threads=2") as url:
        query_id = post_query(url, "SELECT thread_count FROM system.nodes")
        assert fetch_result(url, query_id)["rows"] == [[2]]


def test_nodes_of_two_builds_share_results_but_never_a_plan(binary_directory, tmp_path):
    old_program, new_program = binary_directory / "shoal", tmp_path / "new-shoal"
    version = subprocess.check_output([old_program, "--version"], text=True)
    source_hash = re.search(r"\+([0-9a-f]{12})", version)[1].encode()
    # This is the only difference that a change to the sources makes between two nodes.
    new_program.write_bytes(old_program.read_bytes().replace(source_hash, b"0" * 12))
    new_program.chmod(0o700)

    with run_node(new_program, tmp_path) as new_url:
        new_program.unlink()
        with run_node(old_program, tmp_path) as old_url:
            assert (
                "shoal_cluster_other_version_members 1" in requests.get(f"{old_url}/metrics").text
            )
            assert fetch_result(new_url, post_query(old_url, "SELECT 42"))["rows"] == [[42]]
            for url in [old_url, new_url]:
                query_id = post_query(url, "SELECT count(*) FROM system.nodes")
                assert fetch_result(url, query_id)["rows"] == [[1]]
            orphan_id = post_query(old_url, ENDLESS_QUERY)

        error = fetch_result(new_url, orphan_id)["error"]
        failures = post_query(new_url, "SELECT query_id FROM system.queries WHERE state = 'failed'")
        assert fetch_result(new_url, failures)["rows"] == [[orphan_id]]

    assert error["code"] == "57P02"
    assert version.split()[1] in error["message"]
