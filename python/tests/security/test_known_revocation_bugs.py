"""Revoked rights that keep working in an open session. Each test is expected to fail."""

import os
import signal
from collections.abc import Iterator

import psycopg
import pytest

from support.local_nodes import PASSWORD, LocalNodes, connect_postgres
from support.nodes import get_metric, wait_until

pytestmark = pytest.mark.xfail(
    strict=True, raises=(AssertionError, pytest.fail.Exception), reason="H6: it keeps working"
)

GRANTS = 'tables = ["db.*"], write_tables = ["db.*"]'


@pytest.fixture
def nodes(binary_directory, tmp_path) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_users(root=GRANTS, ann=GRANTS)
        with connect_postgres(nodes.start_node("--allow-writes"), "root") as connection:
            for name in ["orders", "invoices", "members"]:
                connection.execute(f"CREATE TABLE db.{name} AS SELECT generate_series(1, 2) AS id")
        yield nodes


def test_session_ends_when_its_password_changes(nodes):
    node = nodes.nodes[0]
    with connect_postgres(node, "ann") as connection:
        connection.execute("SELECT 1")
        nodes.config_path.write_text(nodes.config_path.read_text().replace(f'"{PASSWORD}"', '"x"'))
        os.kill(node["pid"], signal.SIGHUP)
        wait_until(lambda: get_metric(node, "shoal_config_reloads_total") > 0)
        with pytest.raises(psycopg.errors.InvalidPassword):
            connection.execute("TABLE db.orders")


def test_cursor_is_denied_after_its_grant_is_revoked(nodes):
    with connect_postgres(nodes.nodes[0], "ann") as connection:
        connection.execute("BEGIN; DECLARE c CURSOR FOR TABLE db.orders; FETCH 1 FROM c")
        nodes.write_users(root=GRANTS, ann="tables = []")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("FETCH ALL FROM c")


def test_transaction_loses_a_removed_entitlement(nodes):
    condition = "id IN (SELECT m.id FROM members m)"
    filters = ", ".join(f'row_filters."db.{it}" = "{condition}"' for it in ["orders", "invoices"])
    nodes.write_users(root=GRANTS, ann=f"{GRANTS}, {filters}")
    node = nodes.nodes[0]
    with connect_postgres(node, "ann") as connection, connect_postgres(node, "root") as admin:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE db.orders")
        admin.execute("DELETE FROM db.members; INSERT INTO db.invoices VALUES (1)")
        assert connection.execute("TABLE db.invoices").fetchall() == []
