"""A drain fails no request, and one user's clients cannot exhaust a node.

The fault suite has the rolling restart under pooled clients.
"""

import os
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
import requests
from pyarrow import parquet

from shoal_faults import flight
from support.nodes import TIMEOUT_SECONDS, run_node, wait_until

ROW_COUNT = 200_000
LARGE_QUERY = "SELECT id, repeat('x', 200) || id FROM data.items"
ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t(n)"


@pytest.fixture
def start_node(binary_directory, tmp_path):
    for directory in ("lake/data/items", "ledger"):
        (tmp_path / directory).mkdir(parents=True)
    parquet.write_table(pa.table({"id": range(ROW_COUNT)}), tmp_path / "lake/data/items/0.parquet")
    command = [binary_directory / "shoal", "node", "--threads=1"]
    command += [f"--{port}-listen=127.0.0.1:0" for port in ("pg", "flight", "http", "peer")]
    command += [f"--catalog={tmp_path.as_uri()}/lake", f"--ledger={tmp_path.as_uri()}/ledger"]
    with ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(run_node([*command, *arguments], tmp_path))


def connect(node, user="analyst"):
    return psycopg.connect(f"postgresql://{user}@{node['pg']}/shoal", autocommit=True)


def has_exited(node):
    return os.waitid(os.P_PID, node["pid"], os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def test_drain_waits_for_transfers_and_ends_idle_sessions(start_node):
    node = start_node()
    url = f"http://{node['http']}/v1/queries"
    query_id = requests.post(url, json={"sql": LARGE_QUERY}).json()["query_id"]
    response = requests.get(f"{url}/{query_id}/result", headers={"Accept": "text/csv"}, stream=True)
    _, ticket = flight.Connection(node["flight"], {}, TIMEOUT_SECONDS).submit_query(LARGE_QUERY)
    client = flight.flight.FlightClient(
        f"grpc://{node['flight']}", generic_options=flight.CHANNEL_OPTIONS
    )
    stream = client.do_get(flight.flight.Ticket(ticket))
    with connect(node) as idle, connect(node) as exporting:
        with exporting.transaction(), exporting.cursor("export") as cursor:
            cursor.execute(LARGE_QUERY)
            os.kill(node["pid"], signal.SIGTERM)
            with pytest.raises(psycopg.errors.AdminShutdown):
                for _ in range(5):
                    time.sleep(3)
                    idle.execute("SELECT 2")
            assert len(cursor.fetchall()) == ROW_COUNT
        assert response.content.count(b"\n") == 1 + ROW_COUNT
        assert stream.read_all().num_rows == ROW_COUNT
    wait_until(lambda: has_exited(node))


def test_query_that_outlasts_the_drain_says_how_to_reattach(start_node):
    node = start_node()
    with connect(node) as connection:
        connection.add_notice_handler(lambda _: os.kill(node["pid"], signal.SIGTERM))
        with pytest.raises(psycopg.errors.IoError, match=r"query_result\('[0-9a-f]{32}'\)"):
            connection.execute(ENDLESS_QUERY)


def test_one_user_cannot_take_the_last_connections(start_node, tmp_path):
    (tmp_path / "shoal.toml").write_text("max_connections = 16")
    node = start_node("--config", tmp_path / "shoal.toml")
    with ExitStack() as stack:
        for _ in range(16):
            stack.enter_context(connect(node))
        with pytest.raises(psycopg.OperationalError, match="too many connections"):
            connect(node)
        assert stack.enter_context(connect(node, "dashboard")).execute("SELECT 2").fetchone() == (
            2,
        )


def test_clients_that_stop_reading_hold_bounded_memory(start_node):
    node, notices = start_node("--memory-limit=1GiB"), []
    with connect(node) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute(LARGE_QUERY)
    sql = f"SELECT * FROM query_result('{notices[0].removeprefix('query_id=')}')"
    with ExitStack() as stack:
        for _ in range(100):
            stalled = connect(node)
            stack.callback(stalled.close)
            stalled.pgconn.send_query(sql.encode())
        with connect(node, "dashboard") as connection:
            assert connection.execute(sql).rowcount == ROW_COUNT
        status = Path(f"/proc/{node['pid']}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 1 << 20


def test_oversized_parameter_gets_its_error(start_node):
    with connect(start_node()) as connection, pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute("SELECT length(%s)", ["x" * (17 << 20)])
