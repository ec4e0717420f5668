"""Single requests over HTTP and the PostgreSQL protocol. Each one is recorded with its reply."""

import json
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from typing import Any

import psycopg
from psycopg.errors import Diagnostic

from shoal_faults.processes import Node
from shoal_faults.record import (
    CONNECTION_ERROR,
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
QUERY_ID_PREFIX = "query_id="


class Client:
    """Sends the requests of one query. It never retries."""

    def __init__(self, query: Query, recorder: Recorder) -> None:
        self.query = query
        self._recorder = recorder
        self._workload_class = "analyst" if query.is_long else "dashboard"

    def submit_http(self, node: Node) -> Exchange:
        body = {
            "sql": self.query.sql,
            "workload_class": self._workload_class,
            "idempotency_key": self.query.idempotency_key,
            "settings": {"statement_timeout": str(self.query.statement_timeout_millis or 0)},
        }
        return self._send_http(node, "submit", "POST", "", json.dumps(body))

    def get_status(
        self, node: Node, query_id: str, timeout_seconds: float = STATUS_TIMEOUT_SECONDS
    ) -> Exchange:
        return self._send_http(node, "status", "GET", f"/{query_id}", None, timeout_seconds)

    def cancel_query(self, node: Node, query_id: str) -> Exchange:
        return self._send_http(node, "cancel", "DELETE", f"/{query_id}", None)

    def read_result(self, node: Node, query_id: str, protocol: Protocol) -> Exchange:
        if protocol == "http":
            return self._send_http(node, "result", "GET", f"/{query_id}/result", None)
        sent_micros = get_micros()
        fields = self._run_sql(node, f"SELECT * FROM query_result('{query_id}')", 0, None)
        return self._add_exchange(node, "result", "postgres", sent_micros, fields)

    def submit_postgres(self, node: Node, on_accept: Callable[[Exchange], None]) -> Exchange:
        """Run the query. The returned exchange is a `submit` only if no ID arrived."""
        sent_micros = get_micros()
        operation: Operation = "submit"

        def handle_notice(notice: Diagnostic) -> None:
            nonlocal operation
            message = notice.message_primary or ""
            if message.startswith(QUERY_ID_PREFIX):
                operation = "result"
                query_id = message.removeprefix(QUERY_ID_PREFIX)
                fields = {"query_id": query_id, "state": "running", "driver": node.id}
                on_accept(self._add_exchange(node, "submit", "postgres", sent_micros, fields))

        timeout_millis = self.query.statement_timeout_millis or 0
        fields = self._run_sql(node, self.query.sql, timeout_millis, handle_notice)
        return self._add_exchange(node, operation, "postgres", sent_micros, fields)

    def _run_sql(
        self,
        node: Node,
        sql: str,
        timeout_millis: int,
        handle_notice: Callable[[Diagnostic], None] | None,
    ) -> dict[str, Any]:
        options = f"-c shoal.workload_class={self._workload_class}"
        options += f" -c statement_timeout={timeout_millis}"
        try:
            connection = psycopg.connect(
                f"postgresql://analyst@{node.postgres_address}/shoal",
                autocommit=True,
                options=options,
                sslmode="disable",
                gssencmode="disable",
                connect_timeout=WAIT_TIMEOUT_SECONDS,
            )
            with closing(connection):
                if handle_notice:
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
        node: Node,
        operation: Operation,
        method: str,
        path: str,
        body: str | None,
        timeout_seconds: float = WAIT_TIMEOUT_SECONDS,
    ) -> Exchange:
        sent_micros = get_micros()
        headers = {"Content-Type": "application/json"}
        try:
            with closing(HTTPConnection(node.http_address, timeout=timeout_seconds)) as connection:
                connection.request(method, f"/v1/queries{path}", body, headers)
                reply = connection.getresponse().read()
        except (OSError, HTTPException) as error:
            fields: dict[str, Any] = {"error_code": CONNECTION_ERROR, "error_message": repr(error)}
        else:
            fields = {"received_micros": get_micros()} | self._parse_reply(json.loads(reply))
        return self._add_exchange(node, operation, "http", sent_micros, fields)

    def _parse_reply(self, document: dict[str, Any]) -> dict[str, Any]:
        if "rows" in document:
            values = document["rows"]
            rows = [[None if value is None else str(value) for value in row] for row in values]
            return {"result_digest": self._recorder.add_result(len(document["columns"]), rows)}
        names = ("query_id", "state", "driver", "snapshots", "manifest_url")
        error = document.get("error") or {}
        fields = {name: document.get(name) for name in names}
        return fields | {"error_code": error.get("code"), "error_message": error.get("message")}

    def _add_exchange(
        self,
        node: Node,
        operation: Operation,
        protocol: Protocol,
        sent_micros: int,
        fields: dict[str, Any],
    ) -> Exchange:
        fields = {"received_micros": get_micros()} | fields
        exchange = Exchange(self.query.index, operation, protocol, node.id, sent_micros, **fields)
        self._recorder.add_event(exchange)
        return exchange
