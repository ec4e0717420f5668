"""`statement_timeout` interrupts every phase of planning."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres


# Not strict: on a slow machine, the timeout expires in an earlier phase.
@pytest.mark.xfail(strict=False, raises=TimeoutError, reason="type coercion checks no deadline")
def test_timeout_interrupts_the_planning_of_many_deep_expressions(binary_directory, tmp_path):
    steps = ",".join(f"t{it + 1} AS (SELECT x{'+1' * 110} x FROM t{it})" for it in range(60))
    sql = f"WITH t0 AS (SELECT x FROM db.numbers), {steps} SELECT count(*) FROM t60 WHERE x > 5"
    with LocalNodes(binary_directory, tmp_path) as cluster, ThreadPoolExecutor() as pool:
        cluster.write_table("db.numbers", {"x": [1, 2]})
        node = cluster.start_node()
        connection = connect_postgres(node)
        connection.execute("SET statement_timeout = '3s'")
        try:
            error = pool.submit(connection.execute, sql).exception(timeout=5)
        finally:
            os.kill(node["pid"], signal.SIGKILL)
        assert error is None or isinstance(error, psycopg.errors.QueryCanceled)
