"""Sends the same protocol messages to Shoal and to PostgreSQL, and compares the replies."""

import os
import socket
import struct
from contextlib import closing

import psycopg
import pytest

SERIES = "SELECT n::int8 FROM generate_series(1, 6) AS t (n) ORDER BY 1"
TIMEOUT_SECONDS = 60


def encode_message(kind: str, *fields: str | bytes) -> bytes:
    body = b"".join(it.encode() + b"\0" if isinstance(it, str) else it for it in fields)
    return kind.encode() + struct.pack("!i", 4 + len(body)) + body


def encode_query(sql: str) -> bytes:
    return encode_message("Q", sql)


def encode_parse(sql: str, name: str = "", oids: tuple[int, ...] = ()) -> bytes:
    return encode_message("P", name, sql, struct.pack(f"!h{len(oids)}i", len(oids), *oids))


def encode_bind(portal: str = "", statement: str = "", texts=(), result_format: int = 0) -> bytes:
    values = [struct.pack("!i", len(text.encode())) + text.encode() for text in texts]
    head, tail = struct.pack("!hh", 0, len(values)), struct.pack("!hh", 1, result_format)
    return encode_message("B", portal, statement, head, *values, tail)


def encode_execute(portal: str = "", max_rows: int = 0) -> bytes:
    return encode_message("E", portal, struct.pack("!i", max_rows))


SYNC = encode_message("S")
BEGIN, FAIL = encode_query("BEGIN"), encode_query("SELEC")
OPEN_PORTAL = [BEGIN, encode_parse(SERIES, "s"), encode_bind("p", "s", result_format=1)]
SCRIPTS = {
    "row limits": [*OPEN_PORTAL, *[encode_execute("p", 3)] * 4, SYNC],
    "empty statements": [
        encode_query(" ; ;"),
        encode_query("; SELECT 1;; SELECT 2;"),
        encode_parse("") + encode_message("D", b"S", "") + encode_bind(),
        encode_message("D", b"P", "") + encode_execute() * 2 + SYNC,
    ],
    "completed command": [
        encode_parse("SET jit = off") + encode_bind() + encode_execute(),
        encode_message("D", b"P", "") + encode_execute() + SYNC,
    ],
    "simple query replaces the unnamed statement and portal": [
        BEGIN + encode_parse(SERIES) + encode_bind() + encode_query("SELECT 1"),
        encode_execute() + SYNC + encode_query("ROLLBACK") + encode_bind() + SYNC,
    ],
    "SQL commands advance a portal": [
        *OPEN_PORTAL,
        encode_query("MOVE 1 p") + encode_execute("p", 1) + encode_query("FETCH 2 p"),
        encode_execute("p") + encode_query("CLOSE p") + encode_execute("p") + SYNC,
    ],
    "messages advance a cursor": [
        BEGIN + encode_query(f"DECLARE c CURSOR FOR {SERIES}") + encode_execute("c", 2),
        encode_query("FETCH c") + encode_message("C", b"P", "c") + encode_query("FETCH c"),
    ],
    "cursors and portals share names": [
        *OPEN_PORTAL,
        encode_query("DECLARE p CURSOR FOR SELECT 1"),
    ],
    "portal survives a rollback to a savepoint": [
        *OPEN_PORTAL,
        encode_execute("p", 2) + encode_query("SAVEPOINT a") + FAIL,
        encode_query("ROLLBACK TO a") + encode_execute("p") + SYNC,
    ],
    "aborted transaction": [
        *OPEN_PORTAL,
        encode_execute("p", 2) + FAIL + encode_execute("p") + SYNC,
        encode_message("D", b"P", "p") + SYNC + encode_message("D", b"S", "s") + SYNC,
        encode_parse("SELECT 1") + SYNC + encode_bind("", "s") + SYNC,
        encode_parse("ROLLBACK") + encode_bind() + encode_execute() + encode_execute("p") + SYNC,
    ],
    "held cursor needs a commit": [
        encode_query(f"DECLARE a CURSOR WITH HOLD FOR {SERIES}"),
        encode_query(f"BEGIN; DECLARE b CURSOR WITH HOLD FOR {SERIES}; ROLLBACK"),
        encode_query(f"DECLARE c CURSOR WITH HOLD FOR {SERIES}; SELECT 1 / 0"),
        *(encode_query(f"FETCH {name}") for name in "abc"),
    ],
    "error discards a simple query until Sync": [
        encode_parse("SELEC") + encode_query("SELECT 1") + encode_message("H") + SYNC + SYNC
    ],
    "stray COPY messages": [
        encode_message("d", b"1\n") + encode_message("c") + encode_message("f", "reason"),
        encode_query("SELECT 1"),
    ],
    "zero byte in a query": [encode_query("SELECT 1\0 WHERE false"), encode_query("SELECT 2")],
}
PARAMETERS = {
    "bool": ["t", " yes ", "OFF", "maybe"],
    "int4": [" +12 ", "1.5", ""],
    "float8": ["-Infinity", "nan", " 1e-3", "1e999"],
    "numeric": ["-1.50", ".5e2", "1e-3"],
    "bytea": [r"\x00 ff", r"a\001\\", r"\x0"],
    "date": ["2024-02-29 +02", "20240229", "2024-02-29 23:00:00-05", "epoch", "2023-02-29"],
    "time": ["1:02", "23:59:59.9999999", "01:02:03.5+02", "24:00:00"],
    "timestamp": ["2024-02-29", "2024-02-29 01:02", "2024-02-29 01:02:03.4567896+05"],
    # The first is skipped and the second is repeated in the session's time zone.
    "timestamptz": ["2024-03-10 02:30:00", "2024-11-03 01:30:00", "2024-07-01 12:00 Asia/Tokyo"],
    "interval": [
        "1 years 2 mons 3 days 4 hours 5 mins 6.5 secs",
        "P1Y2M1W3DT4H5M6.5S",
        "1 day ago",
        "-1:30",
    ],
    "text[]": [r'{a\,b, "c\"" ,NULL,"NULL"}', "{}", "{a,}"],
}


def run_script(dsn: str, messages: list[bytes]) -> list[str]:
    """Return the type of each reply, with its content if that is independent of the server."""
    with (
        closing(psycopg.connect(dsn, sslmode="disable", gssencmode="disable")) as connection,
        socket.socket(fileno=os.dup(connection.fileno())) as stream,
        stream.makefile("rb") as reader,
    ):
        stream.settimeout(TIMEOUT_SECONDS)
        stream.sendall(b"".join(messages) + encode_message("X"))
        replies = []
        while kind := reader.read(1).decode():
            body = reader.read(int.from_bytes(reader.read(4)) - 4)
            if kind == "E":
                [body] = [field for field in body.split(b"\0") if field.startswith(b"C")]
            if kind not in "NS":
                replies.append(kind if kind == "T" else f"{kind} {body!r}")
        return replies


@pytest.mark.parametrize("name", SCRIPTS)
def test_replies_match_postgres(cluster, postgres_dsn, name):
    expected = run_script(postgres_dsn, SCRIPTS[name])
    assert expected[-1].startswith("Z")
    assert run_script(cluster.get_dsn(), SCRIPTS[name]) == expected


@pytest.mark.parametrize("type_name", PARAMETERS)
def test_text_parameters_match_postgres(cluster, postgres_dsn, type_name):
    parse = encode_parse("SELECT $1", oids=(psycopg.postgres.types.get_oid(type_name),))
    script = [encode_query("SET TIME ZONE 'America/New_York'"), parse]
    script += [
        encode_bind(texts=[text]) + encode_execute() + SYNC for text in PARAMETERS[type_name]
    ]
    # Of an error, only the class of its SQLSTATE is compared.
    actual, expected = (
        [reply[:7] if reply[0] == "E" else reply for reply in run_script(dsn, script)]
        for dsn in [cluster.get_dsn(), postgres_dsn]
    )
    assert actual == expected


def test_function_call_fails_without_closing_the_connection(cluster):
    call = encode_message("F", struct.pack("!ihhh", 1, 0, 0, 0))
    replies = run_script(cluster.get_dsn(), [call, encode_query("")])
    assert replies == ["E b'C0A000'", "Z b'I'", "I b''", "Z b'I'"]
