"""A revocation reaches all that a client holds open: sessions, cursors, transfers and uploads."""

import os
import signal
import socket
import threading
import time
from collections.abc import Iterator

import adbc_driver_manager
import psycopg
import pyarrow as pa
import pytest
import requests
from adbc_driver_flightsql import dbapi
from psycopg.errors import InsufficientPrivilege, InvalidPassword
from pyarrow import flight

from support.http_mocks import run_s3_proxy
from support.local_nodes import (
    PASSWORD,
    LocalNodes,
    call_api,
    connect_postgres,
    run_query,
    submit_query,
)
from support.nodes import TIMEOUT_SECONDS, get_metric, wait_until

TOKEN, SECOND_TOKEN = "0123456789abcdef", "fedcba9876543210"
GRANTS = 'tables = ["db.*"], write_tables = ["db.*"]'
CREDENTIALS = f'password = "{PASSWORD}", tokens = ["{TOKEN}"]'
#: The fields of the user `ann` after each revocation, and the error that it causes.
REVOCATIONS = {
    "password": (f'password = "other", {GRANTS}', InvalidPassword),
    "grant": (f"{CREDENTIALS}, tables = []", InsufficientPrivilege),
    "policy": (
        f'{CREDENTIALS}, {GRANTS}, row_filters."db.orders" = "id = 1"',
        InsufficientPrivilege,
    ),
}
DENIAL = "log in again|permission denied"
LARGE_ROW_COUNT = 100_000
#: Its 100 MB exceed what sockets and clients buffer.
LARGE_QUERY = (
    f"SELECT repeat('x', 1000) || n FROM db.orders, generate_series(1, {LARGE_ROW_COUNT // 2}) n"
)


def reload_config(nodes: LocalNodes, text: str) -> None:
    counts = [get_metric(node, "shoal_config_reloads_total") for node in nodes.nodes]
    nodes.config_path.with_suffix(".new").write_text(text)
    nodes.config_path.with_suffix(".new").replace(nodes.config_path)
    for node, count in zip(nodes.nodes, counts, strict=True):
        os.kill(node["pid"], signal.SIGHUP)
        wait_until(lambda it=node, n=count: get_metric(it, "shoal_config_reloads_total") > n)


def configure_user(nodes: LocalNodes, fields: str = f"{CREDENTIALS}, {GRANTS}") -> None:
    root = f'users.root = {{ password = "{PASSWORD}", {GRANTS} }}'
    reload_config(nodes, f"{root}\nusers.ann = {{ {fields} }}")


@pytest.fixture(scope="module")
def cluster(binary_directory, tmp_path_factory) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("revocation")) as nodes:
        configure_user(nodes)
        for _ in range(2):
            nodes.start_node("--allow-writes")
        with connect_postgres(nodes.nodes[0], "root") as connection:
            for name in ["orders", "invoices", "members"]:
                connection.execute(f"CREATE TABLE db.{name} AS SELECT generate_series(1, 2) AS id")
        yield nodes


@pytest.fixture
def nodes(cluster) -> LocalNodes:
    configure_user(cluster)
    return cluster


def connect_flight(node: dict) -> dbapi.Connection:
    options = {"username": "ann", "password": PASSWORD}
    return dbapi.connect(f"grpc://{node['flight']}", options, autocommit=True)


def post_statement(node: dict, sql: str, **options) -> str:
    """Return the first `nextUri`."""
    url = f"http://{node['http']}/v1/statement"
    return requests.post(url, sql, timeout=TIMEOUT_SECONDS, **options).json()["nextUri"]


def fetch_last_page(uri: str, **options) -> requests.Response:
    while "nextUri" in (response := requests.get(uri, timeout=TIMEOUT_SECONDS, **options)).json():
        uri = response.json()["nextUri"]
    return response


def test_session_ends_when_its_password_changes(nodes):
    with connect_postgres(nodes.nodes[0], "ann") as connection:
        configure_user(nodes, f'password = "{PASSWORD}", {GRANTS}')
        assert len(connection.execute("TABLE db.orders").fetchall()) == 2
        configure_user(nodes, REVOCATIONS["password"][0])
        with pytest.raises(InvalidPassword):
            connection.execute("TABLE db.orders")
        assert connection.closed


@pytest.mark.parametrize("revocation", REVOCATIONS)
@pytest.mark.parametrize("sql", ["TABLE db.orders", "SELECT relname FROM pg_class"])
def test_cursor_is_denied_after_a_revocation(nodes, sql, revocation):
    fields, error_type = REVOCATIONS[revocation]
    with connect_postgres(nodes.nodes[0], "ann") as connection:
        connection.execute(f"DECLARE c CURSOR WITH HOLD FOR {sql}")
        configure_user(nodes, f'{CREDENTIALS}, tables = ["db.*", "other.*"]')
        assert connection.execute("FETCH 1 FROM c").rowcount == 1
        configure_user(nodes, fields)
        with pytest.raises(error_type):
            connection.execute("FETCH ALL FROM c")


def test_cursor_outlasts_the_revocation_of_another_table(nodes):
    with connect_postgres(nodes.nodes[0], "ann") as connection:
        connection.execute("BEGIN; DECLARE c CURSOR FOR TABLE db.orders; FETCH 1 FROM c")
        configure_user(nodes, f'{CREDENTIALS}, tables = ["db.orders"]')
        assert connection.execute("FETCH ALL FROM c").rowcount == 1


def stream_postgres(node: dict) -> Iterator[int]:
    with connect_postgres(node, "ann") as connection:
        yield from (1 for _ in connection.cursor().stream(LARGE_QUERY))


def stream_copy(node: dict) -> Iterator[int]:
    with (
        connect_postgres(node, "ann") as connection,
        connection.cursor().copy(f"COPY ({LARGE_QUERY}) TO STDOUT") as copy,
    ):
        yield from (1 for _ in copy)


def stream_http(node: dict) -> Iterator[int]:
    url = f"http://{node['http']}/v1/queries/{submit_query(node, LARGE_QUERY, 'ann')}/result"
    headers = {"Accept": "text/csv", "Accept-Encoding": "identity"}
    options = {"auth": ("ann", PASSWORD), "stream": True, "timeout": TIMEOUT_SECONDS}
    with requests.get(url, headers=headers, **options) as response:
        yield from (chunk.count(b"\n") for chunk in response.iter_content(1 << 16))


def stream_flight(node: dict) -> Iterator[int]:
    type_url = b"type.googleapis.com/arrow.flight.protocol.sql.TicketStatementQuery"
    value = b"\x0a\x20" + submit_query(node, LARGE_QUERY, "ann").encode()
    ticket = flight.Ticket(b"\x0a%c%b\x12%c%b" % (len(type_url), type_url, len(value), value))
    with flight.connect(f"grpc://{node['flight']}") as client:
        options = flight.FlightCallOptions(
            headers=[client.authenticate_basic_token("ann", PASSWORD)]
        )
        yield from (len(chunk.data) for chunk in client.do_get(ticket, options))


def stream_trino(node: dict) -> Iterator[int]:
    sql = "SELECT rpad('x', 1000, 'x') || cast(a * 10000 + b AS varchar) FROM db.orders, "
    sql += "UNNEST(sequence(1, 5)) x(a), UNNEST(sequence(1, 10000)) y(b)"
    page = {"nextUri": post_statement(node, sql, auth=("ann", PASSWORD))}
    while "nextUri" in page:
        page = requests.get(page["nextUri"], timeout=TIMEOUT_SECONDS).json()
        if "error" in page:
            raise PermissionError(page["error"]["message"])
        if "data" in page:
            yield len(page["data"])


@pytest.mark.parametrize("revocation", ["password", "grant"])
@pytest.mark.parametrize(
    ("stream_rows", "error_type", "message"),
    [
        (stream_postgres, psycopg.Error, DENIAL),
        (stream_copy, psycopg.Error, DENIAL),
        (stream_http, requests.exceptions.ChunkedEncodingError, None),
        (stream_flight, flight.FlightError, DENIAL),
        (stream_trino, PermissionError, DENIAL),
    ],
)
def test_transfer_ends_after_a_revocation(nodes, stream_rows, error_type, message, revocation):
    row_counts = stream_rows(nodes.nodes[0])
    assert next(row_counts) < LARGE_ROW_COUNT
    configure_user(nodes, REVOCATIONS[revocation][0])
    with pytest.raises(error_type, match=message):
        sum(row_counts)


@pytest.mark.parametrize("revocation", ["password", "grant"])
def test_upload_that_ends_after_a_revocation_writes_nothing(nodes, revocation):
    node, (fields, error_type) = nodes.nodes[0], REVOCATIONS[revocation]
    with (
        connect_postgres(node, "ann") as connection,
        pytest.raises(error_type),
        connection.cursor().copy("COPY db.orders FROM STDIN") as copy,
    ):
        copy.write_row([3])
        configure_user(nodes, fields)

    def generate_batches() -> Iterator[pa.RecordBatch]:
        # The node has begun to read the call once the first batch has left the client's buffers.
        yield from [pa.record_batch({"id": pa.array(range(1 << 20), pa.int32())})] * 4
        configure_user(nodes, fields)

    configure_user(nodes)
    batches = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int32()}), generate_batches())
    with (
        connect_flight(node) as connection,
        connection.cursor() as cursor,
        pytest.raises(adbc_driver_manager.Error, match=DENIAL),
    ):
        cursor.adbc_ingest("orders", batches, "append", db_schema_name="db")
    assert run_query(node, "SELECT count(*) FROM db.orders", "root") == [(2,)]


def exchange_messages(connection: psycopg.Connection, messages: list[bytes], last: bytes) -> bytes:
    """Each of `messages` is a type and a body. Return the types of the replies up to `last`."""
    with socket.socket(fileno=os.dup(connection.fileno())) as client:
        client.settimeout(TIMEOUT_SECONDS)
        client.sendall(b"".join(it[:1] + (len(it) + 3).to_bytes(4) + it[1:] for it in messages))
        types = b""
        with client.makefile("rb") as replies:
            while not types.endswith(last) and (header := replies.read(5)):
                replies.read(int.from_bytes(header[1:]) - 4)
                types += header[:1].strip(b"N")
    return types


def encode_execution(sql: str) -> list[bytes]:
    return [b"P\0%b\0\0\0" % sql.encode(), b"B" + bytes(8), b"E" + bytes(5)]


def test_committed_write_gets_no_error_at_the_close_of_its_portal(nodes):
    with connect_postgres(nodes.nodes[0], "ann") as connection:
        messages = [*encode_execution("CREATE TABLE db.closed AS SELECT 1 AS id"), b"H"]
        assert exchange_messages(connection, messages, b"C") == b"12C"
        configure_user(nodes, REVOCATIONS["password"][0])
        assert exchange_messages(connection, [b"CP\0", b"S"], b"Z") == b"3Z"


def test_batch_that_ends_after_a_revocation_writes_nothing(nodes):
    with connect_postgres(nodes.nodes[0], "ann") as connection:
        messages = [*encode_execution("INSERT INTO db.orders VALUES (3)") * 2, b"H"]
        assert exchange_messages(connection, messages, b"C12C") == b"12C12C"
        configure_user(nodes, REVOCATIONS["password"][0])
        assert exchange_messages(connection, [b"S"], b"Z") == b"EZ"
    assert run_query(nodes.nodes[0], "SELECT count(*) FROM db.orders", "root") == [(2,)]


def test_next_uri_needs_its_token_or_another_of_its_user_at_every_node(nodes):
    node, peer = nodes.nodes
    uris = [
        post_statement(node, "TABLE db.orders", **options).replace(node["http"], peer["http"])
        for options in [
            {"headers": {"Authorization": f"Bearer {TOKEN}"}},
            {"auth": ("ann", PASSWORD)},
        ]
    ]
    configure_user(nodes, f'password = "{PASSWORD}", tokens = ["{SECOND_TOKEN}"], {GRANTS}')

    assert fetch_last_page(uris[0]).status_code == 401
    assert fetch_last_page(uris[0], auth=("root", PASSWORD)).status_code == 401
    headers = {"Authorization": f"Bearer {SECOND_TOKEN}"}
    assert len(fetch_last_page(uris[0], headers=headers).json()["data"]) == 2
    assert len(fetch_last_page(uris[1]).json()["data"]) == 2


def test_revoked_next_uri_starts_no_write_and_gets_the_outcome_of_a_started_one(nodes):
    node = nodes.nodes[0]
    started_uri, unstarted_uri = (
        post_statement(node, f"CREATE TABLE db.{name} AS SELECT 1 AS id", auth=("ann", PASSWORD))
        for name in ["started", "unstarted"]
    )
    fetch_last_page(started_uri)
    configure_user(nodes, REVOCATIONS["password"][0])

    assert fetch_last_page(started_uri).json()["updateCount"] == 1
    assert fetch_last_page(unstarted_uri).json()["error"]["sqlState"] == "28P01"
    with pytest.raises(psycopg.errors.UndefinedTable):
        run_query(node, "TABLE db.unstarted", "root")


def test_transaction_keeps_its_snapshots_and_loses_a_removed_entitlement(nodes):
    condition = "id IN (SELECT m.id FROM members m)"
    filters = ", ".join(f'row_filters."db.{it}" = "{condition}"' for it in ["orders", "invoices"])
    configure_user(nodes, f"{CREDENTIALS}, {GRANTS}, {filters}")
    node = nodes.nodes[0]
    sql = "SELECT (SELECT count(*) FROM db.members), (SELECT count(*) FROM db.orders)"
    with connect_postgres(node, "ann") as connection, connect_postgres(node, "root") as admin:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        # The third run has a plan template.
        assert [connection.execute(sql).fetchone() for _ in range(3)] == [(2, 2)] * 3
        admin.execute("DELETE FROM db.members WHERE id = 1; INSERT INTO db.invoices VALUES (1)")
        assert connection.execute("TABLE db.invoices").fetchall() == [(2,)]
        assert [connection.execute(sql).fetchone() for _ in range(3)] == [(2, 1)] * 3


@pytest.mark.parametrize("former_fields", ["admin = false", "admin = true"])
def test_reload_during_an_outage_of_the_store_applies(
    binary_directory, tmp_path, start_stand_in, former_fields
):
    is_down = threading.Event()
    with (
        start_stand_in() as store,
        run_s3_proxy(store, lambda _: "AccessDenied" if is_down.is_set() else None) as proxy,
        LocalNodes(binary_directory, tmp_path, "s3://lake") as nodes,
    ):
        store.create_bucket("lake")
        nodes.write_users(former=former_fields)
        node = nodes.start_node(environment=proxy.get_environment())
        is_down.set()
        nodes.config_path.write_text(f'users.maria.password = "{PASSWORD}"')
        # Only the first user without `tables` needs the ledger, so only that reload waits.
        if former_fields == "admin = true":
            wait_until(lambda: get_metric(node, "shoal_config_reload_failed"))
            is_down.clear()
        wait_until(lambda: call_api(node, "/", "former").status_code == 401)


@pytest.mark.parametrize("protocol", ["postgres", "http"])
def test_paused_node_applies_a_revocation_before_the_next_write(nodes, protocol):
    node, sql = nodes.nodes[0], "INSERT INTO db.members VALUES (77)"
    with connect_postgres(node, "ann") as connection:
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            text = nodes.config_path.read_text()
            nodes.config_path.write_text(
                text.replace(f"{CREDENTIALS}, {GRANTS}", REVOCATIONS["grant"][0])
            )
            time.sleep(2.1)
        finally:
            threading.Timer(0.3, os.kill, [node["pid"], signal.SIGCONT]).start()
        if protocol == "http":
            assert call_api(node, "/v1/queries", "ann", sql=sql).status_code == 403
        else:
            with pytest.raises(InsufficientPrivilege):
                connection.execute(sql)
