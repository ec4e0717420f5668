"""Several catalogs at one node: names, grants, listings, credentials, writes and outages."""

import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace

import psycopg
import pyarrow as pa
import pytest
import trino
from adbc_driver_flightsql import dbapi as flight_sql

from support.catalog_servers import (
    CatalogServer,
    create_sqlite_writer,
    run_sqlite,
    run_vending_rest,
)
from support.local_nodes import PASSWORD, LocalNodes, call_api, run_query, submit_query
from support.trino_client import connect_trino, fetch_rows

USERS = {
    "root": 'admin = true, write_tables = ["*.*.*"]',
    "star": 'tables = ["*"], write_tables = ["*"]',
    "two_parts": 'tables = ["db.t", "sales.*"]',
    "nested": 'tables = ["sales.eu.t"]',
    "three_parts": 'tables = ["sales.db.t"]',
    "whole": 'tables = ["sales.*.*"]',
    "filtered": 'tables = ["*.*.*", "db.t"], row_filters = { "sales.db.t" = "id > 20" }',
}
#: The default catalog has a namespace `sales.eu`, and the catalog `sales` a namespace `eu`.
IDS = {
    "db.t": [1, 2],
    '"sales.eu".t': [3],
    "sales.db.t": [20, 21],
    "sales.eu.t": [22],
    "vault.db.t": [30],
    "safe.db.t": [40],
}


@dataclass
class Catalogs:
    nodes: LocalNodes
    sales: CatalogServer
    vault: CatalogServer

    def connect(self, user="root", database="shoal", index=0) -> psycopg.Connection:
        address = self.nodes.nodes[index]["pg"]
        url = f"postgresql://{user}:{PASSWORD}@{address}/{database}"
        return psycopg.connect(url, autocommit=True)

    def list_values(self, sql: str, **options) -> list:
        with self.connect(**options) as connection:
            return sorted(row[0] for row in connection.execute(sql))

    def connect_trino(self, **options) -> trino.dbapi.Connection:
        auth = trino.auth.BasicAuthentication("root", PASSWORD)
        return connect_trino(self.nodes.nodes[0], "root", auth=auth, **options)


def create_table(writer, name: str, ids: list[int]) -> None:
    writer.create_namespace_if_not_exists(name.split(".")[0])
    rows = pa.table({"id": ids})
    writer.create_table(name, rows.schema).append(rows)


@pytest.fixture(scope="module")
def catalogs(binary_directory, stand_in, minio, tmp_path_factory) -> Iterator[Catalogs]:
    """`vault` and `safe` vend the only credentials that read their tables."""
    with ExitStack() as stack:
        sales = stack.enter_context(run_sqlite(stand_in, tmp_path_factory.mktemp("sales")))
        vault, safe = (
            stack.enter_context(run_vending_rest(minio, tmp_path_factory.mktemp("rest")))
            for _ in range(2)
        )
        servers = {"sales": sales, "vault": vault, "safe": safe}
        nodes = stack.enter_context(LocalNodes(binary_directory, tmp_path_factory.mktemp("nodes")))
        for name, ids in IDS.items():
            catalog, local_name = name.split(".", 1)
            if catalog in servers:
                create_table(servers[catalog].writer, local_name, ids)
        nodes.write_table("db.t", {"id": IDS["db.t"]})
        nodes.write_table("nested.t", {"id": IDS['"sales.eu".t']})
        (nodes.directory / "warehouse/nested").rename(nodes.directory / "warehouse/sales.eu")
        nodes.write_users(**USERS)
        warehouse = {"warehouse": sales.writer.properties["warehouse"]}
        with nodes.config_path.open("a") as config:
            for name, server in (servers | {"sales": replace(sales, options=warehouse)}).items():
                for key, value in server.options.items():
                    config.write(f"\ncatalogs.{name}.{key} = {json.dumps(value)}")
        arguments = [f"--catalog={name}={server.url}" for name, server in servers.items()]
        arguments += ["--allow-writes", "--flight-listen=127.0.0.1:0"]
        for _ in range(2):
            nodes.start_node(*arguments, environment=stand_in.get_environment())
        nodes.wait_for_members()
        yield Catalogs(nodes, sales, vault)


def test_tables_of_one_name_differ_by_catalog(catalogs):
    # The third round runs from templates and caches.
    for index in [0, 1, 0, 0]:
        for name, expected in IDS.items():
            assert catalogs.list_values(f"SELECT id FROM {name}", index=index) == expected


def test_query_joins_catalogs_and_reports_each_snapshot(catalogs):
    node = catalogs.nodes.nodes[0]
    sql = """SELECT shoal.db.t.id, sales.db.t.id, vault.db.t.id FROM db.t, sales.db.t, vault.db.t
        WHERE sales.db.t.id = shoal.db.t.id + 20"""
    assert run_query(node, sql, "root") == [(1, 21, 30)]
    status = call_api(node, f"/v1/queries/{submit_query(node, sql, 'root')}", "root").json()
    assert status["snapshots"] == {
        f"{name}.db.t": str(server.writer.load_table("db.t").current_snapshot().snapshot_id)
        for name, server in [("sales", catalogs.sales), ("vault", catalogs.vault)]
    }
    with pytest.raises(psycopg.Error, match="ambiguous"):
        run_query(node, "SELECT db.t.id FROM db.t, sales.db.t", "root")
    with pytest.raises(psycopg.errors.UndefinedTable, match="shoal, sales, vault, safe"):
        run_query(node, "SELECT * FROM slaes.db.t", "root")
    with pytest.raises(psycopg.errors.UndefinedTable, match=r"sales\.db\.absent"):
        run_query(node, "SELECT * FROM sales.db.absent", "root")


def test_database_and_use_select_the_catalog(catalogs):
    assert catalogs.list_values("SELECT id FROM bi.db.t", database="bi") == IDS["db.t"]
    with catalogs.connect(database="sales") as connection:
        assert connection.execute("SELECT current_database(), min(id) FROM db.t").fetchone() == (
            "sales",
            20,
        )
        assert connection.execute("SELECT min(id) FROM shoal.db.t").fetchone() == (1,)
        assert connection.execute("SELECT count(*) FROM system.nodes").fetchone() == (2,)
        connection.execute("USE vault.db")
        assert connection.execute("SELECT current_database(), id FROM t").fetchall() == [
            ("vault", 30)
        ]
        with pytest.raises(psycopg.Error, match="does not exist"):
            connection.execute("USE absent.db")
    connection = catalogs.connect_trino(catalog="sales", schema="eu")
    assert fetch_rows(connection, "SELECT current_catalog, id FROM t") == [["sales", 22]]
    fetch_rows(connection, "USE safe.db")
    assert fetch_rows(connection, "SELECT id FROM t") == [[40]]


@pytest.mark.parametrize(
    ("user", "expected"),
    [
        ("root", list(IDS)),
        ("star", ["db.t", '"sales.eu".t']),
        ("two_parts", ["db.t"]),
        ("nested", ['"sales.eu".t']),
        ("three_parts", ["sales.db.t"]),
        ("whole", ["sales.db.t", "sales.eu.t"]),
    ],
)
def test_grant_applies_to_one_catalog(catalogs, user, expected):
    for name, ids in IDS.items():
        if name in expected:
            assert catalogs.list_values(f"SELECT id FROM {name}", user=user) == ids
        else:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                catalogs.list_values(f"SELECT id FROM {name}", user=user)
    sql = "SELECT 'sales.' || schemaname || '.t' FROM pg_tables WHERE tablename = 't'"
    listed = catalogs.list_values(sql, user=user, database="sales")
    assert listed == [name for name in expected if name.startswith("sales.")]


def test_search_path_reaches_no_ungranted_catalog(catalogs):
    with catalogs.connect("star") as connection:
        connection.execute('SET search_path = "sales/db"')
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("SELECT * FROM t")
        assert connection.execute("SHOW CATALOGS").fetchall() == [("shoal",)]


def test_policy_applies_to_its_catalog_under_each_name(catalogs):
    assert catalogs.list_values("SELECT id FROM sales.db.t", user="filtered") == [21]
    assert catalogs.list_values("SELECT id FROM db.t", user="filtered", database="sales") == [21]
    assert catalogs.list_values("SELECT id FROM db.t", user="filtered") == IDS["db.t"]


def test_listings(catalogs):
    names = ["safe", "sales", "shoal", "vault"]
    assert catalogs.list_values("SELECT datname FROM pg_database") == names
    assert "eu" in catalogs.list_values("SHOW SCHEMAS FROM sales")
    assert "eu" not in catalogs.list_values("SHOW SCHEMAS")
    assert catalogs.list_values("SHOW TABLES FROM sales.eu") == ["t"]
    assert catalogs.list_values("DESCRIBE sales.eu.t") == ["id"]
    columns = "SELECT table_catalog FROM sales.information_schema.columns WHERE table_schema = 'eu'"
    assert catalogs.list_values(columns) == ["sales"]

    connection = catalogs.connect_trino()
    assert fetch_rows(connection, columns) == [["sales"]]
    assert fetch_rows(connection, "SHOW CATALOGS") == [[it] for it in sorted([*names, "system"])]
    sql = "SELECT table_cat FROM system.jdbc.columns WHERE table_schem = 'db' AND table_name = 't'"
    assert sorted(fetch_rows(connection, sql)) == [[it] for it in names]

    options = {"username": "root", "password": PASSWORD}
    url = f"grpc://{catalogs.nodes.nodes[0]['flight']}"
    with flight_sql.connect(url, options, autocommit=True) as connection:
        objects = connection.adbc_get_objects(table_name_filter="t").read_all().to_pylist()
    tables = {
        (catalog["catalog_name"], schema["db_schema_name"])
        for catalog in objects
        for schema in catalog["catalog_db_schemas"]
        if schema["db_schema_tables"]
    }
    assert tables == {(it, "db") for it in names} | {("sales", "eu"), ("shoal", "sales.eu")}


def test_writes_go_to_the_named_catalog(catalogs):
    with catalogs.connect() as connection:
        connection.execute("CREATE SCHEMA sales.copies")
        connection.execute("CREATE TABLE sales.copies.a AS SELECT id FROM vault.db.t")
        connection.execute("INSERT INTO sales.copies.a SELECT id FROM db.t")
        connection.execute("DELETE FROM sales.copies.a WHERE id = 1")
        connection.execute("ALTER TABLE sales.copies.a RENAME TO b")
        connection.execute("CREATE VIEW sales.copies.of_default AS SELECT id FROM db.t")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="another catalog"):
            connection.execute("ALTER TABLE sales.copies.b RENAME TO shoal.db.b")
    rows = catalogs.sales.writer.load_table("copies.b").scan().to_arrow()
    assert sorted(rows["id"].to_pylist()) == [2, 30]
    with catalogs.connect(database="sales") as connection:
        connection.execute("CREATE VIEW copies.of_sales AS SELECT id FROM db.t")
    for database in ["shoal", "sales", "vault"]:
        for view, table in [("of_default", "db.t"), ("of_sales", "sales.db.t")]:
            sql = f"SELECT id FROM sales.copies.{view}"
            assert catalogs.list_values(sql, database=database) == IDS[table]
    with catalogs.connect("star") as connection, pytest.raises(psycopg.Error, match="write_tables"):
        connection.execute("INSERT INTO sales.copies.b VALUES (1)")


def test_stalled_catalog_delays_only_its_own_tables(catalogs):
    server, has_stalled, is_released = (
        catalogs.vault.rest_server,
        threading.Event(),
        threading.Event(),
    )

    def stall_request(_) -> None:
        has_stalled.set()
        is_released.wait()

    server.intercept_request = stall_request
    with ThreadPoolExecutor(40) as pool:
        try:
            sql = "SELECT id FROM vault.db.t"
            stalled = [pool.submit(catalogs.list_values, sql) for _ in range(40)]
            has_stalled.wait()
            for name in [it for it in IDS if it != "vault.db.t"] * 5:
                assert catalogs.list_values(f"SELECT id FROM {name}") == IDS[name]
            sql = "SELECT table_name FROM system.jdbc.tables WHERE table_cat = 'safe'"
            assert ["t"] in fetch_rows(catalogs.connect_trino(), sql)
            assert not any(it.done() for it in stalled)
        finally:
            is_released.set()
        assert [it.result() for it in stalled] == [[30]] * 40


def test_first_named_catalog_is_the_default(binary_directory, stand_in, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"id": [1, 2]})
        writer = create_sqlite_writer(stand_in, tmp_path)
        create_table(writer, "db.t", [20])
        nodes.catalog_url = f"lake={nodes.catalog_url}"
        nodes.write_users(
            short='tables = ["db.t"]',
            long='tables = ["lake.db.t"], row_filters = { "lake.db.t" = "id = 2" }',
            both='tables = ["*.*.*"]',
        )
        arguments = [f"--catalog=sales={writer.properties['uri']}"]
        node = nodes.start_node(*arguments, environment=stand_in.get_environment())
        for name in ["db.t", "lake.db.t"]:
            assert run_query(node, f"SELECT min(id) FROM {name}", "short") == [(1,)]
            assert run_query(node, f"SELECT min(id) FROM {name}", "long") == [(2,)]
        assert run_query(node, "SELECT current_database()", "short") == [("lake",)]

        # A saved result needs the grant of its own catalog.
        path = f"/v1/queries/{submit_query(node, 'SELECT id FROM sales.db.t', 'both')}/result"
        assert call_api(node, path, "both").json()["rows"] == [[20]]
        nodes.write_users(both='tables = ["*"]')
        assert call_api(node, path, "both").status_code == 403
        records = [it.read_bytes() for it in (tmp_path / "ledger").rglob("*") if it.is_file()]
        named = [it for it in records if b'"sales/db"' in it]
        assert named and all(b'"requires":["catalogs"]' in it for it in named)
