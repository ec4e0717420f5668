"""The query log has the rows that no manifest of the current minute would give it."""

import os
import signal
import threading
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight

from ledger.test_ledger_retention import (
    ENDLESS_SQL,
    SHORT_RETENTION,
    age_query,
    age_records,
    drain_node,
    fetch_result,
    save_result,
    start_proxied_node,
    stop_nodes,
)
from ledger.test_query_log_recovery import crash_nodes, read_log_rows
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, call_api, run_query, submit_query
from support.nodes import wait_until


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes


def list_rows(nodes, column):
    return [row[column] for row in read_log_rows(nodes)]


@pytest.mark.parametrize(("sql", "sqlstate"), [("SELECT 1", "53000"), ("SELEC 1", "42601")])
def test_error_waits_for_a_slow_write_of_its_row(binary_directory, start_stand_in, sql, sqlstate):
    has_crashed = threading.Event()

    def delay_spool(request, body):
        # A write that the crash interrupts is lost.
        if request.command == "PUT" and "_pending" in request.path and has_crashed.wait(0.3):
            return 503, {}, b""
        return forward_request(store, request, body)

    def is_answered_before_timeout():
        statements.append(f"{sql} AS n{len(statements)}")
        response = call_api(node, "/v1/queries", sql=statements[-1])
        assert response.json()["error"]["code"] == sqlstate
        return response.elapsed.total_seconds() < 1

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        nodes.write_users(analyst="max_queries = 1")
        node, statements = start_proxied_node(nodes, store, delay_spool), []
        submit_query(node, ENDLESS_SQL)
        wait_until(is_answered_before_timeout)
        has_crashed.set()
        crash_nodes(nodes)

        nodes.start_node(environment=store.get_environment())
        wait_until(lambda: statements[-1] in list_rows(nodes, "query"))


def refuse_log(store, request, body):
    if request.command == "PUT" and "query_log" in request.path:
        return 503, {}, b""
    return forward_request(store, request, body)


def test_rejection_during_an_outage_outlasts_a_crash(binary_directory, start_stand_in, tmp_path):
    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        flag = f"--cache-dir={tmp_path}"
        node = start_proxied_node(nodes, store, partial(refuse_log, store), flag)
        call_api(node, "/v1/queries", sql="SELEC 1")
        wait_until(lambda: any(tmp_path.glob("shoal-query-log-*/*d")))
        crash_nodes(nodes)

        nodes.start_node(flag, environment=store.get_environment())
        wait_until(lambda: list_rows(nodes, "query") == ["SELEC 1"])
        wait_until(lambda: not any(tmp_path.glob("shoal-query-log-*")))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing outlasts the node's machine")
def test_rejection_during_an_outage_outlasts_its_disk(binary_directory, start_stand_in):
    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, partial(refuse_log, store))
        call_api(node, "/v1/queries", sql="SELEC 1")
        crash_nodes(nodes)
        assert any(nodes.directory.glob("ledger/system/query_log/*/*[dt]"))


def test_query_that_expires_without_an_outcome_has_a_row(nodes):
    node = nodes.start_node(SHORT_RETENTION)
    query_id = submit_query(node, ENDLESS_SQL)
    os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)
    aged_id, record = f"{int(query_id, 16) - (3 << 70):032x}", nodes.directory / "ledger/active"
    (record / aged_id).write_bytes(
        (record / query_id).read_bytes().replace(query_id.encode(), aged_id.encode())
    )
    (record / query_id).unlink()
    age_records([record / aged_id], 180)

    node = nodes.start_node(SHORT_RETENTION)
    assert fetch_result(node, aged_id) == "42704"
    wait_until(lambda: aged_id in list_rows(nodes, "query_id"))
    (row,) = (it for it in read_log_rows(nodes) if it["query_id"] == aged_id)
    assert (row["state"], row["error_code"], row["query"]) == ("failed", "57P02", ENDLESS_SQL)


def test_query_of_a_crashed_node_with_a_fast_clock_is_logged_at_once(nodes):
    query_id = save_result(nodes.start_node())
    crash_nodes(nodes)
    future_id = age_query(nodes, query_id, -780)

    nodes.start_node()
    wait_until(lambda: future_id in list_rows(nodes, "query_id"))


def test_column_that_no_file_has_is_null(nodes):
    node = nodes.start_node()
    query_id = save_result(node)
    drain_node(node)
    for path in nodes.directory.glob("ledger/system/query_log/log_date=*/*.parquet"):
        pq.write_table(pq.ParquetFile(path).read().drop(["fingerprint", "group_name"]), path)

    sql = (
        "SELECT fingerprint, query_id, group_name FROM system.query_log WHERE log_date IS NOT NULL"
    )
    node = nodes.start_node()
    assert run_query(node, sql) == [(None, query_id, None)]
    assert run_query(node, "SELECT count(*) > count(group_name) FROM system.query_log") == [(True,)]


def test_flight_call_with_an_invalid_setting_has_a_row(nodes):
    node = nodes.start_node("--flight-listen=127.0.0.1:0")
    options = flight.FlightCallOptions(headers=[(b"shoal-set-statement_timeout", b"soon")])
    with flight.connect(f"grpc://{node['flight']}") as client, pytest.raises(pa.ArrowInvalid):
        client.list_actions(options)
    drain_node(node)
    assert list_rows(nodes, "query") == ["SET statement_timeout = 'soon'"]
