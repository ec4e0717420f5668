"""What catalog queries read, who sees what, and their limits."""

import secrets
import shutil
from pathlib import Path
from urllib.parse import urlparse

import psycopg
import pyarrow as pa
import pytest
import requests
from adbc_driver_flightsql import dbapi
from psycopg import errors

from shoal_tpch import publish_table

from .tables import TABLES

TABLES_QUERY = "SELECT schemaname, tablename FROM pg_tables ORDER BY 1, 2"


def count_schema_loads(cluster) -> int:
    lines = requests.get(f"{cluster.get_http_url()}/metrics", timeout=60).text.splitlines()
    counts = [line.split()[1] for line in lines if line.startswith("shoal_catalog_schema_loads")]
    return sum(map(int, counts))


@pytest.mark.parametrize(
    ("sql", "expected_count"),
    [
        ("SELECT * FROM information_schema.tables", 0),
        ("SELECT * FROM information_schema.columns WHERE table_schema = 'freight'", 2),
        ("SELECT * FROM pg_attribute WHERE attrelid = 'billing.samples'::regclass", 1),
        (
            "SELECT * FROM pg_attribute JOIN pg_type t ON t.oid = atttypid"
            " JOIN pg_class c ON c.oid = attrelid WHERE relname LIKE 'ship%'",
            1,
        ),
        ("SELECT * FROM pg_class c LEFT JOIN pg_attribute ON c.oid = attrelid", len(TABLES)),
    ],
)
def test_only_the_needed_schemas_are_loaded(cluster, connection, sql, expected_count):
    notices = []
    connection.add_notice_handler(notices.append)
    initial_count = count_schema_loads(cluster)
    assert connection.execute(sql).fetchall()
    assert count_schema_loads(cluster) - initial_count == expected_count
    assert notices == []


def test_oids_are_the_same_at_every_node(cluster, connection):
    [oid] = connection.execute("SELECT 'freight.shipments'::regclass::oid").fetchone()
    with psycopg.connect(cluster.get_dsn(1)) as other:
        rows = other.execute("SELECT relname FROM pg_class WHERE oid = %s", [oid]).fetchall()
    assert rows == [("shipments",)]


def test_http_runs_a_catalog_query(cluster):
    url = f"{cluster.get_http_url()}/v1/queries"
    status = requests.post(url, json={"sql": TABLES_QUERY}, timeout=60).json()
    result_url = f"{cluster.get_http_url(1)}/v1/queries/{status['query_id']}/result"
    assert requests.get(result_url, timeout=60).json()["rows"] == sorted(map(list, TABLES))


@pytest.mark.parametrize(
    ("sql", "expected_error"),
    [
        ("SELECT * FROM pg_catalog.pg_missing", errors.UndefinedTable),
        ("SELECT 'freight.missing'::regclass", errors.UndefinedTable),
        ("SELECT missing FROM pg_class", errors.UndefinedColumn),
        ("SELECT pg_missing()", errors.UndefinedFunction),
        ("SELECT (SELECT relname FROM pg_class)", errors.CardinalityViolation),
        ("SELECT 1 / relchecks FROM pg_class", errors.DivisionByZero),
        ("SELECT * FROM pg_class, freight.shipments", errors.FeatureNotSupported),
        ("SELECT (1, NULL) = (1, NULL) FROM pg_class", errors.FeatureNotSupported),
        ("SELECT set_config('TimeZone', 'Nowhere', false)", errors.InvalidParameterValue),
        (
            "WITH RECURSIVE t(s) AS (SELECT repeat('x', 1000000) UNION ALL SELECT s FROM t)"
            " SELECT count(*) FROM t, pg_class",
            errors.ProgramLimitExceeded,
        ),
        (
            "SET statement_timeout = 1; SELECT count(*) FROM pg_type a, pg_type b, pg_type c,"
            " pg_type d, pg_type e",
            errors.QueryCanceled,
        ),
    ],
)
def test_invalid_query_gets_an_error(connection, sql, expected_error):
    with pytest.raises(expected_error):
        connection.execute(sql)


def test_changes_appear_and_a_corrupt_table_hides_no_other(lake, connection, request):
    sql = (
        "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'new'"
    )
    assert connection.execute(sql).fetchall() == []
    directory = Path(urlparse(lake.properties["warehouse"]).path, "new")
    request.addfinalizer(lambda: shutil.rmtree(directory))
    lake.create_namespace("new")
    table = lake.create_table("new.valid", pa.schema([("old_name", pa.int32())]))
    publish_table(table)
    (directory / "corrupt/metadata").mkdir(parents=True)
    (directory / "corrupt/metadata/v1.metadata.json").write_text("{")
    assert connection.execute(sql).fetchall() == [("valid", "old_name")]
    with table.update_schema() as update:
        update.rename_column("old_name", "new_name")
    shutil.copy(
        urlparse(table.metadata_location).path, directory / "valid/metadata/v2.metadata.json"
    )
    assert connection.execute(sql).fetchall() == [("valid", "new_name")]


def test_listings_show_only_granted_tables(start_cluster, lake, tmp_path):
    password, config_path = secrets.token_hex(), tmp_path / "shoal.toml"
    config_path.write_text(
        f'peer_secret = "{secrets.token_hex()}"\n'
        f'[users.maria]\npassword = "{password}"\ntables = ["freight.shipments"]\n'
        f'[users.omar]\npassword = "{password}"\ntables = ["*"]\n'
    )
    options = {"node_count": 1, "node_arguments": [f"--config={config_path}"]}
    with (
        start_cluster(lake.properties["warehouse"], **options) as cluster,
        psycopg.connect(cluster.get_dsn(user="maria"), password=password) as maria,
        psycopg.connect(cluster.get_dsn(user="omar"), password=password) as omar,
        dbapi.connect(
            f"grpc://{cluster.nodes[0]['flight']}",
            db_kwargs={"username": "maria", "password": password},
            autocommit=True,
        ) as flight,
    ):
        assert omar.execute(TABLES_QUERY).fetchall() == sorted(TABLES)
        assert maria.execute(TABLES_QUERY).fetchall() == [("freight", "shipments")]
        [oid] = omar.execute("SELECT 'billing.samples'::regclass::oid").fetchone()
        for sql in [
            "SELECT count(*) FROM pg_namespace WHERE nspname = 'billing'",
            f"SELECT count(*) FROM pg_attribute WHERE attrelid = {oid}",
            "SELECT count(*) FROM information_schema.columns WHERE column_name = 'route'",
            "SELECT count(to_regclass('billing.samples'))",
            "SELECT count(*) FROM pg_stat_activity WHERE usename = 'omar'",
            f"SELECT pg_cancel_backend({omar.info.backend_pid})::int",
        ]:
            assert maria.execute(sql).fetchall() == [(0,)], sql
        [catalog] = flight.adbc_get_objects().read_all().to_pylist()
        tables = {
            schema["db_schema_name"]: [table["table_name"] for table in schema["db_schema_tables"]]
            for schema in catalog["catalog_db_schemas"]
        }
        assert tables["freight"] == ["shipments"]
        assert "billing" not in tables


def test_catalog_query_may_have_a_long_list(connection):
    oids = ", ".join(map(str, [23, *range(9000, 9100)]))
    rows = connection.execute(f"SELECT typname FROM pg_type WHERE oid IN ({oids})").fetchall()
    assert rows == [("int4",)]


def test_types_have_the_receive_functions_that_adbc_decodes_by(connection, postgres_dsn):
    sql = "SELECT oid, typreceive::text FROM pg_type WHERE typreceive != 0"
    with psycopg.connect(postgres_dsn) as postgres:
        expected = dict(postgres.execute(sql).fetchall())
    oids = [oid for (oid,) in connection.execute("SELECT oid FROM pg_type")]
    assert dict(connection.execute(sql).fetchall()) == {oid: expected[oid] for oid in oids}


def test_current_schemas_lists_a_namespace_once(connection):
    connection.execute("SET search_path = pg_catalog, pg_catalog")
    assert connection.execute("SELECT current_schemas(false)").fetchall() == [(["pg_catalog"],)]
