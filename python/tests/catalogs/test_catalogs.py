"""One conformance suite for every kind of catalog, then what is particular to each."""

import json
import os
import secrets
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.table import Table
from pyiceberg.types import StringType

from shoal_check.cluster import find_free_address
from shoal_tpch.views import create_view_metadata, register_view
from support import catalog_servers
from support.catalog_servers import CatalogServer, create_sqlite_writer
from support.local_nodes import make_distinct
from support.nodes import assert_no_secret_is_stored, get_metric, run_node, wait_until

SERVERS = {
    "hadoop": catalog_servers.run_hadoop,
    "sqlite": catalog_servers.run_sqlite,
    "postgres": catalog_servers.run_postgres,
    "glue": catalog_servers.run_glue,
    "vending_rest": catalog_servers.run_vending_rest,
    "rest": catalog_servers.run_seaweedfs,
}
CLUSTER_SIZE = 2


@dataclass
class Lake:
    """A catalog, and nodes that keep their ledger and their log in `directory`."""

    server: CatalogServer
    directory: Path
    nodes: list[dict]

    def run_query(self, sql: str, node_index: int = 0) -> list[tuple]:
        dsn = f"postgresql://analyst@{self.nodes[node_index]['pg']}/shoal"
        with psycopg.connect(dsn, autocommit=True) as connection:
            return connection.execute(sql).fetchall()

    def list_ids(self, name: str, node_index: int = 0) -> list[int]:
        return [row[0] for row in self.run_query(f"SELECT id FROM {name} ORDER BY 1", node_index)]

    def create_table(self, namespace: str, name: str, *ids: int, **options) -> Table:
        self.server.writer.create_namespace_if_not_exists(namespace)
        schema = pa.schema({"id": pa.int64()})
        table = self.server.writer.create_table((*namespace.split("."), name), schema, **options)
        return self.append_ids(table, *ids)

    def append_ids(self, table: Table, *ids: int) -> Table:
        """Commit one file for each of `ids`."""
        for value in ids:
            table.append(pa.table({"id": [value]}))
        self.server.publish_table(table)
        return table


def create_command(
    binary_directory: Path, server: CatalogServer, directory: Path, ledger_url: str | None = None
) -> list:
    (directory / "ledger").mkdir(exist_ok=True)
    entries = [f"catalog.{key} = {json.dumps(value)}\n" for key, value in server.options.items()]
    (directory / "shoal.toml").write_text("".join(entries))
    command = [binary_directory / "shoal", "node", "--config", directory / "shoal.toml"]
    command += ["--catalog", server.url, "--ledger", ledger_url or (directory / "ledger").as_uri()]
    return [*command, "--threads=2", "--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]


@pytest.fixture(scope="module")
def start_lake(binary_directory, tmp_path_factory):
    @contextmanager
    def start(server: CatalogServer, node_count: int = 1) -> Iterator[Lake]:
        directory = tmp_path_factory.mktemp("nodes")
        command = create_command(binary_directory, server, directory)
        with ExitStack() as stack:
            nodes = [
                stack.enter_context(run_node(command, directory, server.environment))
                for _ in range(node_count)
            ]
            wait_until(lambda: get_metric(nodes[0], "shoal_cluster_members") == node_count)
            yield Lake(server, directory, nodes)

    return start


@pytest.fixture(scope="module")
def get_lake(start_lake, stand_in, minio, tmp_path_factory) -> Iterator[Callable[[str], Lake]]:
    """Starts each kind of catalog on first use."""
    with ExitStack() as stack:

        @cache
        def get(kind: str) -> Lake:
            store = minio if kind == "vending_rest" else stand_in
            server = stack.enter_context(SERVERS[kind](store, tmp_path_factory.mktemp(kind)))
            return stack.enter_context(start_lake(server, CLUSTER_SIZE))

        # SeaweedFS accepts writes 15 s after its start, so it starts first and is tested last.
        get("rest")
        yield get


@pytest.fixture(scope="module", params=SERVERS)
def lake(request, get_lake) -> Lake:
    return get_lake(request.param)


@pytest.fixture
def namespace() -> str:
    return f"db_{secrets.token_hex(4)}"


def test_each_commit_is_visible_to_the_next_query_at_any_node(lake, namespace):
    table = lake.create_table(namespace, "t")
    assert lake.list_ids(f"{namespace}.t") == []
    for value in range(3):
        lake.append_ids(table, value)
        for node_index in range(CLUSTER_SIZE):
            assert lake.list_ids(f"{namespace}.t", node_index) == list(range(value + 1))


def test_schema_change_and_time_travel(lake, namespace):
    table = lake.create_table(namespace, "t", 1)
    version = f"FOR VERSION AS OF {table.current_snapshot().snapshot_id}"
    assert lake.list_ids(f"{namespace}.t") == [1]
    lake.append_ids(table, 2)
    table.update_schema().rename_column("id", "key").add_column("note", StringType()).commit()
    lake.server.publish_table(table)

    assert lake.run_query(f"SELECT key, note FROM {namespace}.t ORDER BY 1") == [
        (1, None),
        (2, None),
    ]
    assert lake.list_ids(f"{namespace}.t {version}") == [1]


def test_listing_has_every_namespace_and_table(lake, namespace):
    names = ["a", "b", "c", "d", "e"]
    for name in names:
        lake.create_table(namespace, name)
    lake.create_table(f"{namespace}_other", "f")

    sql = f"""SELECT table_schema, table_name FROM information_schema.tables
              WHERE table_schema LIKE '{namespace}%' ORDER BY 1, 2"""
    expected = [*((namespace, name) for name in names), (f"{namespace}_other", "f")]
    assert lake.run_query(sql) == expected


def test_absent_table_is_undefined(lake, namespace):
    lake.create_table(namespace, "t")
    for name in [f"{namespace}.absent", "absent.t"]:
        with pytest.raises(psycopg.errors.UndefinedTable):
            lake.list_ids(name)


# SeaweedFS answers such names with status 500.
@pytest.mark.parametrize("kind", [kind for kind in SERVERS if kind != "rest"])
def test_name_is_not_interpreted_as_url_or_sql(get_lake, kind, namespace):
    lake = get_lake(kind)
    lake.create_table(namespace, "t")
    for name in ["t?x", "t#x", "%74", "t' OR ''='"]:
        with pytest.raises(psycopg.errors.UndefinedTable):
            lake.list_ids(f'{namespace}."{name}"')


@pytest.mark.parametrize("kind", [kind for kind in SERVERS if kind != "hadoop"])
def test_dropped_table_is_gone_and_its_name_is_reused(get_lake, kind, namespace):
    lake = get_lake(kind)
    lake.create_table(namespace, "t", 1)
    assert lake.list_ids(f"{namespace}.t") == [1]

    lake.server.writer.drop_table(f"{namespace}.t")
    with pytest.raises(psycopg.errors.UndefinedTable):
        lake.list_ids(f"{namespace}.t")

    # SeaweedFS chooses the location itself, and gives the metadata files their former names.
    warehouse = lake.server.writer.properties.get("warehouse")
    lake.create_table(namespace, "t", 2, location=warehouse and f"{warehouse}/moved/{namespace}")
    assert lake.list_ids(f"{namespace}.t") == [2]


@pytest.mark.parametrize("kind", ["sqlite", "postgres", "vending_rest"])
def test_nested_namespace_is_a_name_with_dots(get_lake, kind, namespace):
    lake = get_lake(kind)
    lake.create_table(namespace, "t", 1)
    lake.create_table(f"{namespace}.inner", "t", 2)

    assert lake.list_ids(f'"{namespace}.inner".t') == [2]
    sql = f"SELECT nspname FROM pg_catalog.pg_namespace WHERE nspname LIKE '{namespace}%'"
    assert sorted(lake.run_query(sql)) == [(namespace,), (f"{namespace}.inner",)]


@pytest.mark.parametrize("kind", ["sqlite", "postgres", "vending_rest"])
def test_view_is_listed_and_each_replacement_is_visible_to_the_next_query(
    get_lake, kind, namespace
):
    lake = get_lake(kind)
    lake.create_table(namespace, "t", 1, 2)
    for value in [1, 2]:
        texts = {"trino": f"SELECT id FROM t WHERE id = {value}"}
        metadata = create_view_metadata(namespace, texts, {"id": "long"})
        if lake.server.rest_server:
            lake.server.rest_server.views[namespace, "v"] = metadata
        else:
            register_view(lake.server.writer, namespace, "v", metadata)
        assert lake.list_ids(f"{namespace}.v") == [value]

    sql = f"""SELECT table_name, table_type FROM information_schema.tables
              WHERE table_schema = '{namespace}'"""
    assert lake.run_query(sql) == [("t", "BASE TABLE"), ("v", "VIEW")]


def test_queries_that_share_lookups_see_the_commit_before_them(get_lake, namespace):
    lake = get_lake("vending_rest")
    table = lake.create_table(namespace, "t")
    with ThreadPoolExecutor(8) as pool:
        results = []
        for value in range(4):
            lake.append_ids(table, value)
            results += [(value, pool.submit(lake.list_ids, f"{namespace}.t")) for _ in range(6)]
        assert all(value in result.result() for value, result in results)


def test_every_node_fetches_vended_credentials_and_none_is_stored(get_lake, namespace):
    lake = get_lake("vending_rest")
    server = lake.server.rest_server
    # A short scan stays on its files' primary replicas, so each node must be one.
    lake.create_table(namespace, "spread", *range(24))

    def has_worker_read() -> bool:
        assert lake.list_ids(f"{namespace}.spread") == list(range(24))
        return server.vend_counts["spread"] >= CLUSTER_SIZE

    wait_until(has_worker_read)
    assert server.vend_counts["spread"] == CLUSTER_SIZE
    assert_no_secret_is_stored(lake.directory, server.issued_secrets)


def test_table_cannot_read_a_file_with_the_credentials_of_another(get_lake, namespace):
    lake = get_lake("vending_rest")
    (task,) = lake.create_table(namespace, "owner", 1).scan().plan_files()
    with (
        lake.create_table(namespace, "borrower").transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        append.append_data_file(task.file)
    for node_index in range(CLUSTER_SIZE):
        assert lake.list_ids(f"{namespace}.owner", node_index) == [1]
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="cannot read s3://"):
            lake.list_ids(f"{namespace}.borrower", node_index)


def test_tokens_and_vended_credentials_are_renewed(get_lake, namespace, monkeypatch):
    lake = get_lake("vending_rest")
    server = lake.server.rest_server
    monkeypatch.setattr(server, "credential_lifetime_seconds", 0)
    lake.create_table(namespace, "renewed", 1)

    def is_renewed() -> bool:
        server.valid_tokens.clear()
        assert lake.run_query(make_distinct(f"SELECT id FROM {namespace}.renewed")) == [(1,)]
        return server.vend_counts["renewed"] > CLUSTER_SIZE

    wait_until(is_renewed)


def test_rest_errors_are_retried_or_reported_without_the_token(get_lake, namespace, monkeypatch):
    lake = get_lake("vending_rest")
    server = lake.server.rest_server
    lake.create_table(namespace, "t", 1)

    server.injected_statuses = [503, 429]
    assert lake.list_ids(f"{namespace}.t") == [1]
    unchanged_count = server.status_counts[304]
    server.injected_statuses = [500]
    assert lake.list_ids(f"{namespace}.t") == [1]
    assert server.status_counts[304] > unchanged_count
    # Hedges of the lookup get the same status.
    monkeypatch.setattr(server, "injected_statuses", [403] * 10)
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="injected for Bearer <token>"):
        lake.list_ids(f"{namespace}.t")


def test_store_refuses_reads_without_vended_credentials(get_lake, start_lake, namespace):
    server = get_lake("vending_rest").server
    options = {**server.options, "storage_credentials": "node"}
    with start_lake(replace(server, options=options)) as lake:
        lake.create_table(namespace, "t", 1)
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="cannot read s3://"):
            lake.list_ids(f"{namespace}.t")


def test_idle_connections_to_postgres_are_closed(get_lake, start_lake, namespace):
    server = get_lake("postgres").server
    with start_lake(replace(server, url=f"{server.url}&application_name=node")) as lake:
        lake.create_table(namespace, "t", 1)
        assert lake.list_ids(f"{namespace}.t") == [1]

        def count_connections() -> int:
            with server.writer.engine.connect() as connection:
                sql = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'node'"
                return connection.exec_driver_sql(sql).scalar()

        wait_until(lambda: count_connections() == 0)


def test_abandoned_postgres_request_is_cancelled(get_lake, start_lake, namespace):
    server = get_lake("postgres").server
    with start_lake(replace(server, url=f"{server.url}&application_name=locked")) as lake:
        lake.create_table(namespace, "t", 1)

        def count_connections() -> int:
            with server.writer.engine.connect() as connection:
                sql = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'locked'"
                return connection.exec_driver_sql(sql).scalar()

        with server.writer.engine.begin() as migration:
            migration.exec_driver_sql("LOCK TABLE iceberg_tables")
            with pytest.raises(psycopg.errors.QueryCanceled):
                lake.run_query(f"SET statement_timeout = 1000; SELECT * FROM {namespace}.t")
            wait_until(lambda: count_connections() == 0)


def test_glue_parquet_table_has_its_registered_partitions(get_lake, stand_in, namespace):
    lake = get_lake("glue")
    lake.create_table(namespace, "t")
    glue, url = lake.server.writer.glue, f"{lake.server.writer.properties['warehouse']}/{namespace}"
    storage = {"InputFormat": "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat"}
    storage |= {"Location": url, "Columns": [{"Name": "id", "Type": "bigint"}]}
    keys = [{"Name": "day", "Type": "string"}, {"Name": "n", "Type": "int"}]
    for name, fields in {
        "hive": {},
        "projected": {"Parameters": {"projection.enabled": "true"}},
        "orc": {"StorageDescriptor": storage | {"InputFormat": "orc.OrcInputFormat"}},
    }.items():
        table = {"Name": name, "StorageDescriptor": storage, "PartitionKeys": keys} | fields
        glue.create_table(DatabaseName=namespace, TableInput=table)
    for value in range(5):
        path = f"{url.removeprefix('s3://')}/p{value}/nested/0"
        rows = pa.table({"ID": pa.array([value], pa.int32())})
        pq.write_table(rows, path, filesystem=stand_in.create_filesystem())
    for value in range(4):
        partition = {"Values": [f"2026-01-0{value}", f"0{value % 2}"]}
        partition["StorageDescriptor"] = storage | {"Location": f"{url}/p{value}/"}
        glue.create_partition(DatabaseName=namespace, TableName="hive", PartitionInput=partition)

    assert lake.list_ids(f"{namespace}.hive") == [0, 1, 2, 3]
    listed_count = get_metric(lake.nodes[0], "shoal_catalog_partitions_listed_total")
    assert lake.list_ids(f"{namespace}.hive WHERE day >= '2026-01-02' AND n = 1") == [3]
    assert get_metric(lake.nodes[0], "shoal_catalog_partitions_listed_total") == listed_count + 2
    for name, feature in [("projected", "partition projection"), ("orc", "ORC files")]:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=feature):
            lake.list_ids(f"{namespace}.{name}")
    sql = f"SELECT table_name FROM information_schema.tables WHERE table_schema = '{namespace}'"
    assert lake.run_query(sql) == [("hive",), ("t",)]


def test_name_selects_one_of_the_catalogs_in_a_database(start_lake, stand_in, tmp_path):
    with catalog_servers.run_sqlite(stand_in, tmp_path) as main, start_lake(main) as lake:
        lake.create_table("db", "t", 1)
        writer = create_sqlite_writer(stand_in, tmp_path, "other")
        with start_lake(replace(main, writer=writer, options={"name": "other"})) as other_lake:
            other_lake.create_table("db", "t", 2)
            assert other_lake.list_ids("db.t") == [2]
        with pytest.raises(psycopg.errors.InvalidParameterValue, match=r"catalog\.name: missing"):
            lake.list_ids("db.t")


def test_node_starts_while_the_catalog_is_down(get_lake, start_lake):
    server = replace(get_lake("vending_rest").server, url=f"http://{find_free_address()}")
    with start_lake(server) as lake:
        assert lake.run_query("SELECT 1") == [(1,)]
        with pytest.raises(psycopg.errors.IoError, match="catalog request failed"):
            lake.list_ids("db.t")


CRASHING_SQLITE_WRITER = """
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.execute(f"PRAGMA journal_mode = {sys.argv[2]}")
connection.execute("PRAGMA cache_size = 1")
connection.execute("UPDATE iceberg_tables SET table_name = 'uncommitted'")
connection.execute("CREATE TABLE padding AS SELECT zeroblob(1000000)")
os._exit(0)
"""


@pytest.mark.parametrize("journal_mode", ["delete", "persist", "wal"])
def test_sqlite_catalog_is_read_and_unchanged_after_a_writer_crashes(
    start_lake, stand_in, tmp_path, journal_mode
):
    path, link = tmp_path / "catalog.db", tmp_path / "link.db"
    journal_path = Path(f"{path}-{'wal' if journal_mode == 'wal' else 'journal'}")
    link.symlink_to(path)
    with catalog_servers.run_sqlite(stand_in, tmp_path) as server, start_lake(server) as lake:
        table = lake.create_table("db", "t", 1)
        command = [sys.executable, "-c", CRASHING_SQLITE_WRITER, path, journal_mode]
        subprocess.run(command, check=True)
        expected_contents = path.read_bytes(), journal_path.read_bytes()
        assert b"uncommitted" in b"".join(expected_contents)
        assert lake.list_ids("db.t") == [1]
        with start_lake(replace(server, url=f"sqlite://{link}")) as new_lake:
            assert new_lake.list_ids("db.t") == [1]
        assert (path.read_bytes(), journal_path.read_bytes()) == expected_contents
        lake.append_ids(table, 2)
        assert lake.list_ids("db.t") == [1, 2]


@pytest.mark.parametrize(
    ("kind", "changes", "expected"),
    [
        ("hadoop", {"options": {"token": "p31415"}}, "catalog.token: unknown key"),
        ("sqlite", {"url": "sqlite:///absent.db"}, '"/absent.db" is not a file'),
        ("postgres", {"options": {"password": "p31415"}}, "password authentication failed"),
        ("postgres", {"url": "postgres://u:p31415@127.0.0.1:port"}, "invalid catalog URL"),
        ("glue", {"environment": {"AWS_SECRET_ACCESS_KEY": "p31415"}}, "403"),
        ("vending_rest", {"options": {"client_secret": "p31415"}}, "invalid_client"),
        ("vending_rest", {"options": {"warehouse": "other"}}, "no such warehouse"),
        ("vending_rest", {"options": {"clientid": "p31415"}}, "catalog.clientid: unknown key"),
        ("rest", {"url": "http://u:p31415@127.0.0.1"}, "belong in [catalog]"),
    ],
)
def test_mistake_stops_the_node_without_revealing_a_secret(
    binary_directory, get_lake, tmp_path, kind, changes, expected
):
    server = get_lake(kind).server
    options = server.options | changes.get("options", {})
    environment = os.environ | server.environment | changes.get("environment", {})
    server = replace(server, url=changes.get("url", server.url), options=options)
    command = create_command(binary_directory, server, tmp_path)

    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)

    assert result.returncode != 0
    assert expected in result.stderr
    assert "31415" not in result.stderr


@pytest.mark.parametrize(
    ("members", "cause"),
    [
        ({"read-restrictions": {"required-row-filter": {"type": "false"}}}, "required-row-filter"),
        ({"read-restrictions": {"required-column-projections": [{"field-id": 1}]}}, "masks"),
        ({"config": {"scan-planning-mode": "server"}}, "scan-planning-mode"),
    ],
)
def test_rest_table_with_restrictions_is_refused(get_lake, namespace, members, cause):
    lake = get_lake("vending_rest")
    name = f"t_{namespace}"
    lake.create_table(namespace, name, 1)
    lake.server.rest_server.table_members[name] = {
        "read-restrictions": {"required-column-projections": []}
    }
    assert lake.list_ids(f"{namespace}.{name}") == [1]
    lake.server.rest_server.table_members[name] = members
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=cause):
        lake.list_ids(f"{namespace}.{name}")


def test_table_that_is_registered_again_at_the_same_metadata_url_is_noticed(get_lake, namespace):
    lake = get_lake("sqlite")
    tables = [lake.create_table(namespace, f"source_{value}", value) for value in range(2)]
    url = f"{tables[0].location()}/metadata/v1.metadata.json"
    for value, table in enumerate(tables):
        with table.io.new_output(url).create(overwrite=True) as output:
            output.write(table.metadata.model_dump_json().encode())
        lake.server.writer.register_table((namespace, "t"), url)
        assert lake.list_ids(f"{namespace}.t") == [value]
        lake.server.writer.drop_table((namespace, "t"))


def test_rest_history_is_loaded_on_demand_and_from_the_pinned_version(get_lake, namespace):
    lake = get_lake("vending_rest")
    table, name = lake.create_table(namespace, "history", 1, 2), f"{namespace}.history"
    count_sql = f'SELECT count(*) FROM {namespace}."history$snapshots"'
    dsn = f"postgresql://analyst@{lake.nodes[0]['pg']}/shoal"
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(f"SELECT count(*) FROM {name}").fetchall() == [(2,)]
        lake.append_ids(table, 3)
        assert lake.list_ids(name) == [1, 2, 3]
        assert lake.server.rest_server.history_counts["history"] == 0

        assert connection.execute(count_sql).fetchall() == [(2,)]
    assert lake.run_query(count_sql) == [(3,)]
    first = table.snapshots()[0]
    time = f"to_timestamp({first.timestamp_ms} / 1000.0) + interval '500 microseconds'"
    assert lake.list_ids(f"{name} FOR VERSION AS OF {first.snapshot_id}") == [1]
    assert lake.list_ids(f"{name} FOR TIMESTAMP AS OF {time}") == [1]
    assert lake.server.rest_server.history_counts["history"] == 2
