"""Repeated and delayed requests to the lake, and concurrent commits, lose no confirmed write."""

import json
import os
import shutil
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import errors
from pyiceberg.manifest import ManifestEntryStatus

from shoal_faults.http_proxy import repeat_request, run_proxy
from support.catalog_servers import run_hadoop
from support.local_nodes import LocalNodes, call_api, connect_postgres, submit_query
from support.nodes import wait_until
from support.writable_clusters import WritableCluster

METADATA_SUFFIX = ".metadata.json"


@pytest.fixture(scope="module")
def cluster(binary_directory, stand_in, tmp_path_factory):
    """The first node reaches the lake through `cluster.proxy`. The second has its own ledger."""
    directory = tmp_path_factory.mktemp("races")
    with (
        run_hadoop(stand_in, directory) as server,
        run_proxy(stand_in.endpoint) as proxy,
        WritableCluster(binary_directory, directory, server) as cluster,
    ):
        cluster.proxy = proxy
        cluster.lake = stand_in.root / server.url.removeprefix("s3://") / "db"
        cluster.start_node(
            f"--catalog=alias={server.url}", environment={"AWS_ENDPOINT_URL": proxy.url}
        )
        cluster.ledger_url = (directory / "other").as_uri()
        cluster.start_node()
        # In its first 2 s, a node repeats a refused task until it knows that it has no peer.
        time.sleep(2)
        yield cluster


@pytest.fixture
def table(cluster):
    name = f"t{uuid.uuid4().hex}"
    cluster.proxy.intercept = lambda _: None
    cluster.connect().execute(f"CREATE TABLE db.{name} AS SELECT 1 AS id")
    return name


def list_ids(cluster, table):
    return sorted(cluster.load_table(f"db.{table}").scan().to_arrow()["id"].to_pylist())


def intercept_commit(cluster, create_reply):
    return cluster.proxy.intercept_once(lambda it: it.is_upload(METADATA_SUFFIX), create_reply)


def test_repeated_commit_keeps_its_manifests(cluster, connection, table):
    for sql, name, expected in [
        (f"INSERT INTO db.{table} VALUES (2)", table, [1, 2]),
        (f"CREATE TABLE db.{table}_new AS SELECT 3 AS id", f"{table}_new", [3]),
    ]:
        has_arrived = intercept_commit(cluster, repeat_request)
        connection.execute(sql)
        assert has_arrived.is_set() and list_ids(cluster, name) == expected


def test_refusal_of_an_applied_commit_is_a_success(cluster, connection, table):
    denial = 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
    intercept_commit(cluster, lambda it: it.forward() and denial)
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    assert list_ids(cluster, table) == [1, 2]


def test_manifests_of_an_overtaken_commit_are_deleted(cluster, connection, table):
    def commit_first(_):
        cluster.connect(1).execute(f"INSERT INTO db.{table} VALUES (3)")

    intercept_commit(cluster, commit_first)
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    assert list_ids(cluster, table) == [1, 2, 3]
    assert len(list((cluster.lake / table).rglob("snap-*.avro"))) == 3


def test_commit_without_a_reply_is_repeated(cluster, connection, table):
    has_ended, wait_results = threading.Event(), []
    intercept_commit(cluster, lambda _: wait_results.append(has_ended.wait(50)))
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    assert wait_results == []
    has_ended.set()
    assert list_ids(cluster, table) == [1, 2]


@pytest.mark.parametrize("is_recreated", [True, False])
def test_late_commit_to_a_deleted_table_is_revoked(cluster, connection, table, is_recreated):
    create_sql = f"CREATE TABLE db.{table} AS SELECT 7 AS id"

    def replace_table(_):
        shutil.rmtree(cluster.lake / table)
        if is_recreated:
            cluster.connect(1).execute(create_sql)

    intercept_commit(cluster, replace_table)
    with pytest.raises(errors.SerializationFailure):
        connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    if not is_recreated:
        connection.execute(create_sql)
    assert connection.execute(f"TABLE db.{table}").fetchall() == [(7,)]


def test_commit_that_a_rename_overwrites_is_repeated(cluster, connection, table):
    directory = cluster.lake / table / "metadata"
    temporary_path = directory / f"{uuid.uuid4()}{METADATA_SUFFIX}"
    rename = threading.Timer(0.5, temporary_path.replace, [directory / "v2.metadata.json"])

    def start_rename(request):
        """Iceberg's `HadoopTables` has found the next version absent."""
        metadata = json.loads((directory / "v1.metadata.json").read_text())
        temporary_path.write_text(json.dumps(metadata | {"properties": {"writer": "java"}}))
        reply = request.forward()
        rename.start()
        return reply

    intercept_commit(cluster, start_rename)
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    rename.join()
    assert list_ids(cluster, table) == [1, 2]
    assert cluster.load_table(f"db.{table}").properties["writer"] == "java"


def test_stalled_rename_cannot_overwrite_a_confirmed_commit(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        connection = connect_postgres(nodes.start_node("--allow-writes"))
        connection.execute("CREATE TABLE db.t AS SELECT 1 AS id")
        directory = tmp_path / "warehouse/db/t/metadata"
        temporary_path = directory / f"{uuid.uuid4()}{METADATA_SUFFIX}"
        shutil.copy(directory / "v1.metadata.json", temporary_path)
        connection.execute("INSERT INTO db.t VALUES (2)")
        with pytest.raises(FileNotFoundError):
            temporary_path.replace(directory / "v2.metadata.json")
        assert connection.execute("TABLE db.t ORDER BY id").fetchall() == [(1,), (2,)]


def test_stalled_copy_cannot_overwrite_a_confirmed_commit(cluster, connection, table):
    directory = cluster.lake / table / "metadata"
    metadata = json.loads((directory / "v1.metadata.json").read_text())
    content = json.dumps(metadata | {"last-updated-ms": metadata["last-updated-ms"] + 1}).encode()
    (directory / f"{uuid.uuid4()}{METADATA_SUFFIX}").write_bytes(content)
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    connection.execute(f"INSERT INTO db.{table} VALUES (3)")
    (directory / "v2.metadata.json").write_bytes(content)
    assert list_ids(cluster, table) == [1, 2, 3]

    with pytest.raises(errors.DataCorrupted, match=r"overwritten \S+/v2.metadata.json"):
        cluster.connect(1).execute(f"INSERT INTO db.{table} VALUES (4)")
    (marker_path,) = directory.glob("*.aborted")
    marker_path.unlink()
    connection.execute(f"INSERT INTO db.{table} VALUES (5)")
    assert list_ids(cluster, table) == [1, 2, 3, 5]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K1: the marker has expired")
def test_copy_that_stalls_for_an_hour_is_reported(cluster, connection, table):
    directory = cluster.lake / table / "metadata"
    (marker_path := directory / f"{uuid.uuid4()}.2.aborted").touch()
    os.utime(marker_path, (0, 0))
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    shutil.copy(directory / "v4.metadata.json", directory / "v2.metadata.json")
    with pytest.raises(errors.DataCorrupted):
        connection.execute(f"INSERT INTO db.{table} VALUES (3)")


def test_next_write_supersedes_the_versions_of_a_lost_nodes_marker(cluster, connection, table):
    directory = cluster.lake / table / "metadata"
    (directory / f"{uuid.uuid4()}.2.aborted").touch()
    started_at = time.monotonic()
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    # The copy has 5 s to keep its own commit.
    assert time.monotonic() - started_at > 5
    shutil.copy(directory / "v1.metadata.json", directory / "v2.metadata.json")
    assert list_ids(cluster, table) == [1, 2]


@pytest.mark.parametrize("file_count", [1, 100])
def test_failure_does_not_wait_for_the_deletion_of_files(cluster, connection, table, file_count):
    def count_files():
        return len(list((cluster.lake / f"{table}_new").rglob("*.parquet")))

    denial = 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
    cluster.proxy.intercept = lambda it: denial if it.is_upload(".avro") else None
    source = f"SELECT id FROM generate_series(1, {file_count}) AS g(id)"
    with cluster.proxy.hold_requests(lambda it: it.method in ("DELETE", "POST")) as paths:
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(f"CREATE TABLE db.{table}_new PARTITIONED BY (id) AS {source}")
        # A deletion is repeated after 20 s.
        assert count_files() >= file_count and len(paths) <= min(file_count, 16)
    wait_until(lambda: count_files() == 0)


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("db.{0}", [1, 2]),
        ("db.{0} FOR VERSION AS OF 'main'", [1, 2]),
        ("alias.db.{0}", [1, 2]),
        ("db.{0} FOR TIMESTAMP AS OF now()", [1, 2]),
        ("(VALUES (1)) v(id)", [11]),
        ("db.{0} FOR VERSION AS OF {1}", [11]),
    ],
)
def test_replacement_conflicts_if_it_has_read_the_current_rows(
    cluster, connection, table, source, expected
):
    source = source.format(table, cluster.load_table(f"db.{table}").metadata.current_snapshot_id)
    sql = f"CREATE OR REPLACE TABLE db.{table} AS SELECT id + 10 AS id FROM {source}"
    with ThreadPoolExecutor() as executor:
        with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
            replacement = executor.submit(connection.execute, sql)
            wait_for_upload()
            cluster.connect(1).execute(f"INSERT INTO db.{table} VALUES (2)")
        is_conflict = isinstance(replacement.exception(), errors.SerializationFailure)
    assert (is_conflict, list_ids(cluster, table)) == (expected == [1, 2], expected)


def test_repeatable_read_of_another_name_conflicts_with_a_replacement(cluster, connection, table):
    connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE alias.db.{table}")
    cluster.connect(1).execute(f"INSERT INTO db.{table} VALUES (2)")
    with pytest.raises(errors.SerializationFailure):
        connection.execute(f"CREATE OR REPLACE TABLE db.{table} AS TABLE alias.db.{table}")


@pytest.mark.parametrize("source", ["SELECT 1 AS id", "SELECT 1 AS id WHERE false"])
def test_keyed_write_of_no_rows_conflicts_with_no_row_change(cluster, connection, table, source):
    table, other = f"{table}_new", cluster.nodes[1]
    connection.execute(f"CREATE TABLE db.{table} AS {source}")
    sql = f"""MERGE INTO db.{table} t USING (VALUES (1)) s(id) ON t.id = s.id
        WHEN MATCHED THEN UPDATE SET id = 2 WHEN NOT MATCHED THEN INSERT VALUES (2)"""
    with (
        ThreadPoolExecutor() as executor,
        cluster.proxy.hold_uploads(".parquet") as wait_for_upload,
    ):
        merge = executor.submit(connection.execute, sql)
        wait_for_upload()
        query_id = submit_query(
            other, f"DELETE FROM db.{table} WHERE id = 7", idempotency_key=table
        )
        assert call_api(other, f"/v1/queries/{query_id}/result").json()["rows"] == [[0]]
    assert (merge.result().rowcount, list_ids(cluster, table)) == (1, [2])


def test_table_is_replaced_from_an_old_copy_with_its_uuid(cluster, connection, table):
    shutil.copytree(cluster.lake / table, cluster.lake / f"{table}_copy")
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    connection.execute(f"CREATE OR REPLACE TABLE db.{table} AS TABLE db.{table}_copy")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute(f"CREATE OR REPLACE TABLE db.{table} AS TABLE db.{table}_copy; COMMIT")
    assert list_ids(cluster, table) == [1]


def test_truncate_lists_the_files_that_it_removes(cluster, connection, table):
    connection.execute(f"INSERT INTO db.{table} VALUES (2), (3)")
    paths = {it.file.file_path for it in cluster.load_table(f"db.{table}").scan().plan_files()}
    connection.execute(f"TRUNCATE db.{table}")

    loaded = cluster.load_table(f"db.{table}")
    snapshot = loaded.current_snapshot()
    manifests = snapshot.manifests(loaded.io)
    entries = [entry for it in manifests for entry in it.fetch_manifest_entry(loaded.io, False)]
    assert {it.data_file.file_path for it in entries} == paths
    assert loaded.inspect.entries().num_rows == 2
    assert sorted((it.status, it.snapshot_id, it.sequence_number) for it in entries) == [
        (ManifestEntryStatus.DELETED, snapshot.snapshot_id, number) for number in (1, 2)
    ]
    assert (snapshot.summary["deleted-data-files"], snapshot.summary["deleted-records"]) == (
        "2",
        "3",
    )
    assert connection.execute(f"TABLE db.{table}").fetchall() == []
    connection.execute(f"INSERT INTO db.{table} VALUES (4)")
    assert list_ids(cluster, table) == [4]


@pytest.mark.parametrize("pattern", ["snap-*.avro", "*-m0.avro"])
@pytest.mark.parametrize("damage_file", [Path.unlink, lambda path: path.write_bytes(b"damaged")])
@pytest.mark.parametrize(
    ("sql", "expected"),
    [("TRUNCATE {}", []), ("CREATE OR REPLACE TABLE {} AS SELECT 2 AS id", [2])],
)
def test_table_with_an_unreadable_manifest_is_replaced(
    cluster, connection, table, pattern, damage_file, sql, expected
):
    (path,) = (cluster.lake / table).rglob(pattern)
    damage_file(path)
    connection.execute(sql.format(f"db.{table}"))
    assert list_ids(cluster, table) == expected


def test_lake_without_conditional_writes_is_refused(cluster, stand_in, table):
    def remove_condition(request):
        del request.headers["If-None-Match"]

    with run_proxy(stand_in.endpoint) as proxy:
        proxy.intercept = remove_condition
        cluster.ledger_url = (cluster.directory / "third").as_uri()
        node = cluster.start_node(environment={"AWS_ENDPOINT_URL": proxy.url})
        query_id = submit_query(node, f"INSERT INTO db.{table} VALUES (2)")
        assert "If-None-Match" in call_api(node, f"/v1/queries/{query_id}/result").text
    assert list_ids(cluster, table) == [1]


def edit_metadata(cluster, table, edit):
    """Commit the result of `edit` as another engine does."""
    directory = cluster.lake / table / "metadata"
    version = len(list(directory.glob(f"v*{METADATA_SUFFIX}")))
    metadata = json.loads((directory / f"v{version}{METADATA_SUFFIX}").read_text())
    edit(metadata)
    (directory / f"v{version + 1}{METADATA_SUFFIX}").write_text(json.dumps(metadata))
    (directory / "version-hint.text").write_text(str(version + 1))


def test_table_that_another_catalog_publishes_is_not_written(cluster, connection, table):
    owner_directory = cluster.lake.parent / "owner" / table / "metadata"
    owner_directory.mkdir(parents=True)
    (owner_directory / f"00001-{uuid.uuid4()}{METADATA_SUFFIX}").write_text("{}")
    location = f"{cluster.server.url}/owner/{table}"
    edit_metadata(cluster, table, lambda it: it.update(location=location))
    with pytest.raises(errors.FeatureNotSupported, match="belongs to another catalog"):
        connection.execute(f"INSERT INTO db.{table} VALUES (2)")


def test_merge_into_an_empty_table_conflicts_with_an_expired_commit(cluster, connection, table):
    def compact_and_expire(metadata):
        metadata["snapshots"][0]["summary"]["operation"] = "replace"

    table = f"{table}_empty"
    connection.execute(f"CREATE TABLE db.{table} (id int)")
    sql = f"""MERGE INTO db.{table} t USING (VALUES (1)) s(id) ON t.id = s.id
        WHEN NOT MATCHED THEN INSERT VALUES (s.id)"""
    with ThreadPoolExecutor() as executor:
        with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
            merge = executor.submit(connection.execute, sql)
            wait_for_upload()
            cluster.connect(1).execute(f"INSERT INTO db.{table} VALUES (1)")
            edit_metadata(cluster, table, compact_and_expire)
        assert isinstance(merge.exception(), errors.SerializationFailure)


def test_commit_survives_the_expiry_of_its_parent(cluster, connection, table):
    (list_path,) = (cluster.lake / table).rglob("snap-*.avro")

    def commit_and_expire(_):
        cluster.connect(1).execute(f"INSERT INTO db.{table} VALUES (3)")
        edit_metadata(cluster, table, lambda it: it["snapshots"].pop(0))
        list_path.unlink()

    cluster.proxy.intercept_once(lambda it: it.is_upload(".avro"), commit_and_expire)
    connection.execute(f"INSERT INTO db.{table} VALUES (2)")
    assert list_ids(cluster, table) == [1, 2, 3]
