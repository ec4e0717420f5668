"""Arrow Flight SQL, through the ADBC driver and PyArrow's Flight client."""

import datetime
import decimal
import json
from collections.abc import Iterator

import adbc_driver_flightsql
import adbc_driver_manager
import pyarrow as pa
import pytest
import requests
from adbc_driver_flightsql import dbapi
from pyarrow import flight
from pyiceberg.catalog.sql import SqlCatalog

from shoal_check.cluster import run_server
from shoal_tpch import publish_table

ROW_COUNT = 30_000
ITEMS = pa.table(
    {
        "id": range(ROW_COUNT),
        # The result exceeds the driver's limit of 16 MiB for one message.
        "name": [f"{index:0>700}" for index in range(ROW_COUNT)],
    }
)
ENDLESS_QUERY = "SELECT sum(a.id + b.id + c.id) FROM shop.items a, shop.items b, shop.items c"


@pytest.fixture(scope="module")
def cluster(start_cluster, tmp_path_factory):
    warehouse_url = tmp_path_factory.mktemp("warehouse").as_uri()
    catalog = SqlCatalog("shop", uri="sqlite:///:memory:", warehouse=warehouse_url)
    catalog.create_namespace("shop")
    table = catalog.create_table("shop.items", ITEMS.schema)
    table.append(ITEMS)
    publish_table(table)
    with start_cluster(warehouse_url) as cluster:
        yield cluster


@pytest.fixture
def cursor(cluster) -> Iterator[dbapi.Cursor]:
    with connect_node(cluster.nodes[0]) as connection, connection.cursor() as cursor:
        yield cursor


def connect_node(node: dict, **options: str) -> dbapi.Connection:
    return dbapi.connect(f"grpc://{node['flight']}", db_kwargs=options, autocommit=True)


def fetch_rows(node: dict, sql: str, **options: str) -> list[tuple]:
    with connect_node(node, **options) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetchall()


def submit_query(cursor: dbapi.Cursor, sql: str) -> flight.FlightInfo:
    [partition], _ = cursor.adbc_execute_partitions(sql)
    return flight.FlightInfo.deserialize(partition)


@pytest.mark.parametrize(
    ("expression", "scale", "expected"),
    [
        ("id::int / 3.0", 20, "0.66666666666666666667"),
        ("avg(id * 4000000000000000000) OVER ()", 19, "8000000000000000000"),
        ("coalesce(nullif(id, 2) * 1.25, 0)", 2, "0"),
    ],
)
def test_computed_numeric_has_one_arrow_scale(cursor, expression, scale, expected):
    cursor.execute(f"SELECT {expression}, ARRAY[1.5, id] FROM shop.items WHERE id = 2")
    numbers, arrays = cursor.fetch_arrow_table().columns

    assert numbers.type == pa.decimal128(38, scale)
    assert numbers.to_pylist() == [decimal.Decimal(expected)]
    assert arrays.to_pylist() == [[1.5, 2]]


@pytest.mark.parametrize("expression", ["id * 1e40", "id / 3e30"])
def test_numeric_that_its_arrow_type_would_lose_is_refused(cursor, expression):
    with pytest.raises((adbc_driver_manager.Error, pa.ArrowException), match="decimal128"):
        cursor.execute(f"SELECT {expression} FROM shop.items WHERE id = 2").fetch_arrow_table()


def test_large_result_streams_in_order(cursor):
    cursor.execute("SELECT id, name FROM shop.items ORDER BY id")

    result = cursor.fetch_arrow_table()

    assert result.to_pydict() == ITEMS.to_pydict()
    assert result.schema.types == [pa.int64(), pa.string()]


def test_empty_result_has_its_columns(cursor):
    cursor.execute("SELECT id, id FROM shop.items WHERE id < 0")

    assert cursor.fetchall() == []
    assert [column[0] for column in cursor.description] == ["id", "id"]


def test_nested_strings_have_plain_types(cursor):
    cursor.execute("SELECT array_agg(right(name, 2) ORDER BY id) FROM shop.items WHERE id < 2")

    result = cursor.fetch_arrow_table()

    assert result.column(0).to_pylist() == [["00", "01"]]
    assert result.schema.types[0].value_type == pa.string()


def test_prepared_statement_runs_with_each_binding(cursor):
    sql = "SELECT count(*) FROM shop.items WHERE id < $1 AND name LIKE $2"

    assert cursor.adbc_prepare(sql).types == [pa.int64(), pa.string()]
    for parameters, expected in [((100, "%7"), 10), ((3, "%"), 3), ((None, "%"), 0)]:
        cursor.execute(sql, parameters)
        assert cursor.fetchall() == [(expected,)]


@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        ("WITH p AS (SELECT $1 AS n) SELECT count(*) FROM shop.items, p WHERE id < n", 5, 5),
        ("SELECT count(*) FROM shop.items WHERE id IN (VALUES ($1))", 5, 1),
        ("SELECT count(*) FROM shop.items WHERE id IN (SELECT unnest($1))", [2, 5], 2),
        ("SELECT DATE '2024-02-01' BETWEEN $1 - 30 AND $1", datetime.date(2024, 2, 10), True),
        ("SELECT sum(CASE WHEN id < 2 THEN $1 END) FROM shop.items", 10, 20),
    ],
)
def test_bound_value_decides_parameter_type(cursor, sql, value, expected):
    cursor.execute(sql, [value])
    assert cursor.fetchall() == [(expected,)]

    with pytest.raises(dbapi.Error, match="SQLSTATE 42"):
        cursor.execute(sql, [True])
        cursor.fetchall()


def test_limit_may_be_a_parameter(cursor):
    cursor.execute("SELECT * FROM shop.items LIMIT $1", (10,))

    assert cursor.fetch_arrow_table().num_rows == 10


def test_parameters_keep_their_values(cursor):
    values = (
        True,
        2**62,
        0.1,
        decimal.Decimal("12.340"),
        "it's é",
        b"\x00\xff",
        datetime.date(2024, 2, 29),
        datetime.datetime(2024, 2, 29, 1, 2, 3, 4),
        datetime.datetime(2024, 2, 29, 1, 2, 3, 4, datetime.UTC),
        [1, None, 3],
    )
    placeholders = ", ".join(f"${index + 1}" for index in range(len(values)))

    cursor.execute(f"SELECT {placeholders}", values)

    assert cursor.fetchall() == [values]


@pytest.mark.parametrize(
    ("sql", "parameters", "expected_code", "expected_sqlstate"),
    [
        ("SELEC 1", None, "INVALID_ARGUMENT", "42601"),
        ("SELECT * FROM shop.absent", None, "NOT_FOUND", "42P01"),
        ("SELECT 1 / id FROM shop.items", None, "INVALID_ARGUMENT", "22012"),
        ("DROP TABLE shop.items", None, "INVALID_ARGUMENT", "25006"),
        ("SELECT $1", None, "INVALID_ARGUMENT", "22023"),
        ("SELECT $1", pa.table({"a": [1, 2]}), "NOT_IMPLEMENTED", "0A000"),
        ("SELECT $1", ("x" * (3 << 20),), "INVALID_ARGUMENT", "54000"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_error_has_its_status(cursor, sql, parameters, expected_code, expected_sqlstate):
    with pytest.raises(dbapi.Error, match=f"SQLSTATE {expected_sqlstate}") as failure:
        cursor.execute(sql, parameters)
        cursor.fetchall()

    assert failure.value.status_code == adbc_driver_manager.AdbcStatusCode[expected_code]


def test_ticket_is_valid_at_another_node(cluster, cursor):
    info = submit_query(cursor, "SELECT max(id) AS last FROM shop.items")
    ticket = info.endpoints[0].ticket
    query_id = ticket.ticket[-32:].decode()

    with flight.connect(f"grpc://{cluster.nodes[1]['flight']}") as client:
        assert client.do_get(ticket).read_all().to_pylist() == [{"last": ROW_COUNT - 1}]
    reattach = f"SELECT * FROM query_result('{query_id}')"
    assert fetch_rows(cluster.nodes[1], reattach) == [(ROW_COUNT - 1,)]


def test_query_is_cancelled_at_another_node(cluster, cursor):
    info = submit_query(cursor, ENDLESS_QUERY)
    ticket, encoded = info.endpoints[0].ticket, info.serialize()
    # CancelFlightInfoRequest has the FlightInfo as field 1, after a varint length of two bytes.
    request = bytes([0x0A, len(encoded) & 0x7F | 0x80, len(encoded) >> 7]) + encoded

    with flight.connect(f"grpc://{cluster.nodes[1]['flight']}") as client:
        [reply] = client.do_action(("CancelFlightInfo", request))
        with pytest.raises(flight.FlightCancelledError):
            client.do_get(ticket).read_all()

    assert reply.body.to_pybytes() == b"\x08\x01"  # CANCEL_STATUS_CANCELLED
    status = requests.get(f"{cluster.get_http_url()}/v1/queries/{ticket.ticket[-32:].decode()}")
    assert status.json()["state"] == "cancelled"


def test_server_reports_its_name(cursor):
    assert cursor.connection.adbc_get_info()["vendor_name"] == "Shoal"


def test_user_and_settings_come_from_headers(cluster):
    sql = "SELECT current_user, current_setting('TimeZone')"
    header = adbc_driver_flightsql.DatabaseOptions.RPC_CALL_HEADER_PREFIX.value
    options = {"username": "maria", "password": "x", f"{header}shoal-set-timezone": "Asia/Tokyo"}

    assert fetch_rows(cluster.nodes[0], sql) == [("analyst", "UTC")]
    assert fetch_rows(cluster.nodes[0], sql, **options) == [("maria", "Asia/Tokyo")]


def test_configured_users_need_their_password(binary_directory, tmp_path):
    config_path, state_path = tmp_path / "config.toml", tmp_path / "state.json"
    config_path.write_text("users.maria.password = 'first'\nusers.omar.password = 'second'\n")
    command = [binary_directory / "shoal", "cluster", "--nodes=1", "--threads=1"]
    command += ["--catalog", tmp_path.as_uri(), "--ledger", (tmp_path / "ledger").as_uri()]
    command += ["--state-file", state_path, "--", "--config", config_path]
    (tmp_path / "ledger").mkdir()

    with run_server(command, state_path.exists):
        [node] = json.loads(state_path.read_text())["nodes"]
        maria = {"username": "maria", "password": "first"}
        assert fetch_rows(node, "SELECT current_user", **maria) == [("maria",)]
        for options in [{}, {**maria, "password": "second"}]:
            with pytest.raises(dbapi.Error, match="28P01"):
                fetch_rows(node, "SELECT 1", **options)

        with connect_node(node, **maria) as connection, connection.cursor() as cursor:
            ticket = submit_query(cursor, "SELECT 1").endpoints[0].ticket
        with flight.connect(f"grpc://{node['flight']}") as client:
            token = client.authenticate_basic_token("omar", "second")
            with pytest.raises(pa.ArrowKeyError, match="42704"):
                client.do_get(ticket, flight.FlightCallOptions(headers=[token])).read_all()
