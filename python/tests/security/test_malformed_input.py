"""Malformed and oversized input on each port of a node is refused at once and harms no other query.

"At once" needs no clock: the client keeps its socket open, and the node's own timeouts are longer
than `REPLY_TIMEOUT_SECONDS`. SHOAL_FUZZ_SEED and SHOAL_FUZZ_SCALE vary the mutations.
"""

import os
import random
import socket
import struct
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pyarrow as pa
import pytest
import requests
from pyarrow import flight

from support.certificates import create_certificate
from support.nodes import LOG_NAME, get_metric, run_node, wait_until

REPLY_TIMEOUT_SECONDS = 40
MUTATION_COUNT = 300 * int(os.environ.get("SHOAL_FUZZ_SCALE", 1))
BOUNDARY_VALUES = [b"\0", b"\xff", b"\0\0\0\0", b"\x7f\xff\xff\xff", b"\xff\xff\xff\xff"]
SECURED_CONFIG = """
peer_secret = "the secret of this test"
tls = { certificate = "server.crt", private_key = "server.key" }
users.analyst.password = "password"
"""


def encode_message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack(">I", len(body) + 4) + body


def encode_field(number: int, value: bytes) -> bytes:
    """Encode a length-delimited protobuf field."""
    length, prefix = len(value), bytearray([number << 3 | 2])
    while length > 127:
        prefix.append(length & 127 | 128)
        length >>= 7
    return bytes([*prefix, length]) + value


def encode_command(name: str, value: bytes) -> bytes:
    type_url = f"type.googleapis.com/arrow.flight.protocol.sql.{name}".encode()
    return encode_field(1, type_url) + encode_field(2, encode_field(1, value))


STARTUP = encode_message(b"", b"\0\3\0\0user\0analyst\0options\0-c TimeZone=UTC\0\0")
SSL_REQUEST = encode_message(b"", struct.pack(">HH", 1234, 5679))
TLS_HELLO = b"\x16\3\1\0\x2f\1\0\0\x2b\3\3" + bytes(32) + b"\0\0\2\x13\1\1\0\0\0"
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
HTTP_HEAD = b"POST /v1/queries HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
EXTENDED_QUERY = [
    (b"P", b"s\0SELECT $1, $2\0\0\2\0\0\0\x17\0\0\6\xa4"),
    (b"B", b"p\0s\0\0\2\0\1\0\0\0\2\0\0\0\4\0\0\0\7\0\0\0\x041.25\0\1\0\1"),
    (b"D", b"Pp\0"),
    (b"E", b"p\0\0\0\0\1"),
    (b"C", b"Ss\0"),
    (b"S", b""),
]
SESSIONS = {
    "pg": [
        STARTUP + b"".join(encode_message(*message) for message in EXTENDED_QUERY),
        STARTUP + encode_message(b"Q", b"SHOW TimeZone\0"),
        SSL_REQUEST + TLS_HELLO,
        encode_message(b"", struct.pack(">HHii", 1234, 5678, 1, 2)),
    ],
    "http": [
        HTTP_HEAD + b'Content-Length: 19\r\n\r\n{"sql": "SELECT 1"}',
        b"GET /v1/queries/0123456789abcdef0123456789abcdef/result HTTP/1.1\r\nHost: localhost\r\n"
        b"Accept: text/csv;q=0.5, */*\r\nAuthorization: Basic YTpi\r\n\r\n",
        TLS_HELLO,
    ],
    "flight": [HTTP2_PREFACE + b"\0\0\3\1\5\0\0\0\1\x83\x86\x84", TLS_HELLO],
    "peer": [b"\0\x30\x0dshoal 0.1.0/3" + bytes(34), TLS_HELLO],
}


def generate_inputs(corpus: list[bytes]) -> Iterator[bytes]:
    generator = random.Random(int(os.environ.get("SHOAL_FUZZ_SEED", 0)))
    for _ in range(MUTATION_COUNT):
        data = bytearray(generator.choice(corpus))
        for _ in range(generator.randint(1, 3)):
            value = generator.choice([generator.randbytes(1), generator.choice(BOUNDARY_VALUES)])
            start = generator.randrange(len(data))
            data[start : start + len(value)] = value
        yield bytes(data)


def split_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def exchange_bytes(address: str, data: bytes, ends_input: bool = False) -> bytes:
    """Return what the node sends before it closes the connection."""
    reply = b""
    with socket.create_connection(split_address(address), REPLY_TIMEOUT_SECONDS) as connection:
        # The node may close the connection before it has read everything.
        with suppress(OSError):
            connection.sendall(data)
            if ends_input:
                connection.shutdown(socket.SHUT_WR)
        with suppress(ConnectionError):
            while chunk := connection.recv(1 << 16):
                reply += chunk
    return reply


def get_dsn(node: dict) -> str:
    return f"postgresql://analyst:password@{node['pg']}/shoal"


@pytest.fixture(scope="module")
def node(request, binary_directory, tmp_path_factory) -> Iterator[dict]:
    """A node on which another client runs queries throughout, none of which may fail."""
    directory = tmp_path_factory.mktemp("malformed")
    create_certificate(directory)
    is_secured = request.param == "secured"
    (directory / "shoal.toml").write_text(SECURED_CONFIG if is_secured else "")
    command = [binary_directory / "shoal", "node", "--config", directory / "shoal.toml"]
    command += ["--catalog", directory.as_uri(), "--ledger", (directory / "ledger").as_uri()]
    command += ["--threads=2", "--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
    has_ended = threading.Event()

    def run_bystander(connection: psycopg.Connection) -> None:
        is_last = False
        while not is_last:
            is_last = has_ended.wait(0.1)
            sql = "SELECT sum(n) FROM generate_series(1, 1000) AS numbers(n)"
            assert connection.execute(sql).fetchall() == [(500500,)]

    with (
        run_node(command, directory) as node,
        psycopg.connect(get_dsn(node), autocommit=True) as connection,
        ThreadPoolExecutor() as pool,
    ):
        bystander = pool.submit(run_bystander, connection)
        yield node
        has_ended.set()
        bystander.result()
    assert "panicked" not in (directory / LOG_NAME).read_text()


on_both_nodes = pytest.mark.parametrize("node", ["open", "secured"], indirect=True)


@on_both_nodes
@pytest.mark.parametrize("port", SESSIONS)
@pytest.mark.parametrize("prefix", [b"", b"\x16"], ids=["plain", "tls"])
def test_garbage_closes_the_connection(node, port, prefix):
    reply = exchange_bytes(node[port], prefix + b"\xff" * (1 << 20))
    assert len(reply) < 1000


@on_both_nodes
@pytest.mark.parametrize("port", SESSIONS)
def test_mutated_sessions_end(node, port):
    replies = {exchange_bytes(node[port], data, True) for data in generate_inputs(SESSIONS[port])}
    assert len(replies) > 1


@on_both_nodes
def test_datagrams_are_rejected(node):
    metric = "shoal_cluster_gossip_rejections_total"
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for length in [0, 1, 12, 28, 1400, 60_000]:
            # Nodes of other tests may also gossip to this port number.
            count = get_metric(node, metric)
            sender.sendto(bytes(length), split_address(node["peer"]))
            wait_until(lambda count=count: get_metric(node, metric) > count)


@pytest.mark.parametrize("node", ["open"], indirect=True)
class TestLimits:
    """Each error names the limit."""

    def test_postgres_message(self, node):
        assert b"limit is 16777216" in exchange_bytes(node["pg"], STARTUP + b"Q\x7f\xff\xff\xff")
        assert b"08P01" in exchange_bytes(node["pg"], b"\0\1\0\0\0\3\0\0")

    @pytest.mark.parametrize(
        ("sql", "limit"),
        [
            (f"SELECT '{'x' * (1 << 20)}'", "1048576"),
            (f"SELECT {'(' * 100_000}1{')' * 100_000}", "128"),
            (f"SELECT 1{' + 1' * 100_000}", "128"),
            (" UNION ALL ".join(["SELECT 1"] * 10_000), "512|4096"),
        ],
        ids=["length", "parentheses", "operators", "unions"],
    )
    def test_sql(self, node, sql, limit):
        with (
            psycopg.connect(get_dsn(node), autocommit=True) as connection,
            pytest.raises(psycopg.errors.ProgramLimitExceeded, match=limit),
        ):
            connection.execute(sql)
        response = requests.post(f"http://{node['http']}/v1/queries", json={"sql": sql})
        assert response.json()["error"]["code"] == "54000"

    def test_mutated_catalog_queries_are_answered(self, node):
        corpus = [
            b"SELECT format_type(oid, 8), typname::regtype FROM pg_type WHERE typname ~ '^(int.)$'",
            b"SELECT '\"pg_catalog\".pg_class'::regclass::oid, ('{1,2}'::oid[])[2]",
            b"SELECT ARRAY(SELECT nspname FROM pg_namespace ORDER BY 1 LIMIT 2 OFFSET 1)",
            b"SELECT n.nspname, count(*), string_agg(relname, ',' ORDER BY 1) FROM pg_class c "
            b"LEFT JOIN pg_namespace n ON n.oid = c.relnamespace GROUP BY 1 HAVING count(*) > 0",
            b"WITH t(a) AS (VALUES (1), (2)) SELECT a * 3 / 2 % 5 - 1 FROM t UNION "
            b"SELECT typlen FROM pg_type WHERE oid = ANY('{20,23}') ORDER BY 1 DESC",
            b"SELECT substring(nspname, 2, 3), parse_ident('a.\"b\"'), quote_ident(nspname), i "
            b"FROM pg_namespace, generate_series(1, 3) s(i) WHERE nspname LIKE 'pg\\_%'",
        ]
        with psycopg.connect(get_dsn(node), autocommit=True) as connection:
            row_counts = set()
            for sql in generate_inputs(corpus):
                row_counts.add(connection.pgconn.exec_(sql).ntuples)
                assert not connection.closed, sql
        assert len(row_counts) > 1

    def test_http_request(self, node):
        head = HTTP_HEAD + b"Connection: close\r\n"
        for rest, status in [
            (b"Content-Length: 99999999999\r\n\r\n" + b" " * ((8 << 20) + 1), b"413"),
            (b"Content-Length: 100000\r\n\r\n" + b"[" * 100_000, b"400"),
            (b"Header: value\r\n" * 200, b"431"),
        ]:
            assert exchange_bytes(node["http"], head + rest).startswith(b"HTTP/1.1 " + status)

    def test_flight_message(self, node):
        command = encode_command("CommandStatementQuery", b" " * (5 << 20))
        with (
            flight.connect(f"grpc://{node['flight']}") as client,
            pytest.raises(pa.ArrowException, match="limit is: 4194304"),
        ):
            client.get_flight_info(flight.FlightDescriptor.for_command(command))

    def test_mutated_flight_commands_are_answered(self, node):
        with flight.connect(f"grpc://{node['flight']}") as client:
            request = encode_command("ActionCreatePreparedStatementRequest", b"SELECT $1::int")
            [result] = client.do_action(flight.Action("CreatePreparedStatement", request))
            # The result's first field is the handle, as in the command that uses it.
            value = result.body.to_pybytes().partition(b"StatementResult")[2]
            type_url = (
                b"type.googleapis.com/arrow.flight.protocol.sql.CommandPreparedStatementQuery"
            )
            corpus = [
                encode_field(1, type_url) + value,
                encode_command("CommandStatementQuery", b"SHOW TimeZone"),
                encode_command("TicketStatementQuery", b"0123456789abcdef" * 2),
                encode_command("CommandGetTables", b"shoal"),
            ]
            messages = set()
            for data in generate_inputs(corpus):
                for call in [
                    lambda it: client.get_flight_info(flight.FlightDescriptor.for_command(it)),
                    lambda it: client.do_get(flight.Ticket(it)).read_all(),
                ]:
                    try:
                        call(data)
                    except pa.ArrowException as error:
                        assert not isinstance(error, flight.FlightUnavailableError), data
                        messages.add(str(error))
        assert len(messages) > 1
