"""Faults of one node's log, spill files or access to the store, which must fail no query."""

import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import requests

from faults.test_hand_offs import ENDLESS_QUERY
from support.http_mocks import forward_request, run_http_server, run_s3_proxy
from support.local_nodes import (
    LocalNodes,
    call_api,
    connect_postgres,
    is_ready,
    make_distinct,
    run_query,
    submit_query,
)
from support.nodes import LOG_NAME, TIMEOUT_SECONDS, get_metric, run_node, wait_until

TABLE_COUNT, FILE_COUNT = 4, 12
SPILLED_ROW_COUNT = 1_000_000


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        yield cluster


@pytest.mark.parametrize("log_kind", ["full", "blocked"])
def test_node_serves_and_drains_without_its_log(cluster, log_kind):
    log_path = Path("/dev/full")
    if log_kind == "blocked":
        os.mkfifo(log_path := cluster.directory / "log")
        descriptor = os.open(log_path, os.O_RDWR | os.O_NONBLOCK)
        cluster.callback(os.close, descriptor)
        with suppress(BlockingIOError):
            while True:
                os.write(descriptor, bytes(4096))
    node = cluster.start_node(prefix=["sh", "-c", f'exec "$@" 2>{log_path}', "sh"])

    os.kill(node["pid"], signal.SIGHUP)
    response = call_api(node, "/v1/queries", sql="SELECT * FROM absent")
    assert response.json()["error"]["code"] == "42P01"
    wait_until(lambda: get_metric(node, "shoal_config_reloads_total") == 1)
    assert run_query(node, "SELECT 1") == [(1,)]

    os.kill(node["pid"], signal.SIGTERM)
    options = os.WEXITED | os.WNOHANG | os.WNOWAIT
    wait_until(lambda: os.waitid(os.P_PID, node["pid"], options))
    assert os.waitid(os.P_PID, node["pid"], options).si_status == 0


def test_hung_local_ledger_blocks_a_bounded_number_of_threads(cluster):
    node = cluster.start_node()
    # Opening a FIFO blocks, as a call to a hung mount does.
    os.mkfifo(fifo := cluster.directory / "fifo")
    fifo.replace(cluster.directory / "ledger/cluster")

    with ThreadPoolExecutor(100) as pool:
        replies = pool.map(lambda it: call_api(node, f"/v1/queries/{it:032x}"), range(100))
        assert {reply.json()["error"]["code"] for reply in replies} == {"58030"}

    assert len(list(Path(f"/proc/{node['pid']}/task").iterdir())) < 200


@pytest.fixture
def store_cluster(binary_directory, start_stand_in):
    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as cluster:
        for index in range(TABLE_COUNT):
            cluster.write_table(f"db.t{index}", {"n": [index, 10]}, FILE_COUNT)
        yield store, cluster


@pytest.mark.parametrize("code", ["ExpiredToken", "AuthorizationHeaderMalformed"])
@pytest.mark.parametrize("path_prefix", ["/", "/warehouse"])
def test_node_that_the_store_refuses_withdraws_and_returns(store_cluster, code, path_prefix):
    (store, cluster), is_refused = store_cluster, threading.Event()

    def find_error_code(request):
        return code if is_refused.is_set() and request.path.startswith(path_prefix) else None

    proxy = cluster.enter_context(run_s3_proxy(store, find_error_code))
    # Only the refusals may make a node withdraw.
    arguments = ["--disable=avoidance,admission", "--test-switch=tiny-tasks"]
    healthy, _, faulty = (
        cluster.start_node(*arguments, environment=server.get_environment())
        for server in [store, store, proxy]
    )
    cluster.wait_for_members()
    saved_id = submit_query(healthy, "SELECT 7")
    is_refused.set()

    for index in range(TABLE_COUNT - 1):
        assert run_query(healthy, f"SELECT sum(n) FROM db.t{index}") == [
            (FILE_COUNT * (10 + index),)
        ]
    wait_until(lambda: not is_ready(faulty))
    assert run_query(faulty, f"SELECT max(n) FROM db.t{TABLE_COUNT - 1}") == [(10,)]
    assert run_query(faulty, f"SELECT * FROM query_result('{saved_id}')") == [(7,)]

    is_refused.clear()
    wait_until(lambda: is_ready(faulty))


def test_write_is_committed_by_a_peer_if_the_lake_refuses_its_driver(store_cluster):
    (store, cluster), has_data_file = store_cluster, threading.Event()

    def start_node(is_faulty: bool) -> dict:
        def create_reply(request, body):
            is_lake = request.path.startswith("/warehouse")
            if is_lake and request.command == "PUT" and ".parquet" in request.path:
                has_data_file.set()
            elif is_lake and is_faulty and has_data_file.is_set():
                return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
            return forward_request(store, request, body)

        proxy = replace(store, endpoint=cluster.enter_context(run_http_server(create_reply)))
        environment = proxy.get_environment()
        return cluster.start_node(
            "--allow-writes", "--disable=avoidance,speculation,stealing", environment=environment
        )

    faulty, healthy = start_node(is_faulty=True), start_node(is_faulty=False)
    cluster.wait_for_members()
    with connect_postgres(faulty) as connection:
        connection.execute("CREATE TABLE db.written (n bigint)")
        connection.execute("INSERT INTO db.written VALUES (1)")
    assert run_query(healthy, "SELECT n FROM db.written") == [(1,)]


def run_refusing_proxy(store, path_part: str):
    return run_s3_proxy(store, lambda it: "ExpiredToken" if path_part in it.path else None)


def test_first_query_at_a_refused_node_runs_at_a_peer(store_cluster):
    store, cluster = store_cluster
    proxy = cluster.enter_context(run_refusing_proxy(store, "/warehouse"))
    _, faulty = (cluster.start_node(environment=it.get_environment()) for it in [store, proxy])
    cluster.wait_for_members()

    assert run_query(faulty, "SELECT max(n) FROM db.t0") == [(10,)]


@pytest.mark.parametrize("is_catalog_query", [False, True])
def test_cut_off_node_answers_statements_without_tables(store_cluster, is_catalog_query):
    (store, cluster), is_cut_off = store_cluster, threading.Event()

    def create_reply(request, body):
        return (503, {}, b"") if is_cut_off.is_set() else forward_request(store, request, body)

    proxy = replace(store, endpoint=cluster.enter_context(run_http_server(create_reply)))
    _, faulty = (cluster.start_node(environment=it.get_environment()) for it in [store, proxy])
    cluster.wait_for_members()
    is_cut_off.set()
    wait_until(lambda: not is_ready(faulty))

    with connect_postgres(faulty) as connection:
        connection.execute("SET search_path = absent, db")
        suffix = "FROM pg_namespace LIMIT 1" if is_catalog_query else ""
        assert connection.execute(f"SELECT current_schema() {suffix}").fetchall() == [("db",)]


def start_faulty_node(store_cluster, find_error) -> tuple[dict, dict, threading.Event]:
    """Return a healthy node, a faulty one, and the event that starts the fault. `find_error` maps a
    request to a status and an S3 error code, or to None."""
    (store, cluster), is_faulty = store_cluster, threading.Event()

    def create_reply(request, body):
        if is_faulty.is_set() and (error := find_error(request)):
            return error[0], {}, f"<Error><Code>{error[1]}</Code></Error>".encode()
        return forward_request(store, request, body)

    proxy = replace(store, endpoint=cluster.enter_context(run_http_server(create_reply)))
    healthy, faulty = (
        cluster.start_node("--disable=avoidance,admission", environment=it.get_environment())
        for it in [store, proxy]
    )
    cluster.wait_for_members()
    return healthy, faulty, is_faulty


@pytest.mark.parametrize(
    ("path_prefix", "error"),
    [("/warehouse", (503, "SlowDown")), ("/warehouse?", (403, "AccessDenied"))],
)
def test_query_whose_planning_cannot_read_the_lake_runs_at_a_peer(
    store_cluster, path_prefix, error
):
    _, faulty, is_faulty = start_faulty_node(
        store_cluster, lambda request: error if request.path.startswith(path_prefix) else None
    )
    is_faulty.set()

    assert run_query(faulty, "SELECT max(n) FROM db.t0") == [(10,)]
    assert not is_ready(faulty)

    is_faulty.clear()
    wait_until(lambda: is_ready(faulty))


def test_node_whose_ledger_writes_fail_withdraws_until_one_succeeds(store_cluster):
    _, faulty, is_faulty = start_faulty_node(
        store_cluster, lambda request: (503, "SlowDown") if request.command == "PUT" else None
    )
    is_faulty.set()
    # Its outcome is unknown, so no peer may repeat it.
    with suppress(psycopg.errors.IoError):
        run_query(faulty, "SELECT min(n) FROM db.t0")

    for _ in range(12):
        time.sleep(1)
        assert not is_ready(faulty)
        assert run_query(faulty, make_distinct("SELECT max(n) FROM db.t0")) == [(10,)]

    is_faulty.clear()
    wait_until(lambda: is_ready(faulty))


def test_node_stays_ready_while_the_ledger_refuses_deletions(store_cluster):
    def refuse_deletion(request):
        return (403, "AccessDenied") if request.command in ["DELETE", "POST"] else None

    _, faulty, is_faulty = start_faulty_node(store_cluster, refuse_deletion)
    is_faulty.set()

    for offset in range(10):
        assert run_query(faulty, f"SELECT max(n) + {offset} FROM db.t0") == [(10 + offset,)]
        time.sleep(0.2)
        assert is_ready(faulty)


def test_deletion_that_is_refused_for_each_key_is_no_store_failure(store_cluster):
    (store, cluster), deleted_keys = store_cluster, []

    def create_reply(request, body):
        if request.command != "POST":
            return forward_request(store, request, body)
        keys = re.findall(rb"<Key>.*?</Key>", body)
        deleted_keys.extend(keys)
        error = b"<Error>%s<Code>AccessDenied</Code><Message>Access Denied.</Message></Error>"
        return 200, {}, b"<DeleteResult>%s</DeleteResult>" % b"".join(error % it for it in keys)

    proxy = replace(store, endpoint=cluster.enter_context(run_http_server(create_reply)))
    node = cluster.start_node(environment=proxy.get_environment())

    # A deletion that is retried fails after 8 s.
    end_time = time.monotonic() + 10
    while time.monotonic() < end_time:
        assert run_query(node, make_distinct("SELECT max(n) FROM db.t0")) == [(10,)]
        time.sleep(0.3)
        assert is_ready(node)
    assert 0 < max(map(deleted_keys.count, deleted_keys)) < 20


def test_table_that_is_throttled_at_most_nodes_withdraws_none(store_cluster):
    store, cluster = store_cluster

    def throttle_table(request):
        return "SlowDown" if "t0" in request.path else None

    proxy = cluster.enter_context(run_s3_proxy(store, throttle_table))
    *_, node = (
        cluster.start_node("--disable=avoidance,admission", environment=server.get_environment())
        for server in [store, proxy, proxy, proxy]
    )
    cluster.wait_for_members()

    connection = connect_postgres(node)
    cluster.callback(connection.close)
    connection.pgconn.send_query(b"SELECT max(n) FROM db.t0")

    # The report of a read, the peers' probes and two local ones take 11 s together.
    time.sleep(14)
    assert "takes no work" not in (cluster.directory / LOG_NAME).read_text()


def test_one_stalled_probe_withdraws_no_node(store_cluster):
    probe_times, has_stall_ended = [], threading.Event()

    def stall_first_probe(request):
        if re.search(r"max-keys=1\b", request.path):
            probe_times.append(time.monotonic())
            if probe_times[-1] - probe_times[0] > 2:
                has_stall_ended.set()
        if request.path.startswith("/warehouse"):
            has_stall_ended.wait(10)

    _, faulty, is_faulty = start_faulty_node(store_cluster, stall_first_probe)
    is_faulty.set()

    assert run_query(faulty, "SELECT max(n) FROM db.t0") == [(10,)]
    assert "takes no work" not in (store_cluster[1].directory / LOG_NAME).read_text()


def test_exceeded_quota_is_no_lack_of_privileges(store_cluster):
    store, cluster = store_cluster
    is_full = threading.Event()

    def create_reply(request, body):
        if is_full.is_set() and request.command == "PUT":
            return 403, {}, b"<Error><Code>QuotaExceeded</Code></Error>"
        return forward_request(store, request, body)

    proxy = replace(store, endpoint=cluster.enter_context(run_http_server(create_reply)))
    node = cluster.start_node(environment=proxy.get_environment())
    is_full.set()

    with pytest.raises(psycopg.errors.IoError, match="QuotaExceeded"):
        run_query(node, "SELECT max(n) FROM db.t0")


def test_node_whose_endpoint_has_no_bucket_reads_results_through_a_peer(store_cluster):
    healthy, faulty, is_faulty = start_faulty_node(store_cluster, lambda _: (404, "NoSuchBucket"))
    query_id = submit_query(healthy, "SELECT md5(n::text) FROM generate_series(1, 100000) t (n)")
    sql = f"SELECT * FROM query_result('{query_id}')"
    expected = run_query(healthy, sql)
    is_faulty.set()
    assert run_query(faulty, "SELECT count(*) FROM generate_series(1, 3)") == [(3,)]
    wait_until(lambda: not is_ready(faulty))

    assert run_query(faulty, sql) == expected


def test_cancel_request_ends_the_planning_of_a_forwarded_query(store_cluster):
    (store, cluster), is_planning, may_reply = store_cluster, threading.Event(), threading.Event()

    def delay_table(request):
        if "t3" in request.path:
            is_planning.set()
            may_reply.wait(TIMEOUT_SECONDS)

    proxies = [run_s3_proxy(store, delay_table), run_refusing_proxy(store, "/warehouse")]
    _, faulty = (
        cluster.start_node(environment=cluster.enter_context(it).get_environment())
        for it in proxies
    )
    cluster.callback(may_reply.set)
    cluster.wait_for_members()
    assert run_query(faulty, "SELECT max(n) FROM db.t0") == [(10,)]

    with connect_postgres(faulty) as connection, ThreadPoolExecutor() as pool:
        outcome = pool.submit(connection.execute, "SELECT max(n) FROM db.t3")
        assert is_planning.wait(TIMEOUT_SECONDS)
        connection.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            outcome.result()


def describe_statement(connection: psycopg.Connection, sql: bytes, types=()):
    """psycopg's blocking calls would keep the GIL from the proxy's threads."""
    pgconn = connection.pgconn
    pgconn.prepare(b"", sql, types)
    pgconn.send_describe_prepared(b"")
    wait_until(lambda: pgconn.consume_input() or not pgconn.is_busy())
    (description,) = iter(pgconn.get_result, None)
    return description


def test_refused_node_describes_a_statement_through_a_peer(store_cluster):
    store, cluster = store_cluster
    proxy = cluster.enter_context(run_refusing_proxy(store, "/warehouse"))
    _, faulty = (cluster.start_node(environment=it.get_environment()) for it in [store, proxy])
    cluster.wait_for_members()

    with connect_postgres(faulty) as connection:
        assert describe_statement(connection, b"SELECT max(n) FROM db.t0").nfields == 1


def read_catalog(node: dict) -> list:
    """Return the answers to the requests that read the catalog without submitting a query."""
    statements = [
        "SELECT table_name FROM information_schema.tables WHERE table_schema = 'db' ORDER BY 1",
        "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 't0'",
        "SELECT nspname FROM pg_namespace ORDER BY 1",
        "SELECT current_schema()",
        "EXPLAIN SELECT n FROM t0",
    ]
    with connect_postgres(node) as connection:
        connection.execute("SET search_path = absent, db")
        answers = [connection.execute(sql).fetchall() for sql in statements]
        sql = b"SELECT n, ARRAY[n], now(), '1'::json, 1.5, $2 FROM t0 WHERE n = $1"
        description = describe_statement(connection, sql, [0, psycopg.postgres.types["date"].oid])
        answers.append([description.ftype(index) for index in range(6)])
        answers.append([description.param_type(index) for index in range(2)])
        for table, error in [("t1", "InsufficientPrivilege"), ("absent", "UndefinedTable")]:
            with pytest.raises(getattr(psycopg.errors, error), match=f"db.{table}"):
                connection.execute(f"EXPLAIN SELECT * FROM db.{table}")
    return answers


def test_refused_node_reads_the_catalog_as_its_peer_does(store_cluster):
    store, cluster = store_cluster
    proxy = cluster.enter_context(run_refusing_proxy(store, "/warehouse"))
    cluster.write_users(analyst='tables = ["db.t0", "db.t2", "db.absent", "absent.*"]')
    healthy, faulty = (
        cluster.start_node("--disable=avoidance", environment=it.get_environment())
        for it in [store, proxy]
    )
    cluster.wait_for_members()

    assert read_catalog(faulty) == read_catalog(healthy)


def start_refused_node(store, cluster, error_code: str, peer_count: int) -> dict:
    is_refused = threading.Event()
    proxy = cluster.enter_context(
        run_s3_proxy(store, lambda _: error_code if is_refused.is_set() else None)
    )
    for endpoint in [proxy, *[store] * peer_count]:
        cluster.start_node("--disable=avoidance", environment=endpoint.get_environment())
    cluster.wait_for_members()
    is_refused.set()
    wait_until(lambda: not is_ready(cluster.nodes[0]))
    return cluster.nodes[0]


def test_refused_node_answers_explain_analyze_through_a_peer(store_cluster):
    node = start_refused_node(*store_cluster, "ExpiredToken", peer_count=1)
    assert "succeeded" in str(run_query(node, "EXPLAIN ANALYZE SELECT 1"))


def test_paused_peer_does_not_stall_explain_at_a_refused_node(store_cluster):
    store, cluster = store_cluster
    node = start_refused_node(store, cluster, "SlowDown", peer_count=2)
    os.kill(cluster.nodes[1]["pid"], signal.SIGSTOP)
    cluster.callback(os.kill, cluster.nodes[1]["pid"], signal.SIGCONT)
    started_at = time.monotonic()

    with ThreadPoolExecutor(16) as pool:
        assert all(pool.map(lambda _: run_query(node, "EXPLAIN SELECT n FROM db.t0"), range(16)))

    assert time.monotonic() - started_at < 8


def test_paused_peer_does_not_make_an_absent_schema_current(cluster):
    cluster.write_table("db.t", {"n": [1]})
    node, paused = cluster.start_node(), cluster.start_node()
    cluster.wait_for_members()
    os.kill(paused["pid"], signal.SIGSTOP)
    cluster.callback(os.kill, paused["pid"], signal.SIGCONT)

    with connect_postgres(node) as connection, ThreadPoolExecutor() as pool:
        # Each absent table starts a check of the node's access, which waits for the paused peer.
        for _ in range(2):
            pool.submit(call_api, node, "/v1/queries", sql="SELECT * FROM db.absent")
            time.sleep(0.2)
        connection.execute("SET search_path = absent, db")
        sql = "SELECT current_schema() FROM pg_namespace LIMIT 1"
        assert connection.execute(sql).fetchall() == [("db",)]


@pytest.mark.parametrize(
    "first_sql",
    [
        "SELECT max(n) FROM db.t",
        "SELECT 10 FROM pg_tables WHERE tablename = 't'",
        "SELECT 10 WHERE current_schema() = 'db'",
    ],
)
def test_node_without_its_mount_of_the_warehouse_withdraws_and_returns(cluster, first_sql):
    cluster.write_table("db.t", {"n": [1, 10]})
    # The same URL names another directory at each node.
    command = [it for it in cluster.create_command() if not str(it).startswith("--catalog")]
    command += ["--catalog=file:///proc/self/cwd/mount", "--disable=avoidance"]
    for name in ["healthy", "faulty"]:
        (directory := cluster.directory / name).mkdir()
        (directory / "mount").symlink_to(cluster.directory / "warehouse")
        node = run_node(["env", "-C", directory, *command], cluster.directory)
        cluster.nodes.append(cluster.enter_context(node))
    cluster.wait_for_members()
    healthy, faulty = cluster.nodes
    with pytest.raises(psycopg.errors.UndefinedTable):
        run_query(faulty, "SELECT * FROM db.absent")
    assert is_ready(faulty)

    (directory / "mount").rename(directory / "unmounted")
    with connect_postgres(faulty) as connection:
        connection.execute("SET search_path = db")
        assert connection.execute(first_sql).fetchall() == [(10,)]
    wait_until(lambda: not is_ready(faulty))
    assert is_ready(healthy)
    for sql in ["SELECT * FROM information_schema.columns", "EXPLAIN SELECT n FROM db.t"]:
        assert run_query(faulty, sql) == run_query(healthy, sql)

    (directory / "unmounted").rename(directory / "mount")
    wait_until(lambda: is_ready(faulty))


def test_file_that_no_node_may_read_fails_its_query_and_withdraws_no_node(store_cluster):
    store, cluster = store_cluster
    proxy = cluster.enter_context(run_refusing_proxy(store, "/t0/"))
    for _ in range(2):
        cluster.start_node("--disable=avoidance", environment=proxy.get_environment())
    cluster.wait_for_members()

    for node in cluster.nodes:
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="ExpiredToken"):
            run_query(node, make_distinct("SELECT max(n) FROM db.t0"))

    assert all(is_ready(node) for node in cluster.nodes)


def test_table_that_only_one_node_may_read_withdraws_no_other(store_cluster):
    store, cluster = store_cluster
    proxy = cluster.enter_context(run_refusing_proxy(store, "/t0/"))
    for server in [proxy, proxy, proxy, store]:
        cluster.start_node("--disable=avoidance", environment=server.get_environment())
    cluster.wait_for_members()

    for node in cluster.nodes[:3] * 5:
        call_api(node, "/v1/queries", sql=make_distinct("SELECT max(n) FROM db.t0"))

    assert all(is_ready(node) for node in cluster.nodes)


@pytest.mark.parametrize("refused_methods", [["PUT"], ["PUT", "GET", "HEAD"]])
def test_node_that_the_ledger_refuses_serves_its_users_through_a_peer(
    store_cluster, refused_methods
):
    (store, cluster), is_refused = store_cluster, threading.Event()

    def find_error_code(request):
        return (
            "ExpiredToken" if is_refused.is_set() and request.command in refused_methods else None
        )

    proxy = cluster.enter_context(run_s3_proxy(store, find_error_code))
    cluster.write_users(analyst='tables = ["*"]')
    healthy, faulty = (
        cluster.start_node("--disable=avoidance", environment=it.get_environment())
        for it in [store, proxy]
    )
    cluster.wait_for_members()
    saved_id = submit_query(healthy, "SELECT 7")
    is_refused.set()

    keyed_id = submit_query(faulty, "SELECT 8", idempotency_key="key")

    for query_id, expected in [(saved_id, 7), (keyed_id, 8)]:
        assert call_api(faulty, f"/v1/queries/{query_id}/result").json()["rows"] == [[expected]]
        assert call_api(faulty, f"/v1/queries/{query_id}").json()["state"] == "succeeded"
    assert call_api(faulty, f"/v1/queries/{'0' * 32}").status_code == 404
    assert not is_ready(faulty)
    is_refused.clear()
    wait_until(lambda: is_ready(faulty))


def test_refused_node_waits_for_a_slow_peer_and_cancels_through_it(store_cluster):
    (store, cluster), is_refused, is_delayed = store_cluster, threading.Event(), threading.Event()

    def delay_first_read(request) -> None:
        if request.path.startswith("/warehouse") and not is_delayed.is_set():
            time.sleep(2.5)
            is_delayed.set()

    proxies = [
        cluster.enter_context(run_s3_proxy(store, it))
        for it in [delay_first_read, lambda _: "ExpiredToken" if is_refused.is_set() else None]
    ]
    _, faulty = (
        cluster.start_node("--disable=avoidance,admission", environment=it.get_environment())
        for it in proxies
    )
    cluster.wait_for_members()
    is_refused.set()
    query_id = submit_query(faulty, ENDLESS_QUERY)
    response = requests.delete(f"http://{faulty['http']}/v1/queries/{query_id}")
    assert response.json().get("state") == "cancelled", response.text

    assert run_query(faulty, "SELECT max(n) FROM db.t0") == [(10,)]


def test_secrets_in_urls_reach_no_error_or_log(store_cluster):
    (store, cluster), secret = store_cluster, "secret-4711"
    command = [it for it in cluster.create_command() if not str(it).startswith("--catalog")]
    command.append(f"--catalog=jdbc:postgresql://localhost/d?password={secret}")
    environment = os.environ | store.get_environment()
    result = subprocess.run(command, capture_output=True, env=environment, timeout=TIMEOUT_SECONDS)
    assert result.returncode != 0 and b"jdbc:" in result.stderr
    assert secret.encode() not in result.stderr

    proxy = cluster.enter_context(run_refusing_proxy(store, "/warehouse"))
    endpoint = proxy.endpoint.replace("//", f"//shoal:{secret}@")
    node = cluster.start_node(environment=proxy.get_environment() | {"AWS_ENDPOINT_URL": endpoint})
    message = call_api(node, "/v1/queries", sql="SELECT * FROM db.t0").text
    assert "ExpiredToken" in message
    assert secret not in message + (cluster.directory / LOG_NAME).read_text()


def damage_first_spill_file(pid: int, directory: Path, is_finished) -> bool:
    """Flip a bit in the middle of the first spill file that reaches 256 KiB. It has no name."""
    while not is_finished():
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if link.readlink().parent == directory and link.stat().st_size >= 256 << 10:
                    with link.open("r+b", buffering=0) as file:
                        for offset in range(64 << 10, 192 << 10, 8 << 10):
                            byte = os.pread(file.fileno(), 1, offset)[0]
                            os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
                    return True
    return False


SPILLING_QUERIES = {
    "sort": "SELECT sum(amount) FROM (SELECT amount, dense_rank() OVER (ORDER BY id) AS rank"
    " FROM db.t) ranked WHERE rank > 0",
    "join": "SELECT sum(a.amount) FROM db.t a JOIN db.t b ON a.id = b.id AND a.amount = b.amount",
}


def start_small_node(cluster: LocalNodes) -> tuple[dict, int]:
    """Return a node on which `SPILLING_QUERIES` spill, and their result."""
    ids, amounts = (
        pc.multiply(pc.random(SPILLED_ROW_COUNT, initializer=seed), 2**52).cast(
            pa.int64(), safe=False
        )
        for seed in [1, 2]
    )
    cluster.write_table("db.t", {"id": ids, "amount": amounts})
    cluster.config_path.write_text('classes.analyst.limits.memory = "32MiB"')
    (cluster.directory / "cache").mkdir()
    arguments = [f"--cache-dir={cluster.directory / 'cache'}", "--disk-cache-limit=0"]
    return cluster.start_node(*arguments, "--threads=1", "--memory-limit=768MiB"), sum(
        amounts.to_pylist()
    )


@pytest.mark.parametrize("operator", SPILLING_QUERIES)
def test_damaged_spill_file_is_computed_again(cluster, operator):
    node, expected = start_small_node(cluster)

    with ThreadPoolExecutor() as pool:
        query = pool.submit(run_query, node, SPILLING_QUERIES[operator])
        assert damage_first_spill_file(node["pid"], cluster.directory / "cache", query.done)
        assert query.result() == [(expected,)]


def test_query_spills_after_the_cache_directory_was_removed(cluster):
    node, expected = start_small_node(cluster)
    shutil.rmtree(cluster.directory / "cache")

    assert run_query(node, SPILLING_QUERIES["sort"]) == [(expected,)]
    assert get_metric(node, "shoal_executor_spilled_bytes_total") > 0
