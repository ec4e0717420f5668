"""Single requests over each protocol. Each one is recorded with its reply."""

import json
import os
import socket
from base64 import b64encode
from collections.abc import Callable, Iterable
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException
from typing import Any

import psycopg
import pyarrow as pa
from psycopg.errors import Diagnostic

from shoal_faults import flight
from shoal_faults.endpoint import Endpoint
from shoal_faults.record import (
    CONNECTION_ERROR,
    UNAVAILABLE,
    Exchange,
    Operation,
    Protocol,
    Query,
    Recorder,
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
        return _request_http(node, "GET", "/health/ready", None, 1)[0] == HTTPStatus.OK
    except (OSError, HTTPException):
        return False


def _request_http(
    node: Endpoint, method: str, path: str, body: str | None, timeout_seconds: float
) -> tuple[int, bytes]:
    with closing(HTTPConnection(node.addresses["http"], timeout=timeout_seconds)) as connection:
        connection.request(method, path, body, AUTHORIZATION | {"Content-Type": "application/json"})
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            connection.sock.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_SECONDS)
        response = connection.getresponse()
        return response.status, response.read()


class Client:
    """Sends the requests of one query. It never retries."""

    def __init__(self, query: Query, recorder: Recorder) -> None:
        self.query = query
        self._recorder = recorder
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
        headers = AUTHORIZATION | {f"shoal-set-{name}": value for name, value in settings.items()}
        try:
            table = flight.fetch_table(address, sql, headers, WAIT_TIMEOUT_SECONDS, handle_id)
        except (pa.ArrowException, OSError) as error:
            code, message = flight.parse_error(error)
            return {"error_code": code or CONNECTION_ERROR, "error_message": message}
        received_micros = get_micros()
        rows = zip(*(column.to_pylist() for column in table.columns), strict=True)
        digest = self._add_result(table.num_columns, rows)
        return {"result_digest": digest, "received_micros": received_micros}

    def _run_postgres(
        self, address: str, sql: str, settings: dict[str, str], handle_id: Callable[[str], None]
    ) -> dict[str, Any]:
        def handle_notice(notice: Diagnostic) -> None:
            if (message := notice.message_primary or "").startswith(QUERY_ID_PREFIX):
                handle_id(message.removeprefix(QUERY_ID_PREFIX))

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
                result = connection.execute(sql.encode()).pgresult
                received_micros = get_micros()
        except psycopg.Error as error:
            message = error.diag.message_primary or str(error)
            return {"error_code": error.sqlstate or CONNECTION_ERROR, "error_message": message}
        assert result is not None
        columns = range(result.nfields)
        values = ([result.get_value(row, i) for i in columns] for row in range(result.ntuples))
        rows = [[None if value is None else value.decode() for value in row] for row in values]
        digest = self._recorder.add_result(result.nfields, rows)
        return {"result_digest": digest, "received_micros": received_micros}

    def _send_http(
        self,
        node: Endpoint,
        operation: Operation,
        method: str,
        path: str,
        body: str | None,
        timeout_seconds: float = WAIT_TIMEOUT_SECONDS,
    ) -> Exchange:
        sent_micros = get_micros()
        try:
            status, reply = _request_http(node, method, f"/v1/queries{path}", body, timeout_seconds)
            received_micros, document = get_micros(), json.loads(reply)
        except (OSError, HTTPException) as error:
            fields: dict[str, Any] = {"error_code": CONNECTION_ERROR, "error_message": repr(error)}
        except json.JSONDecodeError:
            fields = {"error_code": "malformed", "error_message": f"{status} {reply[:200]!r}"}
        else:
            fields = {"received_micros": received_micros} | self._parse_reply(document)
        return self._add_exchange(node, operation, "http", sent_micros, fields)

    def _parse_reply(self, document: dict[str, Any]) -> dict[str, Any]:
        if "rows" in document:
            return {"result_digest": self._add_result(len(document["columns"]), document["rows"])}
        names = ("query_id", "state", "driver", "snapshots", "manifest_url")
        error = document.get("error") or {}
        fields = {name: document.get(name) for name in names}
        return fields | {"error_code": error.get("code"), "error_message": error.get("message")}

    def _add_result(self, column_count: int, values: Iterable[Iterable[object]]) -> str:
        rows = [[None if value is None else str(value) for value in row] for row in values]
        return self._recorder.add_result(column_count, rows)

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
