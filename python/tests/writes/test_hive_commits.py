"""Lost and delayed requests to a real Hive metastore."""

import json
import os
import signal
import socket
import socketserver
import threading
import time
from contextlib import suppress

import pytest
from hive_metastore.ttypes import ShowLocksRequest
from pyiceberg.catalog.hive import HiveCatalog

from support.local_nodes import LocalNodes, call_api, connect_postgres, submit_query
from support.spark import run_metastore

#: Shoal's timeout for one request is 10 s.
COMMIT_DELAY_SECONDS = 12


class ThriftProxy(socketserver.BaseRequestHandler):
    """`server.intercept(method, content, upstream)` returns whether it has consumed the request."""

    def handle(self):
        with suppress(OSError), socket.create_connection(self.server.upstream) as upstream:
            replies = threading.Thread(target=self.copy_replies, args=[upstream], daemon=True)
            while content := self.request.recv(1 << 20):
                method = content[8 : 8 + int.from_bytes(content[4:8])].decode(errors="replace")
                if self.server.intercept(method, content, upstream):
                    break
                upstream.sendall(content)
                if not replies.ident:
                    replies.start()
            upstream.shutdown(socket.SHUT_RDWR)

    def copy_replies(self, upstream):
        with suppress(OSError):
            while content := upstream.recv(1 << 16):
                self.request.sendall(content)


@pytest.fixture(scope="module")
def proxy(binary_directory, tmp_path_factory):
    with (
        run_metastore(tmp_path_factory.mktemp("hive")) as url,
        socketserver.ThreadingTCPServer(("127.0.0.1", 0), ThriftProxy) as proxy,
        LocalNodes(binary_directory, tmp_path_factory.mktemp("nodes")) as nodes,
    ):
        proxy.upstream, proxy.intercept = ("127.0.0.1", int(url.split(":")[2])), lambda *_: False
        proxy.catalog = HiveCatalog("main", uri=url, **{"hive.hive2-compatible": "true"})
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        nodes.catalog_url = f"thrift://127.0.0.1:{proxy.server_address[1]}"
        proxy.nodes = nodes
        proxy.connection = connect_postgres(nodes.start_node("--allow-writes"))
        proxy.connection.execute("CREATE SCHEMA db")
        yield proxy
        proxy.shutdown()


def is_commit(method, content):
    return method.startswith("alter_table") and b"shoal_probe" not in content


def insert_row(proxy, name, intercept):
    proxy.intercept = lambda *_: False
    proxy.connection.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")
    proxy.intercept = intercept
    proxy.connection.execute(f"INSERT INTO {name} VALUES (2)")
    assert sorted(proxy.catalog.load_table(name).scan().to_arrow()["id"].to_pylist()) == [1, 2]


def test_definition_follows_the_metadata(proxy):
    def load_definition():
        with proxy.catalog._client as client:
            table = client.get_table("db", "defined")
        return [(it.name, it.type) for it in table.sd.cols], table

    proxy.intercept = lambda *_: False
    proxy.connection.execute("CREATE TABLE db.defined AS SELECT 'a' AS id")
    columns, table = load_definition()
    assert columns == [("id", "string")]
    table.parameters |= {"numRows": "1", "COLUMN_STATS_ACCURATE": '{"BASIC_STATS":"true"}'}
    table.parameters["DO_NOT_UPDATE_STATS"] = "true"
    with proxy.catalog._client as client:
        client.alter_table("db", "defined", table)

    proxy.connection.execute(
        'CREATE OR REPLACE TABLE db.defined (id, "due date") '
        "AS VALUES (ARRAY[1], DATE '2026-01-01'), (NULL, NULL)"
    )
    columns, table = load_definition()
    assert columns == [("id", "array<int>"), ("due date", "date")]
    assert table.parameters["numRows"] == "2" and "COLUMN_STATS_ACCURATE" not in table.parameters


@pytest.mark.parametrize("fault", ["lock_reply", "commit_reply", "commit_request"])
def test_insert_survives_a_lost_message(proxy, fault):
    faults = [fault]

    def lose_message(method, content, upstream):
        if not faults or not (method == "lock" if "lock" in fault else is_commit(method, content)):
            return False
        if faults.pop().endswith("reply"):
            upstream.sendall(content)
            upstream.recv(1 << 16)
        return True

    insert_row(proxy, f"db.{fault}", lose_message)
    assert not faults


def kill_lock_holder(proxy, name, sql, is_applied, run_other_writer=lambda: None):
    """Return the result of `sql`, whose node is killed at its request."""
    proxy.intercept = lambda *_: False
    proxy.connection.execute(f"CREATE TABLE db.{name} AS SELECT 1 AS id")
    survivor, victims = proxy.nodes.nodes[0], [proxy.nodes.start_node("--allow-writes")]
    proxy.nodes.wait_for_members()

    def kill_holder(method, content, upstream):
        if not victims or not is_commit(method, content):
            return False
        run_other_writer()
        proxy.nodes.nodes.remove(victims[0])
        os.kill(victims.pop()["pid"], signal.SIGKILL)
        if is_applied:
            upstream.sendall(content)
            upstream.recv(1 << 16)
        return True

    proxy.intercept = kill_holder
    query_id = submit_query(victims[0], sql)
    result = call_api(survivor, f"/v1/queries/{query_id}/result").json()
    with proxy.catalog._client as client:
        assert not victims and not client.show_locks(ShowLocksRequest("db", name)).locks
    return result


@pytest.mark.parametrize("is_applied", [False, True])
def test_takeover_commits_despite_the_lock_of_a_lost_node(proxy, is_applied):
    name = f"locked_{int(is_applied)}"
    result = kill_lock_holder(proxy, name, f"INSERT INTO db.{name} VALUES (2)", is_applied)
    assert result["rows"] == [[1]]
    assert proxy.connection.execute(f"TABLE db.{name} ORDER BY id").fetchall() == [(1,), (2,)]


def test_takeover_releases_the_lock_of_a_rename(proxy):
    sql = "ALTER TABLE db.former RENAME TO renamed"
    assert "error" not in kill_lock_holder(proxy, "former", sql, True)


def test_takeover_releases_the_lock_of_a_write_that_fails(proxy):
    def commit_without_lock():
        table = proxy.catalog.load_table("db.failed")
        snapshot = table.metadata.snapshots[0]
        later = snapshot.model_copy(update={"snapshot_id": 7, "sequence_number": 2})
        update = {"snapshots": [snapshot, later], "last_sequence_number": 2}
        metadata = json.loads(table.metadata.model_copy(update=update).model_dump_json())
        metadata["current-snapshot-id"] = metadata["refs"]["main"]["snapshot-id"] = 7
        url = table.metadata_location.replace("/00000-", "/00001-")
        with table.io.new_output(url).create() as file:
            file.write(json.dumps(metadata).encode())
        with proxy.catalog._client as client:
            definition = client.get_table("db", "failed")
            definition.parameters["metadata_location"] = url
            client.alter_table("db", "failed", definition)

    result = kill_lock_holder(proxy, "failed", "DELETE FROM db.failed", False, commit_without_lock)
    assert result["error"]["code"] == "40001"


def test_lock_is_kept_while_a_commit_is_pending(proxy):
    events = []

    def delay_commit(method, content, _):
        if is_commit(method, content) and not events:
            events.append("delayed")
            time.sleep(COMMIT_DELAY_SECONDS)
        if is_commit(method, content) or method == "unlock":
            events.append(method.split("_")[0])
        return False

    insert_row(proxy, "db.slow", delay_commit)
    assert events[:2] == ["delayed", "alter"]
