"""A node's memory, descriptors and system tables under plain but awkward use."""

import re
import socket
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

from support.local_nodes import LocalNodes, call_api, connect_postgres, run_query, submit_query
from support.nodes import LOG_NAME, wait_until

ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t (n)"


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        yield cluster


def test_all_scans_of_a_system_table_see_the_same_rows(cluster):
    node = cluster.start_node()
    query_id = submit_query(node, ENDLESS_QUERY)
    running = (
        "WITH running AS NOT MATERIALIZED (SELECT * FROM system.queries WHERE state = 'running')"
    )
    longest = (
        "SELECT query_id FROM running WHERE elapsed_ms = (SELECT max(elapsed_ms) FROM running)"
    )

    for _ in range(5):
        assert run_query(node, f"{running} {longest}") == [(query_id,)]
        assert run_query(node, "SELECT * FROM system.nodes EXCEPT SELECT * FROM system.nodes") == []


def test_memory_guard_outlasts_a_lack_of_descriptors(cluster):
    node = cluster.start_node(prefix=["prlimit", "--nofile=64"])
    host, port = node["pg"].split(":")

    with ExitStack() as stack:
        for _ in range(80):
            stack.enter_context(socket.create_connection((host, port)))
        # The listener logs ten times a second, and the guard measures at least once.
        wait_until(lambda: (cluster.directory / LOG_NAME).read_text().count("cannot accept") > 25)

    names = [path.read_text() for path in Path(f"/proc/{node['pid']}/task").glob("*/comm")]
    assert "memory-guard\n" in names


def test_error_quotes_only_the_ends_of_a_large_value(cluster):
    cluster.write_table("db.t", {"value": ["first" + "é" * 1_000_000 + "last"]})
    node = cluster.start_node()

    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match=r"first.*last") as raised:
        run_query(node, "SELECT value::int FROM db.t")

    assert len(str(raised.value)) < 32 << 10


def test_dashboard_is_planned_under_an_account(cluster):
    node = cluster.start_node("--threads=1")
    conditions = " OR ".join(f"n + {index} = 0" for index in range(1000))
    sql = f"SELECT n FROM generate_series(1, 2) t (n) WHERE {conditions}"
    assert len(sql) < 16 << 10

    def measure_ticks() -> list[int]:
        stats = [path.read_text() for path in Path(f"/proc/{node['pid']}/task").glob("*/stat")]
        return [
            sum(int(it.split()[13]) for it in stats if name in it)
            for name in ["(runtime)", "(compute)"]
        ]

    assert call_api(node, "/v1/explain", "dashboard", sql=sql).ok

    runtime_ticks, compute_ticks = measure_ticks()
    assert compute_ticks > runtime_ticks


def test_finished_queries_do_not_keep_their_parameters(cluster):
    node, value = cluster.start_node("--memory-limit=512MiB"), "x" * (4 << 20)

    def run_queries(count: int) -> int:
        with connect_postgres(node) as connection:
            for _ in range(count):
                assert connection.execute("SELECT length(%s)", [value]).fetchone() == (len(value),)
        status = Path(f"/proc/{node['pid']}/status").read_text()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10

    initial_bytes = run_queries(10)
    assert run_queries(50) - initial_bytes < 25 * len(value)


def test_unread_catalog_rows_have_a_quota_of_their_own(cluster):
    node = cluster.start_node("--memory-limit=640MiB")
    catalog_sql = "SELECT repeat('x', 1000) || n FROM pg_database, generate_series(1, 5000) n"

    def open_cursor(sql: str) -> None:
        connection = stack.enter_context(connect_postgres(node))
        connection.execute(f"BEGIN; DECLARE rows CURSOR FOR {sql}; FETCH 1 FROM rows")

    with ExitStack() as stack:
        for _ in range(8):
            open_cursor("SELECT repeat('x', 1000) || n FROM generate_series(1, 6000) n")
        assert len(run_query(node, catalog_sql)) == 5000
        with pytest.raises(psycopg.errors.TooManyConnections, match="catalog queries"):
            for _ in range(8):
                open_cursor(catalog_sql)


def test_cursors_with_small_results_are_limited(cluster):
    node = cluster.start_node("--memory-limit=640MiB")
    script = ";".join(
        f"DECLARE c{index} CURSOR FOR SELECT oid FROM pg_database" for index in range(250)
    )

    with ExitStack() as stack, pytest.raises(psycopg.errors.ProgramLimitExceeded, match="a cursor"):
        for _ in range(8):
            stack.enter_context(connect_postgres(node)).execute(f"BEGIN; {script}")


def test_long_value_is_read_beside_an_open_cursor(cluster):
    node, size_bytes = cluster.start_node("--memory-limit=640MiB"), 40_000_000
    rows_sql = "SELECT repeat('x', 1000) || n FROM generate_series(1, 6000) n"

    with connect_postgres(node, "maria") as first, connect_postgres(node, "maria") as second:
        for connection in [first, second]:
            connection.execute(f"BEGIN; DECLARE rows CURSOR FOR {rows_sql}; FETCH 1 FROM rows")
        [(value,)] = run_query(
            node, f"SELECT repeat('x', n) FROM generate_series({size_bytes}, {size_bytes}) n"
        )

    assert len(value) == size_bytes
