"""`statement_timeout` interrupts every phase of planning."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.local_nodes import LocalNodes, connect_postgres


def test_timeout_interrupts_the_planning_of_many_deep_expressions(binary_directory, tmp_path):
    """Planning it takes minutes. The timeouts expire in different phases on any machine."""
    steps = ",".join(f"t{it + 1} AS (SELECT x{'+1' * 110} x FROM t{it})" for it in range(60))
    sql = f"WITH t0 AS (SELECT x FROM db.numbers), {steps} SELECT count(*) FROM t60 WHERE x > 5"
    with ThreadPoolExecutor() as pool, LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("db.numbers", {"x": [1, 2]})
        connection = connect_postgres(cluster.start_node())
        for timeout_seconds in [0.1, 0.5, 3]:
            connection.execute(f"SET statement_timeout = '{1000 * timeout_seconds:.0f}ms'")
            error = pool.submit(connection.execute, sql).exception(timeout_seconds + 2)
            assert isinstance(error, psycopg.errors.QueryCanceled)
