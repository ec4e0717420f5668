"""The files and metadata that a write leaves are valid for other engines."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg import errors
from pyiceberg.table.update import RemovePartitionSpecsUpdate
from pyiceberg_core.manifest import read_manifest_entries

from shoal_faults.http_proxy import run_proxy
from support.catalog_servers import run_glue, run_hadoop, run_sqlite
from support.writable_clusters import WritableCluster, run_writable_cluster

CLEANUP_PROPERTIES = {
    "write.metadata.delete-after-commit.enabled": "true",
    "write.metadata.previous-versions-max": "2",
}


@contextmanager
def run_proxied_cluster(run_catalog, binary_directory, store, directory):
    with (
        run_catalog(store, directory) as server,
        run_proxy(store.endpoint) as proxy,
        WritableCluster(binary_directory, directory, server) as cluster,
    ):
        server.writer.create_namespace("db")
        cluster.proxy = proxy
        cluster.find_path = lambda url: store.root / url.removeprefix("s3://")
        cluster.start_node(environment={"AWS_ENDPOINT_URL": proxy.url})
        yield cluster


@pytest.fixture(scope="module")
def cluster(binary_directory, stand_in, tmp_path_factory):
    directory = tmp_path_factory.mktemp("sqlite")
    with run_proxied_cluster(run_sqlite, binary_directory, stand_in, directory) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hadoop_cluster(binary_directory, stand_in, tmp_path_factory):
    directory = tmp_path_factory.mktemp("hadoop")
    with run_proxied_cluster(run_hadoop, binary_directory, stand_in, directory) as cluster:
        yield cluster


@pytest.fixture
def name():
    return f"db.t{uuid.uuid4().hex}"


def list_ids(cluster, name):
    """Return the IDs on which Shoal and PyIceberg agree."""
    with cluster.connect() as connection:
        ids = [it for (it,) in connection.execute(f"SELECT id FROM {name} ORDER BY id")]
    assert sorted(cluster.load_table(name).scan().to_arrow()["id"].to_pylist()) == ids
    return ids


def test_partition_values_have_the_names_of_their_fields(cluster, connection, name):
    connection.execute(
        f"CREATE TABLE {name} PARTITIONED BY (region, truncate(id, 10)) "
        "AS SELECT 12 AS id, 'eu' AS region"
    )
    table = cluster.load_table(name)
    (manifest,) = table.current_snapshot().manifests(table.io)
    content = cluster.find_path(manifest.manifest_path).read_bytes()
    (entry,) = read_manifest_entries(content).entries()
    assert [it and it.value() for it in entry.data_file.partition] == ["eu", 10]


def test_partition_names_that_avro_forbids_are_escaped(cluster, connection, name):
    columns = '"1st", "a-b", "a_x2Db_", "région"'
    connection.execute(
        f"CREATE TABLE {name} (id, {columns}) PARTITIONED BY ({columns}) "
        "AS VALUES (1, 1, 2, 3, 4), (2, 1, 2, 3, 4)"
    )
    connection.execute(f'DELETE FROM {name} WHERE id = 1 AND "région" = 4')
    assert list_ids(cluster, name) == [2]


@pytest.mark.parametrize(
    ("column", "value", "codec", "is_dropped"),
    [
        ("region", pa.scalar("eu"), "zstd", False),
        ("région", pa.scalar("eu"), "gzip", False),
        ("region", pa.scalar("eu"), "gzip", True),
        ("digest", pa.scalar(b"0123456789abcdef", pa.binary(16)), "gzip", False),
        ("rate", pa.scalar(Decimal("-1.25"), pa.decimal128(9, 2)), "gzip", False),
    ],
)
def test_other_engines_manifests_are_extended(
    cluster, connection, name, column, value, codec, is_dropped
):
    rows = pa.table({"id": [1, 2, 3], column: pa.repeat(value, 3)})
    properties = {"write.avro.compression-codec": codec}
    table = cluster.server.writer.create_table(name, rows.schema, properties=properties)
    table.update_spec().add_identity(column).commit()
    table.append(rows)
    if is_dropped:
        table.update_spec().remove_field(column).commit()
        table.update_schema().delete_column(column).commit()
    connection.execute(f"UPDATE {name} SET id = 11 WHERE id = 1")
    connection.execute(f"DELETE FROM {name} WHERE id = 2")
    connection.execute(f"INSERT INTO {name} (id) VALUES (7)")
    assert connection.execute(f"SELECT id FROM {name} ORDER BY 1").fetchall() == [(3,), (7,), (11,)]
    assert is_dropped or list_ids(cluster, name) == [3, 7, 11]


def test_replacements_leave_specs_that_bind_to_the_current_schema(cluster, connection, name):
    replacements = [
        ("PARTITIONED BY (shipper, month(day))", "7 AS shipper, DATE '2026-01-01' AS day"),
        ("PARTITIONED BY (shipper)", "7::bigint AS shipper, 1 AS day, 1 AS day_month"),
        ("PARTITIONED BY (shipper)", "'abcde' AS shipper, 1 AS day"),
        ("", "1 AS day"),
        ("", "7 AS shipper, 1 AS day"),
    ]
    snapshot_ids = []
    for index, (partitioning, columns) in enumerate(replacements):
        connection.execute(
            f"CREATE OR REPLACE TABLE {name} {partitioning} AS SELECT {index} AS id, {columns}"
        )
        table = cluster.load_table(name)
        snapshot_ids.append(table.current_snapshot().snapshot_id)
        column_ids = {it.name: it.field_id for it in table.schema().fields}
        # Iceberg's Java library checks this when it parses the metadata.
        for field in [field for spec in table.specs().values() for field in spec.fields]:
            assert column_ids.get(field.name, field.source_id) == field.source_id
        assert "shipper" not in columns or column_ids["shipper"] == 2
        assert connection.execute(f"SELECT id FROM {name}").fetchall() == [(index,)]
    for index, value in [(0, "7"), (1, "7"), (2, "'abcde'")]:
        version = f"{name} FOR VERSION AS OF {snapshot_ids[index]}"
        rows = connection.execute(f"SELECT id FROM {version} WHERE shipper = {value}").fetchall()
        assert rows == [(index,)]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the history keeps a spec whose source column is gone",
)
def test_replacement_leaves_no_spec_without_its_source(cluster, connection, name):
    connection.execute(f"CREATE TABLE {name} PARTITIONED BY (a) AS SELECT 1 AS a")
    connection.execute(f"CREATE OR REPLACE TABLE {name} AS SELECT 1 AS b")
    table = cluster.load_table(name)
    source_ids = {field.source_id for spec in table.specs().values() for field in spec.fields}
    assert source_ids <= set(table.schema().field_ids)


@pytest.mark.parametrize("is_removed", [False, True])
def test_insert_commits_only_a_spec_that_the_table_has(cluster, connection, name, is_removed):
    connection.execute(f"CREATE TABLE {name} (id bigint, region text) PARTITIONED BY (region)")
    with ThreadPoolExecutor() as pool:
        with cluster.proxy.hold_uploads(".parquet") as wait_for_upload:
            insert = pool.submit(connection.execute, f"INSERT INTO {name} VALUES (1, 'eu')")
            wait_for_upload()
            table = cluster.load_table(name)
            table.update_spec().remove_field("region").commit()
            if is_removed:
                removal = RemovePartitionSpecsUpdate(spec_ids=[0])
                cluster.server.writer.commit_table(table, (), (removal,))
        assert isinstance(insert.exception(), errors.SerializationFailure) == is_removed
    assert list_ids(cluster, name) == ([] if is_removed else [1])


@pytest.mark.parametrize("is_enabled", [False, True])
def test_old_metadata_files_are_deleted_on_request(cluster, connection, name, is_enabled):
    properties = CLEANUP_PROPERTIES | {
        "write.metadata.delete-after-commit.enabled": str(is_enabled)
    }
    cluster.server.writer.create_table(name, pa.schema({"id": pa.int64()}), properties=properties)
    for value in range(6):
        connection.execute(f"INSERT INTO {name} VALUES ({value})")
    table = cluster.load_table(name)
    paths = set(cluster.find_path(table.location()).glob("metadata/*.metadata.json"))
    urls = [table.metadata_location, *(it.metadata_file for it in table.metadata.metadata_log)]
    assert paths >= {cluster.find_path(it) for it in urls}
    assert len(paths) == (3 if is_enabled else 7)


def test_old_metadata_is_deleted_if_a_commit_overtakes_the_cleanup(cluster, connection, name):
    properties = CLEANUP_PROPERTIES | {"write.metadata.previous-versions-max": "1"}
    schema = pa.schema({"id": pa.int64()})
    table = cluster.server.writer.create_table(name, schema, properties=properties)
    connection.execute(f"INSERT INTO {name} VALUES (1)")
    first_url, base_url = table.metadata_location, table.refresh().metadata_location

    def is_cleanup_read(request):
        is_metadata = request.method == "GET" and request.path.endswith(".metadata.json")
        return is_metadata and table.refresh().metadata_location != base_url

    def delete_base(_):
        """Act as the cleanup of the next commit."""
        cluster.find_path(base_url).unlink()

    has_overtaken = cluster.proxy.intercept_once(is_cleanup_read, delete_base)
    connection.execute(f"INSERT INTO {name} VALUES (2)")
    assert has_overtaken.is_set() and not cluster.find_path(first_url).exists()


def test_old_versions_are_deleted_in_the_hadoop_layout(hadoop_cluster, name):
    with hadoop_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {name} (id bigint)")
        directory = (
            hadoop_cluster.find_path(hadoop_cluster.load_table(name).location()) / "metadata"
        )
        metadata = json.loads((directory / "v1.metadata.json").read_text())
        metadata["properties"] |= CLEANUP_PROPERTIES
        (directory / "v1.metadata.json").write_text(json.dumps(metadata))
        for value in range(5):
            connection.execute(f"INSERT INTO {name} VALUES ({value})")
        assert {it.name[:2] for it in directory.glob("*.metadata.json")} == {"v4", "v5", "v6"}
        # An outdated commit can create a deleted version again, which no log then names.
        (directory / "v1.metadata.json").write_text(json.dumps(metadata))
        connection.execute(f"INSERT INTO {name} VALUES (5)")
    assert {it.name[:2] for it in directory.glob("*.metadata.json")} == {"v5", "v6", "v7"}
    assert list_ids(hadoop_cluster, name) == [0, 1, 2, 3, 4, 5]


def test_version_hint_is_written_after_an_outage(hadoop_cluster, name):
    statuses = [503] * 6

    def refuse_hint(request):
        if request.is_upload("version-hint.text") and statuses:
            return statuses.pop(), {}, b"<Error><Code>ServiceUnavailable</Code></Error>"
        return None

    with hadoop_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")
        hadoop_cluster.proxy.intercept = refuse_hint
        connection.execute(f"INSERT INTO {name} VALUES (2)")
    assert not statuses and list_ids(hadoop_cluster, name) == [1, 2]


def test_pages_have_checksums(cluster, connection, name):
    connection.execute(
        f"CREATE TABLE {name} AS SELECT n AS id, md5(n::text) AS digest, n % 3 AS kind, "
        "ARRAY[n, NULL] AS pair, NULL::date AS day FROM generate_series(1, 50000) n"
    )
    (url,) = cluster.list_parquet_files(cluster.load_table(name))
    path = cluster.find_path(url)
    rows = pq.read_table(path, page_checksum_verification=True)
    assert rows["id"].to_pylist() == list(range(1, 50001))
    assert duckdb.sql(f"SELECT sum(pair[1]), sum(kind) FROM '{path}'").fetchall() == [
        (1250025000, 50001)
    ]
    assert connection.execute(f"SELECT kind FROM {name} WHERE id = 49999").fetchall() == [(1,)]

    content, group = path.read_bytes(), pq.read_metadata(path).row_group(0)
    for column in map(group.column, range(group.num_columns)):
        start = column.dictionary_page_offset or column.data_page_offset
        for end in {column.data_page_offset, start + column.total_compressed_size} - {start}:
            damaged = bytearray(content)
            damaged[end - 1] ^= 1
            with pytest.raises(OSError, match="CRC"):
                pq.read_table(pa.BufferReader(damaged), page_checksum_verification=True)


@pytest.mark.parametrize(
    ("definition", "error"),
    [
        ("AS SELECT time '24:00' AS a", errors.DatetimeFieldOverflow),
        ("AS SELECT ARRAY[time '24:00'] AS a", errors.DatetimeFieldOverflow),
        (
            "PARTITIONED BY (truncate(a, 1000)) AS SELECT (-99)::numeric(2, 0) AS a",
            errors.NumericValueOutOfRange,
        ),
    ],
)
def test_values_outside_icebergs_ranges_are_refused(connection, name, definition, error):
    with pytest.raises(error):
        connection.execute(f"CREATE TABLE {name} {definition}")


def test_glue_has_the_current_columns_and_totals(binary_directory, stand_in, tmp_path):
    with (
        run_glue(stand_in, tmp_path) as server,
        run_writable_cluster(binary_directory, tmp_path, server) as cluster,
        cluster.connect() as connection,
    ):
        for columns, expected in [
            ("1 AS id", [("id", "int")]),
            ("'a' AS id, ARRAY[1.5] AS b", [("id", "string"), ("b", "array<decimal(2,1)>")]),
        ]:
            connection.execute(f"CREATE OR REPLACE TABLE db.t AS SELECT {columns}")
            table = server.writer.glue.get_table(DatabaseName="db", Name="t")["Table"]
            assert [
                (it["Name"], it["Type"]) for it in table["StorageDescriptor"]["Columns"]
            ] == expected
            assert table["Parameters"]["numRows"] == "1"


def test_throttled_creation_is_sent_again(hadoop_cluster, name):
    is_throttled = hadoop_cluster.proxy.intercept_once(
        lambda request: request.is_upload("/v1.metadata.json"),
        lambda _: (503, {}, b"<Error><Code>SlowDown</Code></Error>"),
    )
    with hadoop_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")
    assert is_throttled.is_set() and list_ids(hadoop_cluster, name) == [1]


def test_required_fields_of_nested_values_can_be_assigned(cluster, connection, name):
    item = pa.struct([pa.field("a", pa.int32(), nullable=False)])
    items = pa.list_(pa.field("element", item, nullable=False))
    cluster.server.writer.create_table(name, pa.schema([("item", item), ("items", items)]))
    connection.execute(f"INSERT INTO {name} VALUES (ROW(1), ARRAY[ROW(2)])")
    connection.execute(f"INSERT INTO {name} SELECT * FROM {name}")
    connection.execute(f"UPDATE {name} SET item = item, items = items")
    for change in ["item = ROW(NULL::integer)", "items = ARRAY[ROW(NULL::integer)]"]:
        with pytest.raises(errors.NotNullViolation):
            connection.execute(f"UPDATE {name} SET {change}")
    rows = cluster.load_table(name).scan().to_arrow().to_pylist()
    assert rows == [{"item": {"a": 1}, "items": [{"a": 2}]}] * 2


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="an uncertain creation is sent once")
def test_creation_is_sent_again_after_an_internal_error(binary_directory, stand_in, tmp_path):
    with (
        ThreadPoolExecutor(1) as pool,
        run_proxied_cluster(run_hadoop, binary_directory, stand_in, tmp_path) as cluster,
    ):
        has_failed = cluster.proxy.intercept_once(
            lambda request: request.is_upload("/v1.metadata.json"),
            lambda _: (500, {}, b"<Error><Code>InternalError</Code></Error>"),
        )
        creation = pool.submit(cluster.connect().execute, "CREATE TABLE db.t AS SELECT 1 AS id")
        assert has_failed.wait(30)
        creation.result(timeout=6)
