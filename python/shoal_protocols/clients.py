"""One client for each protocol and format.

Each opens a connection, reads the whole result without creating Python values, and returns its row
count. The fragment cache is off, so that a repeated query is executed again.
"""

import json
from collections.abc import Callable, Mapping
from contextlib import closing
from functools import partial
from http.client import HTTPConnection, HTTPResponse

import psycopg
import pyarrow as pa
from adbc_driver_flightsql import DatabaseOptions, dbapi

Node = Mapping[str, str]
SETTING = "shoal.fragment_cache"
CHUNK_ROW_COUNT = 1000
CHUNK_BYTES = 1 << 20


def read_postgres(node: Node, sql: str, result_format: int) -> int:
    dsn = f"postgresql://analyst@{node['pg']}/shoal"
    with closing(psycopg.connect(dsn, options=f"-c {SETTING}=off")) as connection:
        client, row_count = connection.pgconn, 0
        client.nonblocking = 0
        client.send_query_params(sql.encode(), None, result_format=result_format)
        client.set_chunked_rows_mode(CHUNK_ROW_COUNT)
        while result := client.get_result():
            if result.error_message:
                raise RuntimeError(result.error_message.decode())
            row_count += result.ntuples
        return row_count


def read_flight(node: Node, sql: str) -> int:
    options = {f"{DatabaseOptions.RPC_CALL_HEADER_PREFIX.value}shoal-set-{SETTING}": "off"}
    with (
        dbapi.connect(f"grpc://{node['flight']}", db_kwargs=options, autocommit=True) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute(sql)
        return sum(batch.num_rows for batch in cursor.fetch_record_batch())


def read_http(node: Node, sql: str, accept: str, count_rows: Callable[[HTTPResponse], int]) -> int:
    with closing(HTTPConnection(node["http"])) as connection:
        body = json.dumps({"sql": sql, "settings": {SETTING: "off"}})
        connection.request("POST", "/v1/queries", body, {"Content-Type": "application/json"})
        status = json.load(connection.getresponse())
        if status["error"]:
            raise RuntimeError(status["error"]["message"])
        path = f"/v1/queries/{status['query_id']}/result"
        connection.request("GET", path, headers={"Accept": accept})
        return count_rows(connection.getresponse())


def count_bytes(response: HTTPResponse, byte: bytes) -> int:
    return sum(chunk.count(byte) for chunk in iter(partial(response.read, CHUNK_BYTES), b""))


def count_arrow_rows(response: HTTPResponse) -> int:
    return sum(batch.num_rows for batch in pa.ipc.open_stream(response))


# No value in the tables holds a newline or a bracket.
CLIENTS: dict[str, Callable[[Node, str], int]] = {
    "PostgreSQL text": partial(read_postgres, result_format=0),
    "PostgreSQL binary": partial(read_postgres, result_format=1),
    "Flight SQL": read_flight,
    "HTTP Arrow": partial(
        read_http, accept="application/vnd.apache.arrow.stream", count_rows=count_arrow_rows
    ),
    "HTTP CSV": partial(
        read_http, accept="text/csv", count_rows=lambda body: count_bytes(body, b"\n") - 1
    ),
    "HTTP JSON": partial(
        read_http, accept="application/json", count_rows=lambda body: count_bytes(body, b"[") - 2
    ),
}
