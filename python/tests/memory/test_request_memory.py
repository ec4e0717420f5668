"""What clients send, prepare or leave unread stays within a node's memory."""

import os
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from pathlib import Path

import psycopg
import pytest
from adbc_driver_flightsql import dbapi
from psycopg.pq import DiagnosticField, ExecStatus

from support.local_nodes import LocalNodes, call_api, connect_postgres, make_distinct, run_query
from support.nodes import wait_until

LIMIT_MIB = 512
INT4_ARRAY_OID, NUMERIC_ARRAY_OID = 1007, 1231
ENDLESS_QUERY = "SELECT sum(n) FROM generate_series(1, 1000000000000) AS t (n)"
WIDE_ROWS = "SELECT n, repeat('x', 1000) FROM generate_series(1, {}) AS t (n)"


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path, memory_limit=f"{LIMIT_MIB}MiB") as nodes:
        yield nodes


@pytest.fixture
def node(nodes) -> dict:
    node = nodes.start_node()
    run_query(node, "SELECT 1")
    return node


def measure_memory_mib(node: dict, field: str = "RssAnon") -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+)", status)[1]) >> 10


def get_sqlstate(result) -> str:
    return (result.error_field(DiagnosticField.SQLSTATE) or b"").decode()


def test_prepared_statements_keep_few_trees(node):
    baseline_mib = measure_memory_mib(node)
    connection = connect_postgres(node).pgconn
    items = ", ".join(["abs(1)"] * 200)
    for index in range(300):
        result = connection.prepare(b"s%d" % index, f"SELECT {index} + $1::int, {items}".encode())
        assert result.status == ExecStatus.COMMAND_OK

    assert measure_memory_mib(node) - baseline_mib < 64
    for index in [0, 299]:
        assert connection.describe_prepared(b"s%d" % index).nfields == 201
        assert connection.exec_prepared(b"s%d" % index, [b"1000"]).get_value(0, 0) == b"%d" % (
            1000 + index
        )


def test_kept_text_is_limited_and_spares_other_connections(node):
    connection = connect_postgres(node)
    sql = b"SELECT '" + b"x" * 1_000_000 + b"'"
    sqlstates = [get_sqlstate(connection.pgconn.prepare(b"s%d" % it, sql)) for it in range(36)]
    assert (sqlstates[0], sqlstates[-1]) == ("", "54000")

    with connect_postgres(node) as other:
        assert other.execute("SELECT %s::int", [1], prepare=True).fetchall() == [(1,)]
    connection.execute("DEALLOCATE ALL")
    assert get_sqlstate(connection.pgconn.prepare(b"s", sql)) == ""


def test_large_parameters_take_turns(node):
    value = b"\0" * 12_000_000

    def send_parameter(_) -> int:
        with connect_postgres(node) as connection:
            sql = make_distinct("SELECT 1 WHERE %b::bytea IS NULL")
            return connection.execute(sql, [value]).rowcount

    baseline_mib = measure_memory_mib(node, "VmHWM")
    with ThreadPoolExecutor(24) as pool:
        assert list(pool.map(send_parameter, range(24))) == [0] * 24
    assert measure_memory_mib(node, "VmHWM") - baseline_mib < 250


def test_message_that_waits_for_memory_can_be_cancelled(node):
    holder, connection = connect_postgres(node), connect_postgres(node)
    with socket.socket(fileno=os.dup(holder.fileno())) as stream, ThreadPoolExecutor() as pool:
        # The node reads beyond the socket's buffers only once it has admitted the message.
        stream.setblocking(True)
        stream.sendall(b"B" + (16_000_000).to_bytes(4) + b"\0" * 15_000_000)
        query = pool.submit(connection.execute, "SELECT length(%b)", [b"\0" * 12_000_000])
        assert run_query(node, "SELECT 1") == [(1,)]
        assert not wait([query], timeout=1).done
        wait_until(lambda: connection.cancel() or query.done())
    assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
    assert connection.execute("SELECT 2").fetchall() == [(2,)]


def test_large_http_and_flight_requests_are_served(node):
    text = "x" * 500_000
    assert call_api(node, "/v1/queries", sql=f"SELECT length('{text}')").status_code == 202
    uri = f"grpc://{node['flight']}"
    with dbapi.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT length($1)", [text])
        assert cursor.fetchall() == [(len(text),)]


def test_array_parameter_is_decoded_in_chunks(node):
    connection, baseline_mib = connect_postgres(node).pgconn, measure_memory_mib(node, "VmHWM")
    integers = b"{" + b"1," * 600_000 + b"2}"
    result = connection.exec_params(b"SHOW jit", [integers], [INT4_ARRAY_OID])
    assert result.status == ExecStatus.TUPLES_OK
    assert measure_memory_mib(node, "VmHWM") - baseline_mib < 32

    decimals = b"{" + b"NULL," * 5000 + b"1.5," * 5000 + b"0.125}"
    sql = b"SELECT sum(x)::text FROM unnest($1) AS t (x)"
    assert (
        connection.exec_params(sql, [decimals], [NUMERIC_ARRAY_OID]).get_value(0, 0) == b"7500.125"
    )


def test_script_keeps_one_tree_at_a_time(node):
    baseline_mib = measure_memory_mib(node, "VmHWM")
    with pytest.raises(psycopg.errors.SyntaxError):
        run_query(node, "SELECT 1;" * 15_000 + "x")
    assert measure_memory_mib(node, "VmHWM") - baseline_mib < 64


def test_long_setting_is_refused(node):
    settings = {"search_path": "a" + ",a" * 100_000}
    response = call_api(node, "/v1/queries", sql="SELECT 1", settings=settings)
    assert response.json()["error"]["code"] == "54000"


def test_parser_backtracking_is_limited(node):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="parsing the statement"):
        run_query(node, "SELECT " + "position(" * 18 + "'a'" + ", 'a')" * 18)


def test_cancel_request_interrupts_parsing(node):
    sql = f"SELECT %s::int FROM (VALUES {', '.join(['(abs(1))'] * 10_000)}) t, ({ENDLESS_QUERY}) u"
    connection = connect_postgres(node)
    baseline_mib = measure_memory_mib(node)
    with ThreadPoolExecutor() as pool:
        query = pool.submit(connection.execute, sql, [1])
        # The tokens are the first large allocation.
        while measure_memory_mib(node) < baseline_mib + 4 and not query.done():
            time.sleep(0.001)
        connection.cancel()
        is_cancelled = bool(wait([query], timeout=30).done)
        connection.cancel()
    assert is_cancelled and isinstance(query.exception(), psycopg.errors.QueryCanceled)


def test_results_that_were_read_hold_no_quota(node):
    with connect_postgres(node) as connection, connection.transaction():
        # Eight such results fill the quota. No fetch sees the end of its result.
        for index in range(10):
            connection.execute(f"DECLARE c{index} CURSOR FOR {WIDE_ROWS.format(6000)}")
            assert connection.execute(f"FETCH 6000 c{index}").rowcount == 6000


def test_unread_large_values_count_in_full(node):
    sql = "SELECT repeat('x', 16000000) || n FROM generate_series(1, 3) AS t (n)"
    connection, other = connect_postgres(node), connect_postgres(node)
    connection.execute(f"DECLARE c CURSOR WITH HOLD FOR {sql}")
    with ThreadPoolExecutor() as pool:
        declaration = pool.submit(other.execute, f"DECLARE c CURSOR WITH HOLD FOR {sql}")
        with pytest.raises(TimeoutError):
            declaration.result(timeout=3)
        connection.close()
        declaration.result()


def test_session_of_a_removed_user_ends_although_the_name_is_reused(nodes):
    nodes.write_users(maria="", omar="")
    node = nodes.start_node()
    removed, kept = connect_postgres(node, "maria"), connect_postgres(node, "omar")

    nodes.write_users(omar="")
    nodes.write_users(maria="admin = true", omar="")

    with pytest.raises(psycopg.errors.InvalidPassword):
        removed.execute("SELECT 1")
    assert kept.execute("SELECT 1").fetchall() == run_query(node, "SELECT 1", "maria")


def test_slow_catalog_query_with_long_sql_delays_no_other_long_statement(nodes):
    nodes.memory_limit = "1GiB"
    node, numbers = nodes.start_node(), ",".join(map(str, range(140_000)))
    with closing(connect_postgres(node, "careless")) as connection:
        sql = f"SELECT 1 FROM pg_namespace, generate_series(1, 200000) n WHERE -n IN ({numbers})"
        connection.pgconn.send_query(sql.encode())
        while connection.pgconn.flush():
            time.sleep(0.01)

        # The repetitions outlast the time that the catalog query takes to arrive.
        for _ in range(4):
            time.sleep(0.25)
            sql = make_distinct(f"SELECT 1 /* {'x' * 260_000} */")
            assert run_query(node, sql, "dashboard") == [(1,)]
        sql = f"SELECT nspname FROM pg_namespace WHERE nspname = 'pg_catalog' /* {'x' * 8000} */"
        assert run_query(node, sql, "dashboard") == [("pg_catalog",)]


def test_long_catalog_queries_take_turns(node):
    numbers = ",".join(map(str, range(40_000)))
    sql = f"SELECT nspname FROM pg_namespace WHERE nspname = 'pg_catalog' AND 7 IN ({numbers})"
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(run_query, [node] * 3, [sql] * 3)) == [[("pg_catalog",)]] * 3
