"""A session in use keeps its temporary objects, and one that has lost them gets an error."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from adbc_driver_manager import Error

from support.local_nodes import LocalNodes, connect_postgres, run_query
from support.nodes import wait_until
from writes.test_flight_sessions import (
    START_MINUTE_SHIFT,
    create_session_id,
    list_states,
    run_with_first_token,
)
from writes.test_temporary_objects import LARGE_QUERY, LARGE_SUM
from writes.test_uploads import connect_flight

FLIGHT_OPTION = "--flight-listen=127.0.0.1:0"


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes


def list_files(nodes):
    return set(nodes.directory.glob("ledger/files/*/*.arrows.zst"))


def test_sessions_outlast_the_retention_without_copies_and_a_crashed_one_does_not(nodes):
    node, other = (nodes.start_node("--result-retention=1m", FLIGHT_OPTION) for _ in range(2))
    nodes.wait_for_members()
    with (
        connect_postgres(node) as active,
        connect_postgres(node) as idle,
        connect_flight(node) as small_client,
        connect_flight(node) as large_client,
        small_client.cursor() as small,
        large_client.cursor() as large,
    ):
        for session in [active, idle, large]:
            session.execute(f"CREATE TEMP TABLE t AS {LARGE_QUERY}")
        small.execute(f"CREATE TEMP TABLE t AS SELECT {LARGE_SUM} AS i")
        # Only the state that a rollback restores has these rows.
        idle.execute("BEGIN; DROP TABLE t")
        kept_files = list_files(nodes)
        crashed = connect_postgres(other)
        crashed.execute(f"CREATE TEMP TABLE t AS {LARGE_QUERY}")
        crashed_files = list_files(nodes) - kept_files
        os.kill(other["pid"], signal.SIGKILL)
        crashed.close()

        deadline = time.monotonic() + 240
        while crashed_files & list_files(nodes):
            assert time.monotonic() < deadline
            active.execute("BEGIN; SELECT 1; ROLLBACK")
            for cursor in [small, large]:
                cursor.execute("SELECT 1").fetchall()
            time.sleep(2)

        idle.execute("ROLLBACK")
        assert crashed_files and list_files(nodes) <= kept_files
        for session in [active, idle, small, large]:
            assert session.execute("SELECT sum(i)::bigint FROM t").fetchall() == [(LARGE_SUM,)]


def test_session_that_has_lost_its_objects_gets_an_error(nodes):
    nodes.write_table("public.t", {"i": [9]})
    node = nodes.start_node(FLIGHT_OPTION)
    url = f"grpc://{node['flight']}"
    used_id, unused_id = (create_session_id(url) - (4320 << START_MINUTE_SHIFT) for _ in range(2))
    run_with_first_token(url, used_id, "CREATE TEMP TABLE t (i int)")
    for state in list_states(nodes.directory, used_id):
        state.unlink()
    for marker in nodes.directory.glob("ledger/sessions/*"):
        os.utime(marker, (time.time() - 3 * 86400,) * 2)

    for sql in ["TABLE t", "DROP TABLE t", "CREATE TEMP TABLE t (i int)"]:
        with pytest.raises(Error, match="have expired"):
            run_with_first_token(url, used_id, sql)
    assert run_with_first_token(url, used_id, "TABLE public.t") == [(9,)]
    assert run_with_first_token(url, unused_id, "TABLE t") == [(9,)]

    with connect_postgres(node) as connection:
        connection.execute(f"CREATE TEMP TABLE t AS {LARGE_QUERY}")
        for path in list_files(nodes):
            path.unlink()
        with pytest.raises(psycopg.errors.UndefinedFile, match="temporary table"):
            connection.execute("SELECT count(*) FROM t")


def test_each_confirmed_insert_of_equal_concurrent_calls_adds_a_row(nodes):
    def insert_row(_):
        try:
            return run_with_first_token(url, session_id, "INSERT INTO t VALUES (1)")[0][0]
        except Error as error:
            assert "40001" in str(error)
            return 0

    url = f"grpc://{nodes.start_node(FLIGHT_OPTION)['flight']}"
    session_id = create_session_id(url)
    run_with_first_token(url, session_id, "CREATE TEMP TABLE t (i int)")
    with ThreadPoolExecutor(8) as executor:
        row_count = sum(executor.map(insert_row, range(200)))
    assert run_with_first_token(url, session_id, "SELECT count(*) FROM t") == [(row_count,)]


def test_flight_insert_reports_its_row_while_queries_are_refused(nodes):
    def is_refused():
        try:
            run_query(node, "SELECT 1", "maria")
        except psycopg.errors.InsufficientResources:
            return True
        return False

    nodes.write_users(maria="max_queries = 1")
    node = nodes.start_node(FLIGHT_OPTION)
    credentials = {"username": "maria", "password": "password"}
    with (
        connect_flight(node, db_kwargs=credentials) as client,
        client.cursor() as cursor,
        connect_postgres(node, "maria") as blocker,
    ):
        cursor.execute("CREATE TEMP TABLE t (i int)").fetchall()
        query_ids = []
        blocker.add_notice_handler(lambda it: query_ids.append(it.message_primary))
        with ThreadPoolExecutor(1) as executor:
            executor.submit(
                blocker.execute, "SELECT sum(n) FROM generate_series(1, 1e12::int8) t(n)"
            )
            try:
                wait_until(lambda: query_ids and is_refused())
                assert cursor.execute("INSERT INTO t VALUES (1)").fetchall() == [(1,)]
            finally:
                blocker.cancel_safe()
        wait_until(lambda: not is_refused())
