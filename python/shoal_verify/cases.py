"""A query with a known answer, and a connection that checks it."""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import psycopg

from shoal_check.client import STATEMENT_TIMEOUT, Failure

# psycopg warns of each POSIX time zone that a session sets, although no result depends on it.
logging.getLogger("psycopg").setLevel(logging.ERROR)

Connection = psycopg.Connection[Any]


@dataclass(frozen=True)
class Case:
    """`check` runs the SQL that it is given: `sql`, or a statement that returns its saved result.

    `settings` holds the statements that prepare the query's session.
    """

    name: str
    sql: str
    settings: tuple[str, ...]
    check: Callable[[Connection, str], Failure | None]


def connect(dsn: str, settings: tuple[str, ...]) -> Connection:
    connection = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    connection.execute("; ".join((f"SET statement_timeout = '{STATEMENT_TIMEOUT}'", *settings)))
    return connection


def check_case(dsn: str, case: Case, sql: str | None = None) -> Failure | None:
    with connect(dsn, case.settings) as connection:
        return case.check(connection, sql or case.sql)
