"""One write, with the statements of its transaction, through each protocol. None is retried."""

from contextlib import closing
from functools import partial
from typing import Any

import adbc_driver_manager
import psycopg
import requests
from adbc_driver_flightsql import DatabaseOptions, dbapi

from shoal_faults.client import USER, WAIT_TIMEOUT_SECONDS
from shoal_faults.endpoint import Endpoint
from shoal_faults.flight import parse_error
from shoal_faults.record import CONNECTION_ERROR
from shoal_faults.writes.record import Outcome, Write
from shoal_faults.writes.workload import create_sql

PASSWORD = "password"
READ_ONLY_SETTING = "default_transaction_read_only"


class ServerError(Exception):
    """The arguments are the SQLSTATE and the message."""


def run_write(node: Endpoint, write: Write) -> Outcome:
    run_client = {
        "postgres": _run_postgres,
        "http": _run_http,
        "flight": _run_flight,
        "trino": _run_trino,
    }[write.protocol]
    try:
        run_client(node, write)
    except ServerError as error:
        return Outcome(write, *error.args)
    except psycopg.Error as error:
        return Outcome(write, error.sqlstate or CONNECTION_ERROR, str(error))
    except adbc_driver_manager.Error as error:
        return Outcome(write, parse_error(error)[0] or CONNECTION_ERROR, str(error))
    except OSError as error:
        return Outcome(write, CONNECTION_ERROR, repr(error))
    return Outcome(write)


def connect_postgres(node: Endpoint) -> psycopg.Connection[tuple[Any, ...]]:
    url = f"postgresql://{USER}:{PASSWORD}@{node.addresses['postgres']}/shoal"
    return psycopg.connect(url, autocommit=True, options="-c shoal.workload_class=analyst")


def call_api(node: Endpoint, method: str, path: str, body: Any = None) -> requests.Response:
    url = f"http://{node.addresses['http']}{path}"
    auth = (USER, PASSWORD)
    return requests.request(method, url, json=body, auth=auth, timeout=WAIT_TIMEOUT_SECONDS)


def _list_statements(write: Write) -> list[str]:
    sql = create_sql(write)
    return {
        "autocommit": [sql],
        "commit": ["START TRANSACTION", sql, "COMMIT"],
        "rollback": ["START TRANSACTION", sql, "ROLLBACK"],
        "read_only": ["START TRANSACTION READ ONLY", sql, "COMMIT"],
    }[write.transaction_mode]


def _run_postgres(node: Endpoint, write: Write) -> None:
    with closing(connect_postgres(node)) as connection:
        for sql in _list_statements(write):
            connection.execute(sql.encode())


def _run_http(node: Endpoint, write: Write) -> None:
    """A request has no session, so a transaction is one text, and read-only is a setting."""
    body: dict[str, object] = {"sql": "; ".join(_list_statements(write))}
    if write.transaction_mode == "read_only":
        body = {"sql": create_sql(write), "settings": {READ_ONLY_SETTING: "on"}}
    response = call_api(node, "POST", "/v1/queries", body)
    if response.ok:
        response = call_api(node, "GET", f"/v1/queries/{response.json()['query_id']}/result")
    if not response.ok:
        error = response.json()["error"]
        raise ServerError(error["code"], error["message"])


def _run_flight(node: Endpoint, write: Write) -> None:
    options, statements = {"username": USER, "password": PASSWORD}, _list_statements(write)
    if write.transaction_mode == "read_only":
        header = f"{DatabaseOptions.RPC_CALL_HEADER_PREFIX.value}shoal-set-{READ_ONLY_SETTING}"
        options[header], statements = "on", [create_sql(write)]
    url = f"grpc://{node.addresses['flight']}"
    with dbapi.connect(url, options, autocommit=True) as connection, connection.cursor() as cursor:
        for sql in statements:
            cursor.execute(sql)
            cursor.fetchall()


def _run_trino(node: Endpoint, write: Write) -> None:
    headers = {"X-Trino-User": USER, "X-Trino-Transaction-Id": "NONE"}
    send = partial(requests.request, auth=(USER, PASSWORD), timeout=WAIT_TIMEOUT_SECONDS)
    for sql in _list_statements(write):
        url = f"http://{node.addresses['http']}/v1/statement"
        response = send("POST", url, data=sql, headers=headers)
        while True:
            response.raise_for_status()
            if transaction_id := response.headers.get("X-Trino-Started-Transaction-Id"):
                headers["X-Trino-Transaction-Id"] = transaction_id
            page = response.json()
            if error := page.get("error"):
                raise ServerError(error["sqlState"], error["message"])
            if "nextUri" not in page:
                break
            response = send("GET", page["nextUri"])
