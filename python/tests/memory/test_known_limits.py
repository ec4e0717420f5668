"""Open bugs of execution. Each test is expected to fail."""

import os
import re
import signal
from pathlib import Path

import numpy as np
import psycopg
import pytest

from memory.test_memory_isolation import FULL_DISK_PREFIX
from support.local_nodes import LocalNodes, run_query, submit_query
from support.nodes import get_metric, wait_until


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "window",
    [
        "row_number() OVER (PARTITION BY key ORDER BY id)",
        "row_number() OVER (PARTITION BY key::float8 ORDER BY id)",
        pytest.param(
            "dense_rank() OVER (PARTITION BY key ORDER BY id)",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROM-14"),
        ),
    ],
)
def test_hot_key_is_divided(cluster, window):
    ids = np.random.default_rng(1).integers(0, 1 << 60, 1_000_000)
    cluster.write_table("db.t", {"id": ids, "key": ids % 2}, file_count=4)
    sql = f"EXPLAIN SELECT max(n) FROM (SELECT {window} n FROM db.t)"

    assert "shuffled by cells" in str(run_query(cluster.start_node(), sql))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CRASH-5: it is tried on two nodes")
def test_query_that_has_crashed_a_node_runs_on_no_other(binary_directory, tmp_path):
    # The window holds the strings of all its running frames, 20 GB.
    sql = """SELECT max(length(a)), max(n) FROM (SELECT string_agg(repeat('x', 100), '') OVER w a,
        ntile(2) OVER w n FROM generate_series(1, 20000) t (g) WINDOW w AS (ORDER BY g)) t"""
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as cluster:
        nodes = [cluster.start_node(prefix=["prlimit", "--data=4000000000"]) for _ in range(2)]
        cluster.wait_for_members()
        query_id = submit_query(nodes[0], sql)
        wait_until(lambda: any(tmp_path.glob("ledger/progress/*/endangered-*")))
        # The test ends the node that is short of memory, as a container's limit would.
        marker = next(tmp_path.glob("ledger/progress/*/endangered-*"))
        crashed, survivor = sorted(nodes, key=lambda node: node["id"] not in marker.name)
        os.kill(crashed["pid"], signal.SIGKILL)

        with pytest.raises(psycopg.errors.OutOfMemory):
            run_query(survivor, f"SELECT * FROM query_result('{query_id}')")

        assert not get_metric(survivor, "shoal_memory_stopped_queries_total")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K42: an allocation cannot fail")
def test_failed_function_with_a_full_disk_does_not_end_its_node(binary_directory, tmp_path):
    # Each of the 100 million characters is escaped as six.
    sql = "SELECT length(to_json(repeat(chr(id::int), 100000000))::text) FROM db.t WHERE id < 2"
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as cluster:
        cluster.write_table("db.t", {"id": [1, 2]})
        node = cluster.start_node(prefix=FULL_DISK_PREFIX)
        with pytest.raises(psycopg.OperationalError):
            run_query(node, sql)

        def read_memory_mib() -> int:
            match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())
            assert match, "the node has exited"
            return int(match[1]) >> 10

        wait_until(lambda: read_memory_mib() < 150)
