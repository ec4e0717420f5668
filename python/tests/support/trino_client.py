"""Connects to a node through Trino's protocol."""

import trino

NUMBERS = "UNNEST(sequence(1, 10000))"
ENDLESS_QUERY = f"SELECT sum((a + b + c) % 7) FROM {NUMBERS} x(a), {NUMBERS} y(b), {NUMBERS} z(c)"


def connect_trino(node: dict, user: str = "analyst", **options) -> trino.dbapi.Connection:
    host, port = node["http"].split(":")
    return trino.dbapi.connect(
        host=host, port=int(port), user=user, allow_insecure_auth=True, **options
    )


def fetch_rows(connection: trino.dbapi.Connection, sql: str, parameters=None) -> list[list]:
    return connection.cursor().execute(sql, parameters).fetchall()
