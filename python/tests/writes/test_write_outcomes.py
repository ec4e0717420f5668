"""A write's client gets its outcome or 40003, and only the client's node decides what it may do."""

import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import psycopg
import pytest
import requests
from psycopg import errors

from shoal_faults.writes.faults import copy_ledger
from support.catalog_servers import run_sqlite
from support.http_mocks import forward_request, run_http_server
from support.local_nodes import PASSWORD, call_api, connect_postgres, run_query, submit_query
from support.nodes import get_metric, wait_until
from support.protocols import query_flight, query_http, query_trino
from support.trino_client import NUMBERS
from support.writable_clusters import WritableCluster

OWNER = "tables = ['db.*'], write_tables = ['db.*']"
RESTRICTED = (
    "tables = ['db.orders', 'db.copy'], write_tables = ['db.copy', 'db.orders'],"
    " row_filters = { 'db.orders' = 'tenant = 1' }"
)
ACCESS_DENIED = 403, {}, b"<Error><Code>AccessDenied</Code></Error>"


def forward_unchanged(_request, forward):
    return forward()


class ProxiedNodes(WritableCluster):
    """Each node has its own configuration, and its own proxy for the ledger and the lake."""

    def start_proxied_node(self, store, name, *arguments, allows_writes=True, **users):
        node = {"intercept": forward_unchanged, "config_path": self.directory / f"{name}.toml"}

        def create_reply(request, body):
            return node["intercept"](request, partial(forward_request, store, request, body))

        environment = {"AWS_ENDPOINT_URL": self.enter_context(run_http_server(create_reply))}
        self.write_users(node, **users)
        started = self.start_node(*arguments, environment=environment, allows_writes=allows_writes)
        node.update(started)
        return node

    def write_users(self, node, **users):
        lines = [f"users.{it} = {{ password = '{PASSWORD}', {users[it]} }}" for it in users]
        self.config_path = self.directory / "next.toml"
        self.write_config("\n".join(lines))
        self.config_path = self.config_path.replace(node["config_path"])

    def reload_users(self, node, **users):
        count = get_metric(node, "shoal_config_reloads_total")
        self.write_users(node, **users)
        os.kill(node["pid"], signal.SIGHUP)
        wait_until(lambda: get_metric(node, "shoal_config_reloads_total") > count)

    def count_rows(self, table):
        return self.load_table(table).scan().to_arrow().num_rows


@contextmanager
def run_cluster(binary_directory, stand_in, directory):
    with (
        run_sqlite(stand_in, directory) as server,
        ProxiedNodes(binary_directory, directory, server) as cluster,
    ):
        server.writer.create_namespace("db")
        bucket = f"ledger-{directory.name.replace('_', '-')[-40:].strip('-')}"
        (stand_in.root / bucket).mkdir()
        cluster.ledger_url = f"s3://{bucket}"
        yield cluster


@pytest.fixture(scope="module")
def cluster(binary_directory, stand_in, tmp_path_factory):
    """`front` and `read_only` forward analysts' statements to `peer`, where maria is an owner."""
    with run_cluster(binary_directory, stand_in, tmp_path_factory.mktemp("outcomes")) as cluster:

        def start_node(name, *arguments, **options):
            # A busy machine could make `peer` slow, and the others would then run its statements.
            arguments += ("--disable=avoidance",)
            return cluster.start_proxied_node(stand_in, name, *arguments, owner=OWNER, **options)

        dashboards = "--workload-classes=dashboard"
        cluster.peer = start_node("peer", "--workload-classes=analyst", maria=OWNER)
        cluster.front = start_node("front", dashboards, maria=RESTRICTED, omar=OWNER)
        cluster.read_only = start_node("read_only", dashboards, allows_writes=False)
        cluster.wait_for_members()
        execute(cluster.peer, "CREATE TABLE db.orders AS SELECT generate_series(1, 3) AS tenant")
        execute(cluster.peer, "CREATE TABLE db.salaries AS SELECT 1 AS secret_amount")
        yield cluster


def execute(node, sql, user="owner", password=PASSWORD, role=None):
    with connect_postgres(node, user) as connection:
        return connection.execute(sql, binary=";" not in sql).rowcount


@contextmanager
def hold_requests(nodes, pattern, method="PUT"):
    """Delay each request of `nodes` whose path matches `pattern` until the block ends."""
    has_arrived, may_continue = threading.Event(), threading.Event()

    def intercept(request, forward):
        if request.command == method and re.search(pattern, request.path):
            has_arrived.set()
            may_continue.wait(60)
        return forward()

    for node in nodes:
        node["intercept"] = intercept
    try:
        yield has_arrived
    finally:
        for node in nodes:
            node["intercept"] = forward_unchanged
        may_continue.set()


@pytest.mark.parametrize(
    ("client", "new_users"),
    [
        *[
            (it, {"maria": "tables = []"})
            for it in [execute, query_http, query_trino, query_flight]
        ],
        *[(it, {}) for it in [execute, query_trino]],
    ],
)
def test_reload_during_a_write_leaves_its_outcome(cluster, client, new_users):
    node, sql = cluster.peer, "INSERT INTO db.reloaded SELECT * FROM db.orders"
    execute(node, "CREATE OR REPLACE TABLE db.reloaded (tenant bigint)")
    # A node with slow ledger writes forwards the statement. The query log has Parquet files too.
    held_uploads = hold_requests([node, cluster.front], r"/reloaded.*\.parquet")
    try:
        with ThreadPoolExecutor() as executor, held_uploads as has_arrived:
            outcome = executor.submit(client, node, sql, "maria", PASSWORD, None)
            assert has_arrived.wait(30), outcome
            cluster.reload_users(node, owner=OWNER, **new_users)
        assert (outcome.result(), cluster.count_rows("db.reloaded")) == (3, 3)
    finally:
        cluster.reload_users(node, owner=OWNER, maria=OWNER)


@pytest.mark.parametrize("client", [execute, query_http, query_trino, query_flight])
def test_forwarded_creation_that_loses_its_reply_succeeds(cluster, client):
    table = f"db.forwarded_{client.__name__}"
    # The peer runs the query, and replies only once it has read the time of its accept record.
    with hold_requests([cluster.peer], "/active/", "HEAD"):
        sql = f"CREATE TABLE {table} AS SELECT 1 AS id"
        assert client(cluster.front, sql, "owner", PASSWORD, None) == 1
    assert cluster.count_rows(table) == 1


def test_forwarded_write_that_has_failed_never_commits(cluster):
    catalog = cluster.server.writer
    execute(cluster.peer, "CREATE TABLE db.source AS SELECT 1 AS id; CREATE TABLE db.late (id int)")
    with (
        ThreadPoolExecutor() as executor,
        hold_requests([cluster.peer], "/active/") as has_arrived,
    ):
        outcome = executor.submit(
            execute, cluster.front, "INSERT INTO db.late SELECT id FROM db.source"
        )
        assert has_arrived.wait(30)
        with catalog.load_table("db.source").update_schema() as update:
            update.rename_column("id", "other_id")
        error = outcome.exception()
    sql = """SELECT count(*) FROM system.queries
        WHERE query LIKE 'INSERT INTO db.late%' AND state IN ('failed', 'succeeded')"""
    wait_until(lambda: run_query(cluster.peer, sql, "owner") == [(1,)])
    # On a loaded machine, `front` may plan the statement before the column is renamed.
    assert error is None or isinstance(error, errors.UndefinedColumn)
    assert cluster.count_rows("db.late") == int(error is None)


def test_concurrent_requests_with_one_key_get_one_creation(cluster):
    has_arrived, may_continue = threading.Event(), threading.Event()
    stale_replies = []

    def hold_lookup(request, forward):
        """Each hedge of the key's lookup gets the first reply too."""
        if "prefix=bindings" not in request.path or may_continue.is_set():
            return forward()
        stale_replies.append(forward())
        has_arrived.set()
        may_continue.wait(60)
        return stale_replies[0]

    body = {"sql": "CREATE TABLE db.keyed AS SELECT 1 AS id", "idempotency_key": "key"}
    cluster.peer["intercept"] = hold_lookup
    with ThreadPoolExecutor() as executor:
        first = executor.submit(call_api, cluster.peer, "/v1/queries", "owner", **body)
        assert has_arrived.wait(30)
        # `front` runs it itself, because the peer does not reply.
        query_id = submit_query(cluster.front, user="owner", **body)
        assert call_api(cluster.front, f"/v1/queries/{query_id}/result", "owner").ok
        may_continue.set()
    assert first.result().json().get("query_id") == query_id


def test_peer_applies_the_grants_of_the_clients_node(cluster):
    for sql in [
        "DROP TABLE db.salaries",
        "DELETE FROM db.orders",
        "CREATE TABLE db.copy AS TABLE db.salaries",
        "SELECT secret FROM db.salaries",
    ]:
        with pytest.raises(errors.InsufficientPrivilege):
            execute(cluster.front, sql, "maria")
    assert execute(cluster.front, "CREATE TABLE db.copy AS TABLE db.orders", "maria") == 1
    assert [cluster.count_rows(f"db.{it}") for it in ["salaries", "orders", "copy"]] == [1, 3, 1]

    query_id = submit_query(cluster.peer, "TABLE db.salaries", "maria")
    sql = f"INSERT INTO db.copy SELECT secret_amount FROM query_result('{query_id}')"
    with pytest.raises(errors.InsufficientPrivilege):
        execute(cluster.front, sql, "maria")
    assert cluster.count_rows("db.copy") == 1
    # The peer does not know omar.
    assert run_query(cluster.front, "TABLE db.salaries", "omar") == [(1,)]


def test_read_only_node_forwards_no_write(cluster):
    with pytest.raises(errors.ReadOnlySqlTransaction, match="--allow-writes"):
        execute(cluster.read_only, "TRUNCATE db.orders")
    reply = call_api(cluster.read_only, "/v1/queries", "owner", sql="DROP TABLE db.orders")
    assert (reply.json()["error"]["code"], cluster.count_rows("db.orders")) == ("25006", 3)


def test_writable_node_needs_no_writable_peer(binary_directory, stand_in, tmp_path):
    with run_cluster(binary_directory, stand_in, tmp_path) as cluster:
        cluster.start_node("--workload-classes=analyst", allows_writes=False)
        node = cluster.start_node("--workload-classes=dashboard")
        cluster.wait_for_members()
        assert execute(node, "CREATE TABLE db.t AS SELECT 1 AS id") == 1


def test_withdrawn_node_describes_and_explains_with_its_own_grants(
    binary_directory, stand_in, tmp_path
):
    with run_cluster(binary_directory, stand_in, tmp_path) as cluster:
        peer = cluster.start_proxied_node(stand_in, "peer", maria=OWNER)
        front = cluster.start_proxied_node(stand_in, "front", maria="tables = ['db.orders']")
        cluster.wait_for_members()
        execute(peer, "CREATE TABLE db.salaries (secret_amount int)", "maria")
        front["intercept"] = lambda *_: ACCESS_DENIED
        run_query(front, "SELECT 1", "maria")
        wait_until(lambda: not call_api(front, "/health/ready").ok)
        for sql in ["EXPLAIN SELECT * FROM db.salaries", "PREPARE p AS SELECT * FROM db.salaries"]:
            with pytest.raises(errors.InsufficientPrivilege, match="salaries"):
                execute(front, sql, "maria")


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="only its own node plans a batch")
def test_withdrawn_node_serves_a_batch_through_a_peer(binary_directory, stand_in, tmp_path):
    with run_cluster(binary_directory, stand_in, tmp_path) as cluster:
        peer, front = (cluster.start_proxied_node(stand_in, it) for it in ["peer", "front"])
        cluster.wait_for_members()
        execute(peer, "CREATE TABLE db.t AS SELECT 1 AS id")
        front["intercept"] = lambda *_: ACCESS_DENIED
        run_query(front, "SELECT 1")
        wait_until(lambda: not call_api(front, "/health/ready").ok)
        execute(front, "UPDATE db.t SET id = id + 1; UPDATE db.t SET id = id * 2")
        assert run_query(peer, "TABLE db.t") == [(4,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an abort does not record its cause")
def test_write_that_is_cancelled_before_its_start_reports_the_cancel(cluster):
    url, options = f"http://{cluster.peer['http']}/v1/statement", {"auth": ("owner", PASSWORD)}
    page = requests.post(url, "INSERT INTO db.orders VALUES (9)", **options).json()
    requests.delete(page["nextUri"], **options).raise_for_status()
    while "nextUri" in page:
        page = requests.get(page["nextUri"], **options).json()
    assert page["error"]["errorName"] == "USER_CANCELED"


def test_write_whose_accept_is_unconfirmed_has_an_unknown_outcome(
    binary_directory, stand_in, tmp_path
):
    with run_cluster(binary_directory, stand_in, tmp_path) as cluster:
        node = cluster.start_proxied_node(stand_in, "node")
        execute(node, "CREATE TABLE db.t (id int)")

        def deny_after_accept(request, forward):
            if request.command == "PUT" and "/active/" in request.path:
                node["intercept"] = lambda *_: ACCESS_DENIED
                forward()
                return ACCESS_DENIED
            return forward()

        unstarted = post_statement(node, "SELECT 1")
        node["intercept"] = deny_after_accept
        with pytest.raises(psycopg.Error, match="query_result") as caught:
            execute(node, "INSERT INTO db.t VALUES (1)")
        assert caught.value.sqlstate == "40003"
        # Another node could still start this statement.
        assert not requests.delete(unstarted["nextUri"]).ok


def post_statement(node, sql):
    url, headers = f"http://{node['http']}/v1/statement", {"X-Trino-User": "analyst"}
    return requests.post(url, sql, headers=headers).json()


def fetch_page(node, page):
    """Return the next page that has rows or is the last."""
    while "nextUri" in page:
        page = requests.get(f"http://{node['http']}/{page['nextUri'].split('/', 3)[3]}").json()
        if "data" in page:
            break
    return page


def test_trino_client_continues_on_a_restored_ledger(binary_directory, stand_in, tmp_path):
    with run_cluster(binary_directory, stand_in, tmp_path) as cluster:
        old = cluster.start_node()
        execute(old, "CREATE TABLE db.t (id int)")
        insert = post_statement(old, "INSERT INTO db.t VALUES 1")
        query = post_statement(
            old, f"SELECT random() FROM {NUMBERS} x(a), UNNEST(sequence(1, 99)) y(b)"
        )
        ledger = stand_in.root / cluster.ledger_url.removeprefix("s3://")
        copy_ledger(ledger, Path(f"{ledger}-copy"))
        assert fetch_page(old, insert)["updateCount"] == 1
        first_page = fetch_page(old, query)
        os.kill(old["pid"], signal.SIGKILL)

        cluster.ledger_url += "-copy"
        new = cluster.start_node()
        assert (fetch_page(new, insert)["updateCount"], cluster.count_rows("db.t")) == (1, 1)
        assert "data" in fetch_page(new, query)
        assert fetch_page(new, first_page).get("error", {}).get("sqlState") == "42704"


def test_trino_drop_is_not_repeated_on_a_restored_ledger(binary_directory, stand_in, tmp_path):
    with run_cluster(binary_directory, stand_in, tmp_path) as cluster:
        old = cluster.start_node()
        execute(old, "CREATE TABLE db.t (id int)")
        drop = post_statement(old, "DROP TABLE db.t")
        ledger = stand_in.root / cluster.ledger_url.removeprefix("s3://")
        copy_ledger(ledger, Path(f"{ledger}-copy"))
        assert "error" not in fetch_page(old, drop)
        execute(old, "CREATE TABLE db.t AS SELECT 1 AS id")
        os.kill(old["pid"], signal.SIGKILL)

        cluster.ledger_url += "-copy"
        assert fetch_page(cluster.start_node(), drop).get("error", {}).get("sqlState") == "40003"
        assert cluster.count_rows("db.t") == 1


def test_trino_write_continues_under_another_peer_secret(binary_directory, stand_in, tmp_path):
    with run_cluster(binary_directory, stand_in, tmp_path) as cluster:
        nodes = []
        for letter in "ab":
            cluster.config_path = tmp_path / f"{letter}.toml"
            cluster.write_config(f"peer_secret = '{letter * 32}'")
            nodes.append(cluster.start_node())
        old, new = nodes
        execute(old, "CREATE TABLE db.t (id int)")
        started, unstarted = (post_statement(old, "INSERT INTO db.t VALUES 1") for _ in range(2))
        assert fetch_page(old, started)["updateCount"] == 1
        assert fetch_page(new, started)["updateCount"] == 1
        assert "another peer_secret" in fetch_page(new, unstarted)["error"]["message"]
        assert "error" in fetch_page(old, unstarted)
        assert cluster.count_rows("db.t") == 1
