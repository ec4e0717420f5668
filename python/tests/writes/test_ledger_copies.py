"""Only a node with --allow-writes, on the ledger that accepted a write, changes the lake for it."""

import os
import re
import shutil
import signal
import subprocess
import threading
import time

import pyarrow as pa
import pytest
import requests

from ledger.test_ledger_retention import age_records
from shoal_faults.http_proxy import run_proxy
from shoal_faults.writes.faults import copy_ledger
from support.catalog_servers import run_hadoop, run_sqlite
from support.local_nodes import call_api, run_query, submit_query
from support.nodes import TIMEOUT_SECONDS, get_metric, kill_node, wait_until
from support.writable_clusters import WritableCluster

INSERT = "INSERT INTO db.t VALUES (1)"


@pytest.fixture
def cluster(binary_directory, stand_in, tmp_path):
    with (
        run_hadoop(stand_in, tmp_path) as server,
        run_proxy(stand_in.endpoint) as proxy,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        cluster.proxy, cluster.ledger = proxy, tmp_path / "ledger"
        cluster.lake = stand_in.root / server.url.removeprefix("s3://")
        cluster.proxied = {"AWS_ENDPOINT_URL": proxy.url}
        yield cluster


def kill_nodes(cluster):
    while cluster.nodes:
        kill_node(cluster.nodes.pop())


def list_lake(cluster):
    return {it: it.stat().st_mtime_ns for it in cluster.lake.rglob("*") if it.is_file()}


def list_ids(cluster):
    return cluster.load_table("db.t").scan().to_arrow()["id"].to_pylist()


def cancel_query(node, query_id):
    return requests.delete(f"http://{node['http']}/v1/queries/{query_id}").json()


def wait_for_status(node, query_id):
    call_api(node, f"/v1/queries/{query_id}/result")
    return call_api(node, f"/v1/queries/{query_id}").json()


def age_commit(ledger_directory, query_id, seconds):
    (step,) = ledger_directory.rglob(f"{query_id}.step-0")
    started_at = int(re.search(r'"started_at":(\d+)', step.read_text())[1])
    step.write_text(step.read_text().replace(f":{started_at}", f":{started_at - seconds * 10**6}"))


def back_up_running_insert(cluster, is_cancelled, sql=INSERT):
    node = cluster.start_node(environment=cluster.proxied)
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
        query_id = submit_query(node, sql)
        wait_for_upload()
        copy_ledger(cluster.ledger, cluster.directory / "backup")
        if is_cancelled:
            cancel_query(node, query_id)
    assert wait_for_status(node, query_id)["state"] == ["succeeded", "cancelled"][is_cancelled]
    wait_until(lambda: any(cluster.lake.rglob("*.parquet")))
    kill_nodes(cluster)
    return query_id


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_node_on_a_backup_or_a_restore_changes_no_file(cluster, is_cancelled):
    query_id = back_up_running_insert(cluster, is_cancelled)
    files = list_lake(cluster)
    shutil.rmtree(cluster.ledger)
    for name, allows_writes in [("test", False), ("cancel", True), ("ledger", True)]:
        copy_ledger(cluster.directory / "backup", cluster.directory / name)
        cluster.ledger_url = (cluster.directory / name).as_uri()
        node = cluster.start_node(allows_writes=allows_writes)
        if name == "cancel":
            cancel_query(node, query_id)
        status = wait_for_status(node, query_id)
        assert "40003" in str(status["error"]), status
        assert list_lake(cluster) == files
    assert list_ids(cluster) == ([] if is_cancelled else [1])
    # The restored ledger accepts new writes.
    cluster.connect(-1).execute("INSERT INTO db.t VALUES (2)")


def roll_back_ledger(cluster):
    """Restore the backup, but keep the object `cluster`."""
    for path in cluster.ledger.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
    for path in (cluster.directory / "backup").iterdir():
        if path.is_dir():
            shutil.copytree(path, cluster.ledger / path.name)


@pytest.mark.parametrize(
    ("is_cancelled", "sql"),
    [
        (False, INSERT),
        (True, INSERT),
        (True, "CREATE TABLE db.other AS SELECT 1 AS id"),
    ],
)
def test_rollback_that_keeps_the_cluster_record_changes_no_table(cluster, is_cancelled, sql):
    query_id = back_up_running_insert(cluster, is_cancelled, sql)
    roll_back_ledger(cluster)
    assert "40003" in str(wait_for_status(cluster.start_node(), query_id).get("error"))
    assert list_ids(cluster) == ([] if is_cancelled else [1])


@pytest.mark.parametrize(
    "is_exact",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="neither store has a trace of the cancel"
            ),
        ),
    ],
)
def test_write_that_a_read_only_node_cancelled_does_not_commit_after_a_rollback(cluster, is_exact):
    node = cluster.start_node(environment=cluster.proxied)
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
        query_id = submit_query(node, INSERT)
        wait_for_upload()
        copy_ledger(cluster.ledger, cluster.directory / "backup")
        kill_nodes(cluster)
    if is_exact:
        # A rollback of the file system leaves no trace of what ran in between.
        cluster.ledger_url = (cluster.directory / "backup").as_uri()
    cancel_query(cluster.start_node(allows_writes=False), query_id)
    kill_nodes(cluster)
    if is_exact:
        cluster.ledger_url = cluster.ledger.as_uri()
    else:
        roll_back_ledger(cluster)
        generation = "shoal-write-generation"
        shutil.copy2(cluster.directory / "backup" / generation, cluster.ledger / generation)
    wait_for_status(cluster.start_node(), query_id)
    assert list_ids(cluster) == []


def test_failure_after_the_first_step_does_not_commit_after_a_rollback(cluster):
    node = cluster.start_node(environment=cluster.proxied)
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    denial = 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
    cluster.proxy.intercept = lambda it: denial if it.is_upload(".avro") else None
    with cluster.proxy.hold_uploads(".avro") as wait_for_upload:
        query_id = submit_query(node, INSERT)
        wait_for_upload()
        copy_ledger(cluster.ledger, cluster.directory / "backup")
    assert "42501" in str(wait_for_status(node, query_id)["error"])
    kill_nodes(cluster)
    roll_back_ledger(cluster)
    assert "40003" in str(wait_for_status(cluster.start_node(), query_id).get("error"))
    assert list_ids(cluster) == []


def test_keyed_delete_of_no_rows_is_not_repeated_by_a_ledger_that_lacks_its_key(cluster):
    for name, expected in [("ledger", [1]), ("empty", [1, 1])]:
        cluster.ledger_url = (cluster.directory / name).as_uri()
        node = cluster.start_node()
        cluster.connect(-1).execute("CREATE TABLE IF NOT EXISTS db.t (id int)")
        query_id = submit_query(node, "DELETE FROM db.t", idempotency_key="purge")
        assert wait_for_status(node, query_id)["state"] == "succeeded"
        cluster.connect(-1).execute(INSERT)
        assert list_ids(cluster) == expected


def test_keyed_write_is_not_repeated_after_a_rollback(cluster):
    node = cluster.start_node()
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    copy_ledger(cluster.ledger, cluster.directory / "backup")
    wait_for_status(node, submit_query(node, INSERT, idempotency_key="load"))
    kill_nodes(cluster)
    roll_back_ledger(cluster)
    node = cluster.start_node()
    query_id = submit_query(node, INSERT, idempotency_key="load")
    assert wait_for_status(node, query_id)["state"] == "succeeded"
    assert list_ids(cluster) == [1]


def test_cancelled_drop_does_not_apply_after_a_rollback(binary_directory, stand_in, tmp_path):
    is_cut, request_lock = threading.Event(), threading.Lock()

    def forward_unless_committing(request):
        with request_lock:
            is_refused = is_cut.is_set() or b'"Committing"' in request.body
            return (503, {}, b"") if is_refused else request.forward()

    with (
        run_sqlite(stand_in, tmp_path) as server,
        run_proxy(stand_in.endpoint) as proxy,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        server.writer.create_namespace("db")
        server.writer.create_table("db.t", pa.schema({"id": pa.int32()}))
        (stand_in.root / "drop-ledger").mkdir()
        cluster.ledger, cluster.ledger_url = stand_in.root / "drop-ledger", "s3://drop-ledger"
        node = cluster.start_node(environment={"AWS_ENDPOINT_URL": proxy.url})
        proxy.intercept = forward_unless_committing
        query_id = submit_query(node, "DROP TABLE db.t")
        copy_ledger(cluster.ledger, tmp_path / "backup")
        assert cancel_query(node, query_id)["state"] == "cancelled"
        kill_nodes(cluster)
        # A request of the killed node may still be on its way to the ledger.
        with request_lock:
            is_cut.set()
        roll_back_ledger(cluster)
        assert "40003" in str(wait_for_status(cluster.start_node(), query_id).get("error"))
        assert server.writer.table_exists("db.t")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a drop leaves no record of its key")
def test_keyed_drop_is_not_repeated_by_a_ledger_that_lacks_its_key(
    binary_directory, stand_in, tmp_path
):
    with (
        run_sqlite(stand_in, tmp_path) as server,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        server.writer.create_namespace("db")
        for name in ["ledger", "empty"]:
            server.writer.create_table("db.t", pa.schema({"id": pa.int32()}))
            cluster.ledger_url = (tmp_path / name).as_uri()
            node = cluster.start_node()
            wait_for_status(node, submit_query(node, "DROP TABLE db.t", idempotency_key="drop"))
        assert server.writer.table_exists("db.t")


def test_write_whose_accept_record_a_peer_stores_is_no_copy(cluster, stand_in):
    (stand_in.root / "relayed-ledger").mkdir()
    cluster.ledger_url = "s3://relayed-ledger"
    faulty, peer = cluster.start_node(environment=cluster.proxied), cluster.start_node()
    cluster.wait_for_members()
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    outage = 503, {}, b""
    cluster.proxy.intercept = lambda it: (
        outage if it.method == "PUT" and it.path.startswith("/relayed-ledger") else None
    )
    assert wait_for_status(peer, submit_query(faulty, INSERT))["state"] == "succeeded"
    assert list_ids(cluster) == [1]


def test_conflict_check_of_a_replacement_is_a_required_feature(cluster):
    """A node of 1ef05d79 would otherwise finish the commit without that check."""
    node = cluster.start_node()
    cluster.connect().execute("CREATE TABLE db.t AS SELECT 1 AS id")
    for sql, is_required in [(INSERT, False), ("CREATE OR REPLACE TABLE db.t AS TABLE db.t", True)]:
        wait_for_status(node, query_id := submit_query(node, sql))
        (step,) = cluster.ledger.rglob(f"{query_id}.step-0")
        assert (b'"requires":["extended_write_plan"]' in step.read_bytes()) == is_required


def test_keyed_write_is_not_repeated_by_a_ledger_that_lacks_its_key(cluster):
    for name in ["ledger", "empty"]:
        cluster.ledger_url = (cluster.directory / name).as_uri()
        node = cluster.start_node()
        cluster.connect(-1).execute("CREATE TABLE IF NOT EXISTS db.t (id int)")
        query_id = submit_query(node, INSERT, idempotency_key="load")
        assert wait_for_status(node, query_id)["state"] == "succeeded"
        assert list_ids(cluster) == [1]
    wait_for_status(node, submit_query(node, INSERT, idempotency_key="other"))
    assert list_ids(cluster) == [1, 1]


def test_keyed_creation_succeeds_again_on_a_ledger_that_lacks_its_key(cluster):
    sql = "CREATE TABLE db.t AS SELECT 1 AS id"
    for name, key, expected in [
        ("a", "load", "[[1]]"),
        ("b", "load", "[[1]]"),
        ("c", "x", "42P07"),
    ]:
        cluster.ledger_url = (cluster.directory / name).as_uri()
        node = cluster.start_node()
        reply = call_api(node, "/v1/queries", sql=sql, idempotency_key=key)
        if reply.ok:
            reply = call_api(node, f"/v1/queries/{reply.json()['query_id']}/result")
        assert expected in "".join(reply.text.split())
        assert len(cluster.load_table("db.t").snapshots()) == 1


def test_key_of_another_ledger_does_not_discard_other_sql(cluster):
    for value in [1, 2]:
        cluster.ledger_url = (cluster.directory / f"ledger{value}").as_uri()
        node = cluster.start_node()
        cluster.connect(-1).execute("CREATE TABLE IF NOT EXISTS db.t (id int)")
        query_id = submit_query(node, f"INSERT INTO db.t VALUES ({value})", idempotency_key="load")
        assert wait_for_status(node, query_id)["state"] == "succeeded"
    assert sorted(list_ids(cluster)) == [1, 2]


def test_takeover_commits_despite_other_tables_manifests_and_an_expiry(
    binary_directory, stand_in, tmp_path
):
    with (
        run_sqlite(stand_in, tmp_path) as server,
        run_proxy(stand_in.endpoint) as proxy,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        server.writer.create_namespace("db")
        environment = {"AWS_ENDPOINT_URL": proxy.url}
        first, second = (cluster.start_node(environment=environment) for _ in range(2))
        cluster.wait_for_members()
        cluster.connect().execute("CREATE TABLE db.t (id int)")
        with proxy.hold_uploads(".parquet") as wait_for_upload:
            insert_id = submit_query(first, INSERT)
            wait_for_upload()
            table = cluster.load_table("db.t")
            for value in [2, 3]:
                table.append(pa.table({"id": pa.array([value], pa.int32())}))
            table.maintenance.expire_snapshots().by_id(table.snapshots()[-2].snapshot_id).commit()

            hold_upload, creation_paths = proxy.intercept, []

            def record_upload(request):
                if request.is_upload(".parquet") and "/created" in request.path:
                    creation_paths.append(request.path)
                return hold_upload(request)

            proxy.intercept = record_upload
            creation_id = submit_query(first, "CREATE TABLE db.created AS SELECT 1 AS id")
            wait_until(lambda: creation_paths)
            # A catalog may give a new table the location of a dropped one.
            directory = stand_in.root / creation_paths[0].lstrip("/").split("/data/")[0]
            (directory / "metadata").mkdir(parents=True, exist_ok=True)
            (directory / "metadata" / "snap-1-1-dropped.avro").write_bytes(b"")
            os.kill(first["pid"], signal.SIGKILL)
            wait_until(lambda: get_metric(second, "shoal_cluster_members") == 1)
        states = [wait_for_status(second, it)["state"] for it in (insert_id, creation_id)]
        assert (states, sorted(list_ids(cluster))) == (["succeeded"] * 2, [1, 2, 3])


def test_late_deletion_of_the_first_bindings_does_not_repeat_a_keyed_write(cluster):
    node = cluster.start_node()
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    query_id = submit_query(node, INSERT, idempotency_key="load")
    wait_for_status(node, query_id)
    for path in list(cluster.ledger.glob("bindings/*/[01]")):
        path.unlink()
    assert submit_query(node, INSERT, idempotency_key="load") == query_id


def test_commit_ends_within_the_retention_and_keeps_its_key(cluster):
    node = cluster.start_node("--result-retention=1m", environment=cluster.proxied)
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
        query_id = submit_query(node, INSERT, idempotency_key="load")
        wait_for_upload()
        age_records([cluster.ledger / "active" / query_id], 45)
        outage = 503, {}, b""
        cluster.proxy.intercept = lambda it: outage if it.is_upload(".metadata.json") else None
    assert "40003" in str(wait_for_status(node, query_id)["error"])
    assert submit_query(node, INSERT, idempotency_key="load") == query_id
    # A commit of 60 s would have sent a request every 3 s.
    assert len(list(cluster.lake.rglob("snap-*.avro"))) < 10


def test_inherited_commit_ends_before_the_takeover_timeout(cluster):
    node = cluster.start_node(environment=cluster.proxied)
    cluster.connect().execute("CREATE TABLE db.t (id int)")
    cluster.proxy.intercept = lambda it: (503, {}, b"") if it.is_upload(".metadata.json") else None
    with cluster.proxy.hold_uploads(".metadata.json") as wait_for_upload:
        query_id = submit_query(node, INSERT)
        wait_for_upload()
        kill_nodes(cluster)
    age_commit(cluster.ledger, query_id, 53)
    assert "40003" in str(wait_for_status(cluster.start_node(), query_id).get("error"))


def test_drain_waits_for_a_commit(cluster):
    node = cluster.start_node(environment=cluster.proxied)
    peer = cluster.start_node(allows_writes=False)
    cluster.wait_for_members()
    with cluster.proxy.hold_uploads(".avro") as wait_for_upload:
        query_id = submit_query(node, "CREATE TABLE db.t AS SELECT 1 AS id")
        wait_for_upload()
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: any(cluster.ledger.glob(f"progress/{query_id}/*.epoch")))
        time.sleep(4)
        assert os.waitid(os.P_PID, node["pid"], os.WEXITED | os.WNOHANG | os.WNOWAIT) is None
    assert cancel_query(peer, query_id)["state"] == "succeeded"
    assert list_ids(cluster) == [1]


def test_node_with_writes_does_not_start_below_an_empty_mount_point(cluster):
    command = [cluster.program, "node", "--allow-writes", f"--catalog={cluster.directory.as_uri()}"]
    command += [f"--ledger={cluster.ledger_url}/shoal/ledger"]
    command += [f"--{it}-listen=127.0.0.1:0" for it in ("pg", "http", "flight")]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert "the parent directory of --ledger" in process.stderr
    assert list(cluster.ledger.iterdir()) == []


@pytest.mark.parametrize("writer_classes", ["dashboard,analyst", "dashboard"])
def test_read_only_nodes_send_no_write_to_the_lake(cluster, stand_in, writer_classes):
    methods = set()
    with run_proxy(stand_in.endpoint) as reader_proxy:
        reader_proxy.intercept = lambda request: methods.add(request.method)
        switch = "--test-switch=force-join-rewrites"
        arguments = [switch, f"--workload-classes={writer_classes}"]
        writer = cluster.start_node(*arguments, environment=cluster.proxied)
        environment = {"AWS_ENDPOINT_URL": reader_proxy.url}
        readers = [
            cluster.start_node(switch, environment=environment, allows_writes=False)
            for _ in range(2)
        ]
        cluster.wait_for_members()
        connection = cluster.connect()
        connection.execute(
            "CREATE TABLE db.t PARTITIONED BY (id) AS SELECT * FROM generate_series(1, 20) t(id)"
        )
        connection.execute("INSERT INTO db.t SELECT id + 20 FROM db.t")
        with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
            cancelled_id = submit_query(writer, INSERT)
            wait_for_upload()
            assert cancel_query(readers[0], cancelled_id)["state"] == "cancelled"

        # A read-only node takes the write over, and waits for a node that can run its tasks.
        with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
            query_id = submit_query(writer, "INSERT INTO db.t VALUES (41)")
            wait_for_upload()
            os.kill(writer["pid"], signal.SIGKILL)
        wait_until(lambda: any(cluster.ledger.glob(f"progress/{query_id}/*.epoch")))
        cluster.start_node(*arguments)
        assert wait_for_status(readers[1], query_id)["state"] == "succeeded"
        assert run_query(readers[0], "SELECT count(*), sum(id) FROM db.t") == [(41, 861)]
    assert methods <= {"GET", "HEAD"}
