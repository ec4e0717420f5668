"""What a user still sees after a right is withdrawn, and ways around the grants."""

import os
import resource
import signal

import psycopg
import pytest

from support.local_nodes import (
    LocalNodes,
    call_api,
    connect_postgres,
    is_ready,
    run_query,
    submit_query,
)
from support.nodes import LOG_NAME, get_metric, run_node, wait_until

PRIVATE_TEXT = "customer-4711"
ADMIN, ALL_TABLES = "admin = true", 'tables = ["*"]'


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("hr.salaries", {"name": [PRIVATE_TEXT]})
        cluster.write_table("sales.orders", {"id": [1]})
        yield cluster


def write_query_log(cluster: LocalNodes, *arguments: str) -> dict:
    """Drain a node that has run a private query of `maria`, and return another node."""
    writer = cluster.start_node(*arguments)
    run_query(writer, f"SELECT '{PRIVATE_TEXT}'", "maria")
    os.kill(cluster.nodes.pop()["pid"], signal.SIGTERM)
    node = cluster.start_node(*arguments)
    wait_until(
        lambda: PRIVATE_TEXT in str(run_query(node, "SELECT * FROM system.query_log", "boss"))
    )
    return node


def read_result(node: dict, query_id: str, user: str):
    return call_api(node, f"/v1/queries/{query_id}/result", user)


def test_former_admin_cannot_read_saved_results_of_system_tables(cluster):
    cluster.write_users(boss=ADMIN, maria=ALL_TABLES, operator=ADMIN)
    node = write_query_log(cluster)
    run_query(node, f"SELECT '{PRIVATE_TEXT}'", "maria")
    query_ids = [
        submit_query(node, f"SELECT query FROM system.{name}", "boss")
        for name in ["query_log", "queries"]
    ]
    assert all(PRIVATE_TEXT in read_result(node, it, "boss").text for it in query_ids)

    cluster.write_users(boss=ALL_TABLES, maria=ALL_TABLES, operator=ADMIN)

    assert [read_result(node, it, "boss").status_code for it in query_ids] == [403, 403]
    assert all(PRIVATE_TEXT in read_result(node, it, "operator").text for it in query_ids)


def test_saved_listing_needs_the_grants_that_it_had(cluster):
    cluster.write_users(maria='tables = ["hr.*", "sales.orders"]')
    node = cluster.start_node()
    query_id = submit_query(node, "SELECT table_name FROM information_schema.tables", "maria")
    assert "salaries" in read_result(node, query_id, "maria").text

    cluster.write_users(maria='tables = ["sales.*", "hr.other"]')
    assert read_result(node, query_id, "maria").status_code == 403

    cluster.write_users(maria=ALL_TABLES)
    assert "salaries" in read_result(node, query_id, "maria").text


def test_error_that_quotes_a_value_is_withheld_with_its_table(cluster):
    cluster.write_users(maria=ALL_TABLES)
    node = cluster.start_node()
    query_id = submit_query(node, "SELECT name::int FROM hr.salaries", "maria")
    assert PRIVATE_TEXT in read_result(node, query_id, "maria").text

    def read_documents() -> list[str]:
        paths = [f"/v1/queries/{query_id}{suffix}" for suffix in ["", "/progress", "/profile"]]
        texts = [call_api(node, path, "maria").text for path in [*paths, "/v1/overview"]]
        return [*texts, str(run_query(node, "SELECT * FROM system.queries", "maria"))]

    assert all(PRIVATE_TEXT in text for text in read_documents())
    cluster.write_users(maria='tables = ["sales.*"]')
    assert [(PRIVATE_TEXT in text, "22P02" in text) for text in read_documents()] == [
        (False, True)
    ] * 5


@pytest.mark.parametrize("ledger_path", ["warehouse/shoal", "link/shoal/", "warehouse/a/b/c"])
def test_query_log_in_the_warehouse_is_no_table(cluster, ledger_path):
    cluster.write_users(boss=ADMIN, maria=ALL_TABLES)
    (cluster.directory / "link").symlink_to("warehouse")
    (cluster.directory / ledger_path).mkdir(parents=True)
    node = write_query_log(cluster, f"--ledger={cluster.root_url}/{ledger_path}")
    # The log alone would make a valid table. A running write removes its own staging file.
    for path in (cluster.directory / "warehouse/a").glob("b/c/results/*/*"):
        path.unlink(missing_ok=True)

    for table in ["shoal.system", "a.b"]:
        with pytest.raises(psycopg.DatabaseError) as raised:
            run_query(node, f"SELECT query FROM {table}", "maria")
        assert PRIVATE_TEXT not in str(raised.value)
    assert run_query(node, "SELECT * FROM sales.orders", "maria") == [(1,)]


def test_request_for_a_foreign_result_records_nothing_of_its_query(cluster):
    cluster.write_users(maria=ALL_TABLES, omar=ALL_TABLES)
    node = cluster.start_node()
    settings = {"application_name": PRIVATE_TEXT, "shoal.workload_class": "dashboard"}
    query_id = submit_query(node, "SELECT 1", "maria", settings=settings)

    assert read_result(node, query_id, "omar").status_code == 404

    sql = "SELECT application_name, workload_class FROM system.queries WHERE state = 'rejected'"
    assert run_query(node, sql, "omar") == [("", "analyst")]


def test_workload_class_binds_admins_and_open_sessions(cluster):
    boss = f'{ADMIN}, workload_class = "analyst"'
    cluster.write_users(boss=boss, maria=f'{ALL_TABLES}, workload_class = "dashboard"')
    node = cluster.start_node()
    settings = {"shoal.workload_class": "dashboard"}
    assert (
        call_api(node, "/v1/queries", "boss", sql="SELECT 1", settings=settings).status_code == 403
    )

    with connect_postgres(node, "maria") as connection:
        assert connection.execute("SHOW shoal.workload_class").fetchall() == [("dashboard",)]
        cluster.write_users(boss=boss, maria=ALL_TABLES)
        assert connection.execute("SHOW shoal.workload_class").fetchall() == [("analyst",)]


def test_draining_node_reloads_its_users(cluster):
    cluster.write_users(maria=ALL_TABLES, omar=ALL_TABLES)
    node = cluster.start_node()
    query_id = submit_query(node, "SELECT 1", "maria")
    # It keeps the node from exiting.
    submit_query(node, "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t (n)", "omar")
    with connect_postgres(node, "omar") as connection, connection.transaction():
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: not is_ready(node))

        cluster.write_users(omar=ALL_TABLES)

        assert read_result(node, query_id, "maria").status_code == 401


def test_reload_refuses_a_catalog_key_with_which_no_node_starts(cluster):
    cluster.write_users(maria=ALL_TABLES)
    node = cluster.start_node()

    text = cluster.config_path.read_text().replace("maria", "omar")
    cluster.config_path.write_text(f'{text}\ncatalog.warehuose = "lake"')

    metrics = ["shoal_config_reload_failed", "shoal_config_reloads_total"]
    wait_until(lambda: any(get_metric(node, name) for name in metrics))
    assert run_query(node, "SELECT 1", "maria") == [(1,)]


def test_reload_refuses_a_file_without_the_required_peer_secret(cluster):
    cluster.config_path.write_text('peer_secret = "0123456789abcdef"')
    node = cluster.start_node("--peer-listen=0.0.0.0:0", "--advertise=127.0.0.1")

    cluster.config_path.write_text("max_connections = 100")

    metrics = ["shoal_config_reload_failed", "shoal_config_reloads_total"]
    wait_until(lambda: any(get_metric(node, name) for name in metrics))
    assert [get_metric(node, name) for name in metrics] == [1, 0]


def test_node_without_a_config_file_ignores_sighup(cluster):
    command = [it for it in cluster.create_command() if not str(it).startswith("--config")]
    with run_node(command, cluster.directory) as node:
        os.kill(node["pid"], signal.SIGHUP)

        assert run_query(node, "SELECT id FROM sales.orders") == [(1,)]


def test_reload_that_could_not_read_its_file_is_repeated(cluster):
    cluster.write_users(maria=ALL_TABLES)
    node = cluster.start_node()
    limits = resource.prlimit(node["pid"], resource.RLIMIT_NOFILE)

    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (0, limits[1]))
    cluster.config_path.write_text(cluster.config_path.read_text().replace("maria", "omar"))
    wait_until(lambda: "stays in effect" in (cluster.directory / LOG_NAME).read_text())
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, limits)

    wait_until(lambda: call_api(node, "/v1/overview", "maria").status_code == 401)
