"""Oversized queries and many clients neither take a node past its memory limit nor fail others."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from memory.test_memory_limits import MIB, PREFIX, create_texts, read_peak_bytes
from memory.test_request_memory import measure_memory_mib
from support.local_nodes import LocalNodes, connect_postgres, run_query, submit_query
from support.nodes import get_metric, wait_until

LIMIT_MIB = 512
SUCCEEDED_QUERIES = 'shoal_queries_finished_total{class="analyst",state="succeeded"}'
WIDE_ROWS = "SELECT n, repeat('x', 1000) || n FROM generate_series(1, {}) t (n)"
# Writes beyond the first 100 kB of a file fail, as on a full disk.
FULL_DISK_PREFIX = ["env", "--ignore-signal=XFSZ", *PREFIX, "--fsize=100000"]


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path, memory_limit=f"{LIMIT_MIB}MiB") as cluster:
        yield cluster


def test_failed_query_with_a_huge_constant_array_stops_no_later_query(cluster):
    cluster.write_table("db.t", {"id": range(400_000), "code": create_texts(400_000, 26)})
    node = cluster.start_node(prefix=PREFIX)
    codes = "string_to_array(repeat('a,', 5000000), ',')"

    with pytest.raises(psycopg.errors.OutOfMemory):
        run_query(node, f"SELECT count(*) FROM db.t WHERE code = ANY({codes})")

    for index in range(15):
        sql = f"SELECT count(DISTINCT code) FROM db.t WHERE id >= {index}"
        assert run_query(node, sql) == [(400_000 - index,)]
    assert read_peak_bytes(node) < LIMIT_MIB * MIB


def test_oversized_aggregate_does_not_end_a_node_with_a_full_disk(cluster):
    directory = cluster.directory / "warehouse/db/t"
    directory.mkdir(parents=True)
    rows = pa.table({"code": create_texts(400_000, 26)})
    for index in range(4):
        pq.write_table(rows, directory / f"{index}.parquet")
    node = cluster.start_node(prefix=FULL_DISK_PREFIX)

    for _ in range(3):
        with pytest.raises(psycopg.errors.OutOfMemory):
            run_query(node, "SELECT length(string_agg(repeat(code, 8), ',')) FROM db.t")
    # A thread waits for a block for 10 s before it counts as blocked.
    time.sleep(12)

    assert run_query(node, "SELECT count(DISTINCT code) FROM db.t") == [(400_000,)]
    assert read_peak_bytes(node) < LIMIT_MIB * MIB


def test_failed_query_whose_block_fits_nowhere_frees_its_memory(cluster):
    cluster.write_table("db.t", {"code": ["b"]})
    node = cluster.start_node(prefix=FULL_DISK_PREFIX)
    codes = "string_to_array(repeat('a,', 5000000), ',')"

    with pytest.raises(psycopg.errors.OutOfMemory):
        run_query(node, f"SELECT count(*) FROM db.t WHERE code = ANY({codes})")

    wait_until(lambda: measure_memory_mib(node) < 200)
    assert run_query(node, "SELECT count(*) FROM db.t") == [(1,)]


def test_string_to_array_checks_its_memory_in_advance(cluster):
    cluster.write_table("db.t", {"code": ["b"]})
    node = cluster.start_node(prefix=FULL_DISK_PREFIX)

    with pytest.raises(psycopg.errors.OutOfMemory, match="string_to_array needs"):
        run_query(
            node, "SELECT cardinality(string_to_array(repeat(code, 30000000), NULL)) FROM db.t"
        )


def test_many_aggregates_of_many_groups_stay_within_the_memory_limit(cluster):
    cluster.write_table("db.t", {"id": range(20_000), "code": create_texts(20_000, 26)}, 2)
    node = cluster.start_node(prefix=PREFIX)
    columns = ", ".join(f"approx_median((id + {it})::float8) c{it}" for it in range(300))

    with connect_postgres(node) as connection:
        connection.execute("SET statement_timeout = '8s'")
        try:
            rows = connection.execute(f"SELECT code, {columns} FROM db.t GROUP BY 1 LIMIT 5")
            assert [row[-1] - int(row[0]) for row in rows] == [299] * 5
        except psycopg.Error as error:
            assert error.sqlstate in ("53200", "57014")

    time.sleep(1)
    assert read_peak_bytes(node) < LIMIT_MIB * MIB


def test_idle_connections_keep_no_large_buffers(cluster):
    node = cluster.start_node(prefix=PREFIX)
    sql = f"SELECT * FROM query_result('{submit_query(node, WIDE_ROWS.format(58))}')"
    run_query(node, sql)
    baseline_mib = measure_memory_mib(node)

    with ExitStack() as connections:
        for _ in range(800):
            connection = connections.enter_context(connect_postgres(node))
            connection.execute(f"/* {'x' * 58_000} */")
            assert connection.execute(sql).rowcount == 58

        assert measure_memory_mib(node) - baseline_mib < 55


def test_clients_that_wait_for_a_transfer_hold_no_rows(cluster):
    # The unused stacks of its threads would exceed the data limit of PREFIX.
    node = cluster.start_node()
    connections = [connect_postgres(node) for _ in range(350)]
    run_query(node, WIDE_ROWS.format(850))
    baseline_mib, may_continue = measure_memory_mib(node), threading.Event()

    def read_cursor(connection: psycopg.Connection) -> int:
        with connection:
            rows = WIDE_ROWS.format(850)
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {rows}; FETCH 10 FROM c")
            may_continue.wait()
            return connection.execute("FETCH ALL FROM c").rowcount

    with ThreadPoolExecutor(len(connections)) as pool, ExitStack() as stack:
        stack.callback(may_continue.set)
        # A client waits for its transfer for only 20 s, so on a slow machine not all have started.
        reads, growth_mib, release_time = [], 0, time.monotonic() + 7
        for start in range(0, len(connections), 10):
            # Running queries hold rows too, so only ten run at a time.
            reads += [pool.submit(read_cursor, it) for it in connections[start : start + 10]]
            wait_until(lambda end=start + 10: get_metric(node, SUCCEEDED_QUERIES) > end)
            if not may_continue.is_set():
                growth_mib = measure_memory_mib(node) - baseline_mib
            if time.monotonic() > release_time:
                may_continue.set()

    assert {it.result() for it in reads} == {840}
    assert growth_mib < 200


def test_concurrent_plans_of_many_files_stay_within_the_memory_limit(cluster):
    cluster.write_table("db.t", {"id": [1000]})
    directory = cluster.directory / "warehouse/db/t"
    for index in range(1, 10_000):
        (directory / f"{index:0200}.parquet").hardlink_to(directory / "0.parquet")
    cluster.memory_limit = "1GiB"
    # The unused stacks of its threads would exceed the data limit of PREFIX.
    node = cluster.start_node()
    assert run_query(node, "SELECT sum(id) FROM db.t") == [(10_000_000,)]

    def run_scan(index: int) -> str | None:
        scans = [f"SELECT id FROM db.t WHERE id > {index + it}" for it in range(3)]
        with connect_postgres(node, f"analyst{index}") as connection:
            connection.execute("SET statement_timeout = '10s'")
            try:
                rows = connection.execute(f"SELECT sum(id) FROM ({' UNION ALL '.join(scans)})")
            except psycopg.Error as error:
                return error.sqlstate
            assert rows.fetchall() == [(30_000_000,)]
            return "00000"

    with ThreadPoolExecutor(120) as pool:
        assert set(pool.map(run_scan, range(120))) <= {"00000", "53000", "53200", "57014"}

    assert read_peak_bytes(node) < 1024 * MIB


def test_small_files_that_are_read_whole_stay_within_the_memory_limit(cluster):
    payloads = [random.Random(index).randbytes(1000) for index in range(1000)]
    cluster.write_table("db.t", {"id": [1] * 1000, "payload": payloads})
    directory = cluster.directory / "warehouse/db/t"
    for index in range(1, 1500):
        (directory / f"{index}.parquet").hardlink_to(directory / "0.parquet")
    command = [it for it in cluster.create_command() if it != "--threads=2"]
    cluster.create_command = lambda: [*command, "--threads=8"]
    node = cluster.start_node()

    assert run_query(node, "SELECT sum(id) FROM db.t") == [(1_500_000,)]

    assert read_peak_bytes(node) < LIMIT_MIB * MIB
