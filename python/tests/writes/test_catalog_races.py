"""Repeated requests to a REST catalog and to Glue, and names that change during a request."""

import json
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace

import pyarrow as pa
import pytest
from psycopg import errors
from pyiceberg.schema import Schema

from shoal_faults.http_proxy import repeat_request, run_proxy
from shoal_faults.writes.catalogs import GLUE_CONFLICT, forward_to_glue
from support.catalog_servers import run_glue, run_vending_rest
from support.local_nodes import call_api, submit_query
from support.nodes import wait_until
from support.writable_clusters import WritableCluster, run_writable_cluster
from support.writable_rest_catalog import WritableRestServer
from writes.test_ledger_copies import age_commit, kill_nodes, wait_for_status


@pytest.fixture(scope="module")
def cluster(binary_directory, minio, tmp_path_factory):
    directory = tmp_path_factory.mktemp("rest-races")
    with (
        run_vending_rest(minio, directory, WritableRestServer) as server,
        run_proxy(server.url.removesuffix("/api")) as proxy,
        WritableCluster(
            binary_directory, directory, replace(server, url=f"{proxy.url}/api")
        ) as cluster,
    ):
        server.writer.create_namespace("db")
        cluster.proxy, cluster.writer = proxy, server.writer
        cluster.start_node()
        yield cluster


def create_table(cluster, value):
    name, rows = f"db.t{uuid.uuid4().hex}", pa.table({"id": [value]})
    cluster.writer.create_table(name, rows.schema).append(rows)
    return name


def list_ids(cluster, name):
    return sorted(cluster.writer.load_table(name).scan().to_arrow()["id"].to_pylist())


def is_change(request):
    return request.method in ("POST", "DELETE") and "/tables/" in request.path


def list_names(cluster):
    return {".".join(it) for it in cluster.writer.list_tables("db")}


@pytest.mark.parametrize("status", [409, 403, 499])
def test_applied_commit_survives_an_error_reply(cluster, connection, status):
    name = create_table(cluster, 1)
    cluster.proxy.intercept_once(is_change, lambda it: it.forward() and (status, {}, b"{}"))
    connection.execute(f"INSERT INTO {name} VALUES (2)")
    assert list_ids(cluster, name) == [1, 2]


def test_reply_without_metadata_confirms_no_commit(cluster, connection):
    name = create_table(cluster, 1)
    cluster.proxy.intercept_once(is_change, lambda _: (200, {}, b"maintenance"))
    connection.execute(f"INSERT INTO {name} VALUES (2)")
    assert list_ids(cluster, name) == [1, 2]


def test_commit_is_repeated_after_a_400_for_its_sequence_number(cluster, connection):
    name = create_table(cluster, 1)

    def commit_first(_):
        cluster.writer.load_table(name).append(pa.table({"id": [3]}))
        return 400, {}, b"{}"

    cluster.proxy.intercept_once(is_change, commit_first)
    connection.execute(f"INSERT INTO {name} VALUES (2)")
    assert list_ids(cluster, name) == [1, 2, 3]


def test_repeated_commit_is_found_after_a_rename(cluster, connection):
    name = create_table(cluster, 1)

    def repeat_after_rename(request):
        request.forward()
        cluster.writer.rename_table(name, f"{name}_new")
        return request.forward()

    cluster.proxy.intercept_once(is_change, repeat_after_rename)
    connection.execute(f"INSERT INTO {name} VALUES (2)")
    assert list_ids(cluster, f"{name}_new") == [1, 2]


def test_repeated_commit_to_a_dropped_table_has_an_unknown_outcome(cluster, connection):
    name = create_table(cluster, 1)

    def repeat_after_drop(request):
        request.forward()
        cluster.writer.drop_table(name)
        return request.forward()

    cluster.proxy.intercept_once(is_change, repeat_after_drop)
    with pytest.raises(errors.StatementCompletionUnknown, match="was dropped"):
        connection.execute(f"INSERT INTO {name} VALUES (2)")


@pytest.fixture
def contended_name(cluster):
    """A name that another writer takes just before Shoal's commit, beside an unavailable table."""
    name, unavailable_name = f"db.t{uuid.uuid4().hex}", f"db.t{uuid.uuid4().hex}"
    schema = pa.schema([("id", pa.int32())])
    metadata = json.loads(
        cluster.writer.create_table(unavailable_name, schema).metadata.model_dump_json()
    )
    staged = json.dumps({"metadata": metadata | {"table-uuid": str(uuid.uuid4())}}).encode()

    def intercept(request):
        if request.method == "POST" and request.path.endswith("/tables"):
            return 200, {}, staged
        if is_change(request):
            cluster.writer.create_table(name, schema)
            return 409, {}, b"{}"
        return (503, {}, b"{}") if unavailable_name.removeprefix("db.") in request.path else None

    cluster.proxy.intercept = intercept
    yield name
    cluster.proxy.intercept = lambda _: None


def test_losing_creation_with_if_not_exists_needs_no_other_table(connection, contended_name):
    connection.execute(f"CREATE TABLE IF NOT EXISTS {contended_name} (id int)")
    assert connection.execute(f"TABLE {contended_name}").fetchall() == []


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the unavailable table may be the created one, renamed",
)
def test_losing_creation_needs_no_other_table(cluster, contended_name):
    node = cluster.nodes[0]
    query_id = submit_query(node, f"CREATE TABLE {contended_name} (id int)")
    time.sleep(3)
    assert "42P07" in call_api(node, f"/v1/queries/{query_id}").text


def test_losing_creation_with_the_nodes_own_credentials_needs_no_other_table(
    binary_directory, minio, tmp_path, cluster, contended_name
):
    server = replace(cluster.server, environment=minio.get_environment())
    with (
        WritableCluster(binary_directory, tmp_path, server) as other,
        pytest.raises(errors.DuplicateTable),
    ):
        other.start_node()
        other.connect().execute(f"CREATE TABLE {contended_name} (id int)")


def test_repeated_creation_reports_its_rows_after_a_rename(binary_directory, stand_in, tmp_path):
    def intercept(request):
        if request.headers["X-Amz-Target"].endswith(".CreateTable"):
            request.forward()
            server.writer.rename_table("db.t", "db.renamed")
            server.writer.create_table("db.t", pa.schema({"id": pa.int32()}))

    with (
        run_glue(stand_in, tmp_path) as server,
        run_proxy(server.environment["AWS_ENDPOINT_URL_GLUE"]) as proxy,
    ):
        proxy.intercept, server.environment["AWS_ENDPOINT_URL_GLUE"] = intercept, proxy.url
        with run_writable_cluster(binary_directory, tmp_path, server) as cluster:
            sql = "CREATE TABLE IF NOT EXISTS db.t AS VALUES (1), (2)"
            assert cluster.connect().execute(sql).rowcount == 2


def test_files_of_a_creation_stay_if_its_table_is_not_found(binary_directory, stand_in, tmp_path):
    """The repeated request is refused, and by then another catalog has the table."""

    def intercept(request):
        if request.headers["X-Amz-Target"].endswith(".CreateTable"):
            request.forward()
            moved_tables.append(server.writer.load_table("db.t"))
            server.writer.drop_table("db.t")
            server.writer.create_table("db.t", pa.schema({"id": pa.int32()}))

    with (
        run_glue(stand_in, tmp_path) as server,
        run_proxy(server.environment["AWS_ENDPOINT_URL_GLUE"]) as proxy,
    ):
        moved_tables = []
        proxy.intercept, server.environment["AWS_ENDPOINT_URL_GLUE"] = intercept, proxy.url
        with (
            run_writable_cluster(binary_directory, tmp_path, server) as cluster,
            pytest.raises(errors.DuplicateTable),
        ):
            cluster.connect().execute("CREATE TABLE db.t AS SELECT 1 AS id")
        assert moved_tables[0].scan().to_arrow()["id"].to_pylist() == [1]


def test_view_with_unchanged_columns_names_its_schema(cluster, connection):
    """Java's server refuses the schema ID -1 if `add-schema` has added none."""
    name, bodies = f"db.v{uuid.uuid4().hex}", []
    cluster.proxy.intercept = lambda it: bodies.append(it.body)
    connection.execute(f"CREATE VIEW {name} AS SELECT 1 AS a")
    connection.execute(f"CREATE OR REPLACE VIEW {name} AS SELECT 2 AS a")
    assert not any(b'"schema-id":-1' in it for it in bodies)
    assert connection.execute(f"TABLE {name}").fetchall() == [(2,)]
    connection.execute(f"DROP VIEW {name}")


def create_refusal(message):
    error = {"message": message, "type": "BadRequestException", "code": 400}
    return 400, {}, json.dumps({"error": error}).encode()


@pytest.mark.parametrize("is_repeated", [False, True])
def test_table_is_created_in_a_catalog_without_staging(cluster, connection, is_repeated):
    def intercept(request):
        if request.method != "POST" or not request.path.endswith("/tables"):
            return None
        body = json.loads(request.body)
        if body.get("stage-create"):
            return create_refusal("stage-create is not supported")
        schema = Schema.model_validate(body["schema"])
        cluster.writer.create_table(f"db.{body['name']}", schema, properties=body["properties"])
        return 409 if is_repeated else 200, {}, b"{}"

    name, cluster.proxy.intercept = f"db.t{uuid.uuid4().hex}", intercept
    with pytest.raises(errors.InvalidParameterValue, match="stage-create"):
        connection.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")
    connection.execute(f"CREATE TABLE {name} (id int)")
    connection.execute(f"INSERT INTO {name} VALUES (1)")
    assert list_ids(cluster, name) == [1]


@pytest.mark.parametrize("message", ["only a drop with purge is supported", "the table is in use"])
def test_drop_purges_only_if_the_catalog_requires_it(cluster, connection, message):
    def intercept(request):
        is_refused = request.method == "DELETE" and "purgeRequested=true" not in request.path
        return create_refusal(message) if is_refused else None

    name, cluster.proxy.intercept = create_table(cluster, 1), intercept
    with nullcontext() if "purge" in message else pytest.raises(errors.InvalidParameterValue):
        connection.execute(f"DROP TABLE {name}")
    assert (name in list_names(cluster)) == ("purge" not in message)


def test_repeated_rename_and_drop_succeed(cluster, connection):
    names, name = list_names(cluster), create_table(cluster, 1)
    cluster.proxy.intercept = lambda it: repeat_request(it) if is_change(it) else None
    connection.execute(f"ALTER TABLE {name} RENAME TO {name}_new")
    assert list_names(cluster) == names | {f"{name}_new"}
    connection.execute(f"DROP TABLE {name}_new")
    assert list_names(cluster) == names


def test_replacement_with_a_new_spec_asserts_the_last_partition_id(cluster, connection):
    name = create_table(cluster, 1)

    def add_and_remove_field(_):
        cluster.writer.load_table(name).update_spec().add_identity("id").commit()
        cluster.writer.load_table(name).update_spec().remove_field("id").commit()

    cluster.proxy.intercept_once(is_change, add_and_remove_field)
    with pytest.raises(errors.SerializationFailure):
        connection.execute(f"CREATE OR REPLACE TABLE {name} PARTITIONED BY (a) AS SELECT 1 AS a")


def swap_tables(cluster, name, next_name):
    cluster.writer.rename_table(name, f"{name}_old")
    cluster.writer.rename_table(next_name, name)


def test_drop_spares_a_table_that_takes_the_name(cluster, connection):
    name, next_name = create_table(cluster, 1), create_table(cluster, 2)
    cluster.proxy.intercept_once(is_change, lambda _: swap_tables(cluster, name, next_name))
    with pytest.raises(errors.SerializationFailure):
        connection.execute(f"DROP TABLE {name}")
    assert (list_ids(cluster, f"{name}_old"), list_ids(cluster, name)) == ([1], [2])


@pytest.mark.parametrize("status", [None, 404])
def test_drop_in_a_transaction_spares_a_commit_during_its_own(cluster, connection, status):
    """With the status 404, the catalog has no renames."""
    name = create_table(cluster, 1)

    def commit_first(_):
        cluster.writer.load_table(name).append(pa.table({"id": [2]}))
        return status and (status, {}, b"{}")

    cluster.proxy.intercept_once(is_change, commit_first)
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        connection.execute(f"DROP TABLE {name}")
    assert list_ids(cluster, name) == [1, 2]


def test_refused_drop_leaves_the_table_under_its_name(cluster, connection):
    name = create_table(cluster, 1)
    cluster.proxy.intercept = lambda it: (403, {}, b"{}") if it.method == "DELETE" else None
    with pytest.raises(errors.InsufficientPrivilege):
        connection.execute(f"DROP TABLE {name}")
    assert list_ids(cluster, name) == [1]


@pytest.mark.parametrize(
    ("status", "delay_seconds", "sqlstate"),
    [(409, 0, "40001"), (500, 0, "58030"), (503, 5, "58030")],
)
def test_drop_that_keeps_failing_leaves_the_table_under_its_name(
    binary_directory, tmp_path, cluster, status, delay_seconds, sqlstate
):
    def fail_deletion(request):
        if request.method != "DELETE":
            return None
        time.sleep(delay_seconds)
        return status, {}, b"{}"

    name = create_table(cluster, 1)
    cluster.proxy.intercept = fail_deletion
    with WritableCluster(binary_directory, tmp_path, cluster.server) as other:
        with cluster.proxy.hold_requests(lambda it: it.method == "DELETE") as paths:
            query_id = submit_query(other.start_node(), f"DROP TABLE {name}")
            wait_until(lambda: paths)
            kill_nodes(other)
        # A slow request must begin before the deadline.
        age_commit(tmp_path / "ledger", query_id, 53 - 2 * delay_seconds)
        error = wait_for_status(other.start_node(), query_id)["error"]
    assert (error["code"], list_ids(cluster, name)) == (sqlstate, [1])


@pytest.mark.parametrize("status", [409, 500])
@pytest.mark.parametrize("method", ["POST", "DELETE"])
def test_drop_survives_an_error_reply_to_an_applied_request(cluster, connection, method, status):
    names, name = list_names(cluster), create_table(cluster, 1)
    cluster.proxy.intercept_once(
        lambda it: it.method == method, lambda it: it.forward() and (status, {}, b"{}")
    )
    connection.execute(f"DROP TABLE {name}")
    assert list_names(cluster) == names


def drop_without_renames(cluster, connection, name, run_other_writer):
    def intercept(request):
        if request.method == "DELETE":
            run_other_writer()
        return (404, {}, b"{}") if request.path.endswith("/rename") else None

    cluster.proxy.intercept = intercept
    with pytest.raises(errors.StatementCompletionUnknown, match="another object took the name"):
        connection.execute(f"DROP TABLE {name}")


def test_drop_without_renames_reports_a_swap(cluster, connection):
    name, next_name = create_table(cluster, 1), create_table(cluster, 2)
    drop_without_renames(cluster, connection, name, lambda: swap_tables(cluster, name, next_name))


@pytest.mark.parametrize(
    "is_looked_up",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="K2: the catalog and the lake look as after a drop of the other table",
            ),
        ),
    ],
)
def test_drop_without_renames_reports_a_renamed_table(cluster, connection, is_looked_up):
    name, next_name = create_table(cluster, 1), create_table(cluster, 2)
    lock, lookups = threading.Lock(), []

    def intercept(request):
        if request.path.endswith("/rename"):
            return 404, {}, b"{}"
        with lock:
            if request.method != "DELETE":
                lookups.append(request)
                return request.forward()
            cluster.writer.drop_table(name)
            cluster.writer.rename_table(next_name, name)
            if not is_looked_up:
                return request.forward()
            lookups.clear()
        wait_until(lambda: len(lookups) > 4)
        return None

    cluster.proxy.intercept = intercept
    with pytest.raises(errors.StatementCompletionUnknown, match=next_name.removeprefix("db.")):
        connection.execute(f"DROP TABLE {name}")


@pytest.mark.parametrize("suffix", ["", f"-{uuid.UUID(int=1).hex}"])
def test_glue_drop_reports_a_table_that_is_created_before_its_request(
    binary_directory, stand_in, tmp_path, suffix
):
    lock, schema, tables = threading.Lock(), pa.schema({"id": pa.int32()}), []

    def create_next_table(directory_name):
        location = f"{cluster.warehouse_url}/db.db/{directory_name}"
        tables.append(server.writer.create_table("db.t", schema, location))

    def intercept(request):
        """No lookup sees the table that the first drop hits. The second drop precedes its table."""
        with lock:
            is_drop = request.headers["X-Amz-Target"].endswith(".DeleteTable")
            if is_drop and not tables:
                server.writer.drop_table("db.t")
                create_next_table(f"t{suffix}")
                return request.forward()
            reply = request.forward()
            if is_drop:
                create_next_table("t")
            return reply

    with (
        run_glue(stand_in, tmp_path) as server,
        run_proxy(server.environment["AWS_ENDPOINT_URL_GLUE"]) as proxy,
    ):
        proxy.intercept, server.environment["AWS_ENDPOINT_URL_GLUE"] = intercept, proxy.url
        with run_writable_cluster(binary_directory, tmp_path, server) as cluster:
            connection = cluster.connect()
            connection.execute("CREATE TABLE db.t (id int)")
            with pytest.raises(errors.StatementCompletionUnknown) as error:
                connection.execute("DROP TABLE db.t")
            assert tables[0].metadata_location in str(error.value)

            server.writer.register_table("db.t", tables[0].metadata_location)
            connection.execute("DROP TABLE db.t")
            assert server.writer.load_table("db.t").metadata_location == tables[1].metadata_location


def test_rename_reports_a_table_that_takes_the_name(cluster, connection):
    name, next_name = create_table(cluster, 1), create_table(cluster, 2)
    cluster.proxy.intercept_once(is_change, lambda _: swap_tables(cluster, name, next_name))
    with pytest.raises(errors.StatementCompletionUnknown, match="another object took the name"):
        connection.execute(f"ALTER TABLE {name} RENAME TO {name}_new")


def test_glue_commits_are_conditional(binary_directory, stand_in, tmp_path):
    """moto ignores `VersionId`, so a proxy enforces it. The proxy also repeats each update."""
    lock, conflicts = threading.Lock(), []

    def update_table(request):
        reply = forward_to_glue(server.writer.glue, request)
        if reply[2] == GLUE_CONFLICT:
            conflicts.append(request)
        return reply

    def intercept(request):
        with lock:
            if request.headers["X-Amz-Target"].endswith(".UpdateTable"):
                update_table(request)
                return update_table(request)
            return request.forward()

    with (
        run_glue(stand_in, tmp_path) as server,
        run_proxy(server.environment["AWS_ENDPOINT_URL_GLUE"]) as proxy,
    ):
        proxy.intercept, server.environment["AWS_ENDPOINT_URL_GLUE"] = intercept, proxy.url
        with (
            run_writable_cluster(binary_directory, tmp_path, server) as cluster,
            ThreadPoolExecutor(4) as executor,
        ):
            cluster.connect().execute("CREATE TABLE db.t (id int)")
            statements = [f"INSERT INTO db.t VALUES ({it})" for it in range(8)]
            list(executor.map(lambda it: cluster.connect().execute(it), statements))
            ids = cluster.load_table("db.t").scan().to_arrow()["id"].to_pylist()
    assert sorted(ids) == list(range(8)) and len(conflicts) >= 8


@pytest.mark.xfail(strict=True, raises=errors.SerializationFailure, reason="it looks like a swap")
def test_repeatable_read_accepts_a_table_that_was_recreated_earlier(cluster, connection):
    first, second = create_table(cluster, 1), create_table(cluster, 1)
    connection.execute(f"TABLE {second}")
    cluster.server.writer.drop_table(second)
    cluster.server.writer.create_table(second, pa.schema([("id", pa.int32())]))
    with cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute(f"TABLE {first}")
        connection.execute(f"INSERT INTO {first} VALUES (2)")
        assert reader.execute(f"TABLE {second}").fetchall() == []
