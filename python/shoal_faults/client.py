"""Single requests over each protocol. Each one is recorded with its reply."""

import json
import os
import socket
from base64 import b64encode
from collections.abc import Callable
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse
from random import Random
from typing import Any

import psycopg
import pyarrow as pa
from psycopg.errors import Diagnostic

from shoal_faults import flight
from shoal_faults.decoding import MEDIA_TYPES, decode_body, decode_table, format_rows
from shoal_faults.endpoint import Endpoint
from shoal_faults.record import (
    BUSY,
    CONNECTION_ERROR,
    UNAVAILABLE,
    Encoding,
    Exchange,
    Operation,
    Protocol,
    Query,
    Recorder,
    Rows,
    get_micros,
)

#: Longer than any fault plus the deadline for an outcome, so that the check sees a hang.
WAIT_TIMEOUT_SECONDS = 180
#: Short, so that a node paused in mid-request does not delay the observation of a takeover.
STATUS_TIMEOUT_SECONDS = 3
#: Keepalive probes detect a machine that lost power while a request was waiting.
KEEPALIVE_SECONDS = 3
QUERY_ID_PREFIX = "query_id="
USER = "analyst"
PASSWORD = os.environ.get("SHOAL_PASSWORD", "")
AUTHORIZATION = {"Authorization": f"Basic {b64encode(f'{USER}:{PASSWORD}'.encode()).decode()}"}


def is_ready(node: Endpoint) -> bool:
    try:
        return (
            _request_http(node, "GET", "/health/ready", None, 1, "json")[0].status == HTTPStatus.OK
        )
    except (OSError, HTTPException):
        return False


def _request_http(
    node: Endpoint,
    method: str,
    path: str,
    body: str | None,
    timeout_seconds: float,
    encoding: Encoding,
) -> tuple[HTTPResponse, bytes]:
    headers = {"Content-Type": MEDIA_TYPES["json"], "Accept": MEDIA_TYPES[encoding]}
    with closing(HTTPConnection(node.addresses["http"], timeout=timeout_seconds)) as connection:
        connection.request(method, path, body, AUTHORIZATION | headers)
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            connection.sock.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_SECONDS)
        response = connection.getresponse()
        return response, response.read()


def _parse_document(response: HTTPResponse, body: bytes) -> dict[str, Any]:
    """Return the fields of a status document or an error response, or raise `ValueError`."""
    document = json.loads(body)
    error = document.get("error") or {}
    is_refusal = response.status == HTTPStatus.TOO_MANY_REQUESTS and "Retry-After" in response.msg
    if error.get("code") == BUSY and not is_refusal:
        raise ValueError("expected status 429 with Retry-After")
    names = ("query_id", "state", "driver", "snapshots", "manifest_url")
    fields = {name: document.get(name) for name in names}
    return fields | {"error_code": error.get("code"), "error_message": error.get("message")}


class Client:
    """Sends the requests of one query. It never retries. `random` chooses the encodings."""

    def __init__(self, query: Query, recorder: Recorder, random: Random) -> None:
        self.query = query
        self._recorder = recorder
        self._random = random
        self._flight_ticket = b""
        self._workload_class = "analyst" if query.is_long else "dashboard"

    def submit_http(self, node: Endpoint) -> Exchange:
        body = {
            "sql": self.query.sql,
            "workload_class": self._workload_class,
            "idempotency_key": self.query.idempotency_key,
            "settings": {"statement_timeout": str(self.query.statement_timeout_millis or 0)},
        }
        return self._send_http(node, "submit", "POST", "", json.dumps(body))

    def get_status(
        self, node: Endpoint, query_id: str, timeout_seconds: float = STATUS_TIMEOUT_SECONDS
    ) -> Exchange:
        node.note_request()
        return self._send_http(node, "status", "GET", f"/{query_id}", None, timeout_seconds)

    def cancel_query(self, node: Endpoint, query_id: str) -> Exchange:
        return self._send_http(node, "cancel", "DELETE", f"/{query_id}", None)

    def read_result(self, node: Endpoint, query_id: str, protocol: Protocol) -> Exchange:
        if protocol == "http":
            return self._send_http(node, "result", "GET", f"/{query_id}/result", None)
        sent_micros = get_micros()
        sql = f"SELECT * FROM query_result('{query_id}')"
        fields = self._run_sql(node, protocol, sql, 0, lambda _query_id: None)
        return self._add_exchange(node, "result", protocol, sent_micros, fields)

    def run_query(
        self, node: Endpoint, protocol: Protocol, on_accept: Callable[[Exchange], None]
    ) -> Exchange:
        """Submit the query and wait. The returned exchange is a `submit` only if no ID arrived."""
        sent_micros = get_micros()
        operation: Operation = "submit"

        def handle_query_id(query_id: str) -> None:
            nonlocal operation
            operation = "result"
            fields = {"query_id": query_id, "state": "running", "driver": node.id}
            on_accept(self._add_exchange(node, "submit", protocol, sent_micros, fields))

        timeout_millis = self.query.statement_timeout_millis or 0
        fields = self._run_sql(node, protocol, self.query.sql, timeout_millis, handle_query_id)
        return self._add_exchange(node, operation, protocol, sent_micros, fields)

    def _run_sql(
        self,
        node: Endpoint,
        protocol: Protocol,
        sql: str,
        timeout_millis: int,
        handle_query_id: Callable[[str], None],
    ) -> dict[str, Any]:
        settings = {
            "shoal.workload_class": self._workload_class,
            "statement_timeout": str(timeout_millis),
        }
        run_sql = self._run_flight if protocol == "flight" else self._run_postgres
        return run_sql(node.addresses[protocol], sql, settings, handle_query_id)

    def _run_flight(
        self, address: str, sql: str, settings: dict[str, str], handle_id: Callable[[str], None]
    ) -> dict[str, Any]:
        """Once any node has issued a ticket for the query, later reads present that instead."""
        headers = AUTHORIZATION | {f"shoal-set-{name}": value for name, value in settings.items()}
        encoding: Encoding = "ticket" if self._flight_ticket else "statement"
        try:
            with closing(flight.Connection(address, headers, WAIT_TIMEOUT_SECONDS)) as connection:
                if not self._flight_ticket:
                    query_id, self._flight_ticket = connection.submit_query(sql)
                    handle_id(query_id)
                table = connection.fetch_table(self._flight_ticket)
        except (pa.ArrowException, OSError) as error:
            code, message = flight.parse_error(error)
            return {"error_code": code or CONNECTION_ERROR, "error_message": message}
        return {"received_micros": get_micros()} | self._add_result(encoding, *decode_table(table))

    def _run_postgres(
        self, address: str, sql: str, settings: dict[str, str], handle_id: Callable[[str], None]
    ) -> dict[str, Any]:
        def handle_notice(notice: Diagnostic) -> None:
            if (message := notice.message_primary or "").startswith(QUERY_ID_PREFIX):
                handle_id(message.removeprefix(QUERY_ID_PREFIX))

        # psycopg uses the extended protocol for binary rows, and the simple one for text.
        encoding: Encoding = "binary" if self._random.getrandbits(1) else "text"
        try:
            connection = psycopg.connect(
                f"postgresql://{USER}@{address}/shoal",
                password=PASSWORD,
                autocommit=True,
                options=" ".join(f"-c {name}={value}" for name, value in settings.items()),
                keepalives_idle=KEEPALIVE_SECONDS,
                keepalives_interval=KEEPALIVE_SECONDS,
                sslmode="disable",
                gssencmode="disable",
                connect_timeout=WAIT_TIMEOUT_SECONDS,
            )
            with closing(connection):
                connection.add_notice_handler(handle_notice)
                cursor = connection.execute(sql.encode(), binary=encoding == "binary")
                received_micros = get_micros()
                column_count, rows = len(cursor.description or ()), format_rows(cursor.fetchall())
        except psycopg.Error as error:
            message = error.diag.message_primary or str(error)
            return {"error_code": error.sqlstate or CONNECTION_ERROR, "error_message": message}
        return {"received_micros": received_micros} | self._add_result(encoding, column_count, rows)

    def _send_http(
        self,
        node: Endpoint,
        operation: Operation,
        method: str,
        path: str,
        body: str | None,
        timeout_seconds: float = WAIT_TIMEOUT_SECONDS,
    ) -> Exchange:
        encoding = self._random.choice(list(MEDIA_TYPES)) if operation == "result" else "json"
        sent_micros = get_micros()
        try:
            response, reply = _request_http(
                node, method, f"/v1/queries{path}", body, timeout_seconds, encoding
            )
        except (OSError, HTTPException) as error:
            fields: dict[str, Any] = {"error_code": CONNECTION_ERROR, "error_message": repr(error)}
            return self._add_exchange(node, operation, "http", sent_micros, fields)
        fields = {"received_micros": get_micros()}
        try:
            if operation == "result" and response.status == HTTPStatus.OK:
                fields |= self._add_result(encoding, *decode_body(reply, encoding))
            else:
                fields |= _parse_document(response, reply)
        except (OSError, ValueError) as error:
            message = f"{error}: {response.status} {reply[:200]!r}"
            fields |= {"error_code": "malformed", "error_message": message}
        return self._add_exchange(node, operation, "http", sent_micros, fields)

    def _add_result(self, encoding: Encoding, column_count: int, rows: Rows) -> dict[str, Any]:
        digest = self._recorder.add_result(column_count, rows)
        return {"result_digest": digest, "encoding": encoding}

    def _add_exchange(
        self,
        node: Endpoint,
        operation: Operation,
        protocol: Protocol,
        sent_micros: int,
        fields: dict[str, Any],
    ) -> Exchange:
        fields = {"received_micros": get_micros()} | fields
        exchange = Exchange(self.query.index, operation, protocol, node.id, sent_micros, **fields)
        self._recorder.add_event(exchange)
        if exchange.error_code not in (CONNECTION_ERROR, UNAVAILABLE):
            node.note_reply()
        return exchange
