"""An omitted key or a repeated flag never widens access or changes the data that a node serves."""

import os
import signal
import subprocess

import psycopg
import pytest

from support.local_nodes import PASSWORD, LocalNodes, run_query
from support.nodes import TIMEOUT_SECONDS, get_metric, wait_until

USER_WITHOUT_GRANTS = f'users.maria.password = "{PASSWORD}"\n'
USER_WITH_GRANTS = f'{USER_WITHOUT_GRANTS}users.maria.tables = ["*"]\n'


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("hr.salaries", {"amount": [1]})
        yield cluster


def assert_start_fails(command, expected_message):
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode != 0
    assert expected_message in result.stderr


def test_deleting_the_last_tables_key_grants_nothing_at_a_reload_or_a_start(cluster):
    cluster.write_users(maria='tables = ["sales.*"]')
    node = cluster.start_node()

    cluster.config_path.write_text(USER_WITHOUT_GRANTS)
    os.kill(node["pid"], signal.SIGHUP)

    wait_until(lambda: get_metric(node, "shoal_config_reload_failed"))
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run_query(node, "SELECT * FROM hr.salaries", "maria")
    assert_start_fails(cluster.create_command(), "this cluster has used grants")
    cluster.write_users(maria='tables = ["*"]')
    assert run_query(node, "SELECT * FROM hr.salaries", "maria") == [(1,)]


def test_users_read_every_table_in_a_cluster_that_never_had_grants(cluster):
    cluster.config_path.write_text(USER_WITHOUT_GRANTS)
    assert run_query(cluster.start_node(), "SELECT * FROM hr.salaries", "maria") == [(1,)]


@pytest.mark.parametrize("port", ["pg", "flight", "http"])
def test_port_beyond_loopback_requires_grants(cluster, port):
    cluster.config_path.write_text(USER_WITHOUT_GRANTS)
    command = cluster.create_command(f"--{port}-listen=0.0.0.0:0")
    assert_start_fails(command, "users.maria.tables: missing key")


def test_user_behind_a_proxy_has_only_what_keys_grant(cluster):
    cluster.config_path.write_text(f"tls_terminated_by_proxy = true\n{USER_WITHOUT_GRANTS}")
    assert_start_fails(cluster.create_command(), "users.maria.tables: missing key")
    cluster.config_path.write_text(f"tls_terminated_by_proxy = true\n{USER_WITH_GRANTS}")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="workload class"):
        run_query(cluster.start_node(), "SET shoal.workload_class = dashboard; SELECT 1", "maria")


@pytest.mark.parametrize("port", ["pg", "flight", "http"])
def test_port_beyond_loopback_requires_tls(cluster, port):
    cluster.config_path.write_text(USER_WITH_GRANTS)
    command = cluster.create_command(f"--{port}-listen=0.0.0.0:0")
    assert_start_fails(command, "requires [tls] or tls_terminated_by_proxy = true")


def test_reload_refuses_a_file_without_the_required_proxy_key(cluster):
    cluster.config_path.write_text(f"tls_terminated_by_proxy = true\n{USER_WITH_GRANTS}")
    node = cluster.start_node("--pg-listen=0.0.0.0:0")

    cluster.config_path.write_text(USER_WITH_GRANTS)
    os.kill(node["pid"], signal.SIGHUP)

    wait_until(lambda: get_metric(node, "shoal_config_reload_failed"))
    assert get_metric(node, "shoal_config_reloads_total") == 0


def test_second_catalog_does_not_replace_the_first(cluster):
    command = cluster.create_command(f"--catalog={cluster.root_url}")
    assert_start_fails(command, "two catalogs have no name")
