"""A careless query hurts no node and no other user, and configured limits end it."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest
import requests

from shoal_careless.bystanders import TIMEOUT
from shoal_careless.environment import LAKE_PATH, run_watched_cluster
from shoal_careless.queries import QUERIES
from shoal_careless.reference import list_wrong_answers
from shoal_careless.trial import list_violations, run_trial
from shoal_careless.watchdog import measure_used_cores, read_cpu_seconds, read_peak_bytes
from support.nodes import get_metric, wait_until

CORE_COUNT = len(os.sched_getaffinity(0))
ENDLESS_SQL = "SELECT max(g % 7) FROM generate_series(1, 1000000000000) t (g)"
CONFIG = """
[classes.analyst.limits]
run_time = "1s"
memory = "32MiB"
spill = "4MiB"
result_size = "8MiB"
[users.limited]
password = "test-password"
[users.unhurried]
password = "test-password"
limits.run_time = "1h"
"""


@pytest.fixture(scope="module")
def root(binary_directory, tmp_path_factory):
    root = tmp_path_factory.mktemp("store")
    command = [binary_directory / "shoal-bench", "generate", "--lake", root / LAKE_PATH]
    subprocess.run([*command, "--shipments=300000", "--days=3", "--files-per-day=2"], check=True)
    return root


@pytest.fixture(scope="module")
def cluster(root):
    node_count = min(2, CORE_COUNT)
    # The bystanders' own timeout. An unoptimised build on a loaded machine misses the default.
    options = {"memory_mib": 768, "node_arguments": [f"--dashboard-latency-objective={TIMEOUT}"]}
    with run_watched_cluster(root, node_count=node_count, thread_count=1, **options) as it:
        yield it


def test_careless_queries_fail_alone_and_free_the_cpu(cluster, root):
    names = ("or_join", "fuzzy_join", "costly_filter", "array_join_back", "window_array")
    queries = [it for it in QUERIES if it.name in (*names, "unnest_keep", "any_series")]

    trial = run_trial(cluster, queries, timeout_seconds=3)

    assert list_violations(trial) + list_wrong_answers(trial.outcomes, root / LAKE_PATH) == []
    wait_until(lambda: measure_used_cores(cluster.list_pids()) < 0.2)


def test_memory_that_no_operator_reports_stops_only_its_query(cluster):
    # The window holds the strings of all its running frames, 20 GB.
    sql = """SELECT max(length(a)), max(n) FROM (SELECT string_agg(repeat('x', 100), '') OVER w a,
        ntile(2) OVER w n FROM generate_series(1, 20000) t (g) WINDOW w AS (ORDER BY g)) t"""
    with psycopg.connect(cluster.get_dsn(), autocommit=True) as connection:
        with ThreadPoolExecutor() as pool:
            query = pool.submit(connection.execute, sql)
            wait_until(lambda: any(cluster.ledger_directory.glob("progress/*/endangered-*")))
        with pytest.raises(psycopg.errors.OutOfMemory, match="--memory-limit"):
            query.result()
        assert connection.execute("SELECT count(*) FROM freight.carriers").fetchone() == (200,)
    assert all(read_peak_bytes(node["pid"]) for node in cluster.nodes)
    assert any(get_metric(node, "shoal_memory_stopped_queries_total") for node in cluster.nodes)


def test_planning_blocks_no_other_query_and_can_be_cancelled(cluster):
    calls = (f"levenshtein(repeat('a', {2000 + it}), repeat('b', 8000))" for it in range(900))
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        *connections, other = (
            stack.enter_context(psycopg.connect(cluster.get_dsn(), autocommit=True))
            for _ in range(4)
        )
        sql = f"SELECT {', '.join(calls)}"
        queries = [pool.submit(connection.execute, sql) for connection in connections]
        start_seconds = read_cpu_seconds(cluster.list_pids())
        # Parsing the statements takes over a second in an unoptimised build.
        wait_until(lambda: read_cpu_seconds(cluster.list_pids()) > start_seconds + 6)
        assert other.execute("SELECT count(*) FROM freight.carriers").fetchone() == (200,)
        for connection, query in zip(connections, queries, strict=True):
            connection.cancel_safe()
            assert "cancelled in planning" in str(query.exception())


def test_projection_of_wide_values_makes_small_batches(cluster):
    sql = """SELECT max(length(text)), min(ascii(text)) FROM
        (SELECT repeat('x', 40000 + g % 2) AS text FROM generate_series(1, 40000) t (g)) u"""
    with psycopg.connect(cluster.get_dsn(), autocommit=True) as connection:
        assert connection.execute(sql).fetchone() == (40001, 120)


def test_window_that_holds_many_peer_rows_is_not_fed_single_rows(cluster):
    sql = """SELECT min(total), max(total) FROM (SELECT sum(g) OVER (ORDER BY g / 300000) total
        FROM generate_series(0, 599999) t (g)) t"""
    with psycopg.connect(cluster.get_dsn(), autocommit=True) as connection:
        connection.execute("SET statement_timeout = '5min'")
        assert connection.execute(sql).fetchone() == (sum(range(300_000)), sum(range(600_000)))


def test_running_query_shows_its_account(cluster):
    url = f"{cluster.get_http_url()}/v1/queries"
    sql = "SELECT max(weight_kg * amount) FROM freight.shipments, freight.invoices"
    query_id = requests.post(url, json={"sql": sql}).json()["query_id"]
    sql = "SELECT compute_ms > 200 AND memory_bytes > 0 FROM system.queries WHERE query_id = %s"
    with psycopg.connect(cluster.get_dsn(user="other"), autocommit=True) as connection:
        wait_until(lambda: connection.execute(sql, [query_id]).fetchone() == (True,))
    requests.delete(f"{url}/{query_id}").raise_for_status()


def test_limits_of_class_and_user_end_a_query_and_its_files_are_deleted(start_cluster, tmp_path):
    config, ledger, lake = tmp_path / "shoal.toml", tmp_path / "ledger", tmp_path / "lake"
    config.write_text(CONFIG)
    ledger.mkdir()
    lake.mkdir()
    options = {"ledger_url": ledger.as_uri(), "node_arguments": [f"--config={config}"]}
    series = "generate_series(1::bigint, 100000000) t (g)"
    with start_cluster(lake.as_uri(), node_count=1, memory_limit="512MiB", **options) as cluster:
        for user, sql, expected in [
            ("limited", f"SET statement_timeout = '1h'; {ENDLESS_SQL}", "statement timeout"),
            ("unhurried", f"SELECT array_agg(g) FROM {series}", r"operator memory .*32.0 MiB"),
            ("unhurried", f"SELECT g FROM {series} ORDER BY -g", r"spill space .*4.0 MiB"),
            ("unhurried", f"SELECT g FROM {series}", r"result size .*8.0 MiB"),
        ]:
            with (
                psycopg.connect(cluster.get_dsn(user=user), password="test-password") as connection,
                pytest.raises(psycopg.Error, match=expected),
            ):
                connection.execute(sql)
        assert get_metric(cluster.nodes[0], r'shoal_ledger_writes_total\{\w+="result"\}')
        wait_until(lambda: not list(ledger.rglob("*.arrows.zst")))
