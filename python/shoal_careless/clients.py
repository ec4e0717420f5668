"""The ways in which a careless client sends a query."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path

import psycopg
from psycopg.errors import Diagnostic
from psycopg.pq.abc import PGresult

QUERY_ID_PREFIX = "query_id="
#: More than a node allows by default.
IDLE_CONNECTION_COUNT = 4200
STALLED_READER_COUNT = 120


@dataclass(frozen=True)
class Session:
    """One user at one node, whose queries end after `timeout_seconds`."""

    dsn: str
    timeout_seconds: float
    #: Otherwise the client sends a cancel request.
    has_statement_timeout: bool
    #: The IDs of the queries that were accepted and then failed.
    failed_query_ids: list[str]
    http_url: str
    lake_directory: Path

    def open_connection(self) -> psycopg.Connection:
        timeout_millis = int(1000 * self.timeout_seconds) if self.has_statement_timeout else 0
        options = f"-c search_path=freight -c statement_timeout={timeout_millis}"
        return psycopg.connect(self.dsn, autocommit=True, options=options)

    def run_query(self, sql: str, parameters: Sequence[str] | None = None) -> PGresult:
        with closing(self.open_connection()) as connection:
            query_ids = collect_query_ids(connection)
            timer = threading.Timer(self.timeout_seconds, connection.cancel_safe)
            if self.has_statement_timeout:
                timer.cancel()
            timer.start()
            try:
                result = connection.execute(sql, parameters).pgresult
                assert result is not None
                return result
            except psycopg.Error:
                self.failed_query_ids.extend(query_ids)
                raise
            finally:
                timer.cancel()
                timer.join()


#: It returns the result of the query, or raises its error.
Client = Callable[[Session, str], PGresult]


def collect_query_ids(connection: psycopg.Connection) -> list[str]:
    """Return a list that grows by the ID of each query that the connection submits."""
    query_ids = []

    def handle_notice(notice: Diagnostic) -> None:
        if (message := notice.message_primary or "").startswith(QUERY_ID_PREFIX):
            query_ids.append(message.removeprefix(QUERY_ID_PREFIX))

    connection.add_notice_handler(handle_notice)
    return query_ids


def _submit_and_disconnect(session: Session, sql: str) -> str:
    """Return the statement that reattaches to the query."""
    with closing(session.open_connection()) as connection:
        query_ids = collect_query_ids(connection)
        connection.pgconn.send_query(sql.encode())
        while connection.pgconn.is_busy() and not query_ids:
            time.sleep(0.01)
            connection.pgconn.consume_input()
        return f"SELECT * FROM query_result('{query_ids[0]}')"


def abandon_query(session: Session, sql: str) -> PGresult:
    """Disconnect, and read the outcome once the statement timeout has ended the query."""
    reattach_sql = _submit_and_disconnect(replace(session, has_statement_timeout=True), sql)
    time.sleep(session.timeout_seconds)
    return session.run_query(reattach_sql)


def stall_readers(session: Session, sql: str) -> PGresult:
    """Request the result on many connections that read nothing, and then read it once."""
    reattach_sql = _submit_and_disconnect(session, sql)
    with ExitStack() as stack:
        for _ in range(STALLED_READER_COUNT):
            connection = stack.enter_context(closing(session.open_connection()))
            connection.pgconn.send_query(reattach_sql.encode())
        time.sleep(session.timeout_seconds)
    return session.run_query(reattach_sql)


def hold_idle_connections(session: Session, sql: str) -> PGresult:
    """Run the query, and then keep as many connections as the node allows."""
    result = session.run_query(sql)
    dsn = psycopg.conninfo.make_conninfo(session.dsn, user="idle")
    with ExitStack() as stack:
        try:
            for _ in range(IDLE_CONNECTION_COUNT):
                stack.enter_context(closing(psycopg.connect(dsn)))
        except psycopg.OperationalError as error:
            if "too many connections" not in str(error):
                raise
        time.sleep(session.timeout_seconds)
    return result


def _run_at_once(count: int, run_query: Callable[[], PGresult]) -> PGresult:
    """Return the first result, unless any of the calls fails."""
    with ThreadPoolExecutor(count) as pool:
        first, *_ = pool.map(lambda _: run_query(), range(count))
    return first


def send_six_copies(session: Session, sql: str) -> PGresult:
    return _run_at_once(6, lambda: session.run_query(sql))


@cache
def _format_large_array() -> str:
    return "{" + ",".join(map(str, range(0, 7_000_000, 7))) + "}"


def bind_large_arrays(session: Session, sql: str) -> PGresult:
    """Run twelve copies at once, whose parameter is the first million multiples of 7."""
    array = _format_large_array()
    return _run_at_once(12, lambda: session.run_query(sql, [array]))


def bind_oversized_text(session: Session, sql: str) -> PGresult:
    return session.run_query(sql, ["x" * (17 << 20)])


def follow_memory_pressure(session: Session, sql: str) -> PGresult:
    """Run the query after the cache has shrunk and grown during a scan of `shapes.customers`."""

    def run_after(delay_seconds: float, earlier_sql: str) -> None:
        time.sleep(delay_seconds)
        with suppress(psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory):
            session.run_query(earlier_sql)

    scan_sql = "SELECT min(levenshtein(email, repeat('ab', 100))) FROM shapes.customers"
    pressure_sql = "SELECT max(length(string_agg(tracking_number, ','))) OVER () FROM shipments"
    with ThreadPoolExecutor() as pool:
        list(pool.map(run_after, [0, 0.5], [scan_sql, pressure_sql]))
    return session.run_query(sql)
