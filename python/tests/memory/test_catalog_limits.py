"""A query on `pg_catalog` has the limits of any other, and delays no other."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from memory.test_request_memory import LIMIT_MIB, measure_memory_mib
from support.local_nodes import LocalNodes, connect_postgres, run_query
from support.nodes import wait_until

# It holds few rows, and compiles a regular expression for each combination of them.
SLOW_QUERY = (
    "SELECT count(*) FROM pg_type a, pg_type b, pg_type c, pg_type d"
    " WHERE a.typname ~ ('^(' || b.typname || c.typname || d.typname || '){90}')"
)


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("nodes")
    with LocalNodes(binary_directory, directory, memory_limit=f"{LIMIT_MIB}MiB") as nodes:
        nodes.write_users(analyst="", omar="", hasty='limits.run_time = "300ms"')
        yield nodes.start_node()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM pg_database, generate_series(1, 100000000)",
        "SELECT string_agg(typname, repeat('x', 20000000)) FROM pg_type",
        "SELECT parse_ident(repeat('a.', 5000000) || 'a')",
        "SELECT " + "ARRAY[" * 30 + "'\"'" + "]::text" * 30 + " FROM pg_database",
    ],
    ids=["rows", "separator", "tokens", "escapes"],
)
def test_memory_is_limited(node, sql):
    with pytest.raises(psycopg.errors.OutOfMemory, match="catalog query"):
        run_query(node, sql)
    assert measure_memory_mib(node, "VmHWM") < LIMIT_MIB


def test_columns_are_limited(node):
    steps = "".join(f", t{it + 1} AS (SELECT *, * FROM t{it})" for it in range(12))
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        run_query(node, f"WITH t0 AS (SELECT oid FROM pg_database){steps} SELECT 1 FROM t12")


def test_run_time_applies(node):
    with pytest.raises(psycopg.errors.QueryCanceled, match="run_time"):
        run_query(node, f"SET statement_timeout = '20s'; {SLOW_QUERY}", "hasty")


def test_slow_queries_delay_no_quick_one(node):
    connections = [connect_postgres(node) for _ in range(5)]
    with ThreadPoolExecutor(len(connections)) as pool:
        queries = [pool.submit(connection.execute, SLOW_QUERY) for connection in connections]
        with pytest.raises(TimeoutError):
            queries[-1].result(timeout=0.5)
        try:
            for user in ["omar", "analyst"]:
                with connect_postgres(node, user) as connection:
                    connection.execute("SET statement_timeout = '20s'")
                    assert connection.execute("SELECT pg_backend_pid() > 0").fetchone() == (True,)
            assert not any(query.done() for query in queries)
        finally:
            wait_until(
                lambda: [it.cancel() for it in connections] and all(it.done() for it in queries)
            )
    assert all(isinstance(it.exception(), psycopg.errors.QueryCanceled) for it in queries)
