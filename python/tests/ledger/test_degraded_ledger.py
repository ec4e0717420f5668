"""Takeover timeouts and readiness while the ledger is slow, or fails only some writes."""

import os
import signal
import threading
import time

import pytest
import requests
import trino
from adbc_driver_flightsql import dbapi

from faults.test_hand_offs import ARGUMENTS, ENDLESS_QUERY, get_status
from ledger.test_ledger_retention import fetch_result, start_proxied_node
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, connect_postgres, is_ready, run_query, submit_query
from support.nodes import LOG_NAME, get_metric, wait_until

THROTTLED_REPLY = 503, {}, b"<Error><Code>SlowDown</Code></Error>"


@pytest.fixture
def store(start_stand_in):
    with start_stand_in() as store:
        yield store


@pytest.fixture
def start_pair(binary_directory, store):
    """Return a healthy node, and one whose requests `inject_fault` may delay or answer."""

    def start(inject_fault, arguments=ARGUMENTS) -> tuple[dict, dict]:
        def create_reply(request, body):
            return inject_fault(request) or forward_request(store, request, body)

        healthy = nodes.start_node(*arguments, environment=store.get_environment())
        faulty = start_proxied_node(nodes, store, create_reply, *arguments)
        nodes.wait_for_members()
        return healthy, faulty

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        yield start


def test_takeover_timeout_is_met_with_a_slow_ledger(start_pair):
    is_slow = threading.Event()
    driver, successor = start_pair(lambda _: time.sleep(1.2 * is_slow.is_set()))
    query_id = submit_query(driver, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "40s"})
    is_slow.set()

    os.kill(driver["pid"], signal.SIGKILL)

    killed_at = time.monotonic()
    assert fetch_result(successor, query_id) == "57P02"
    assert time.monotonic() - killed_at < 40


@pytest.mark.parametrize(
    ("latency", "is_slow_at_takeover"),
    [
        (1.45, True),
        (0.8, False),
        pytest.param(
            3,
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a takeover needs too many requests"
            ),
        ),
    ],
)
def test_takeover_timeout_is_met_with_a_very_slow_or_slowing_ledger(
    start_pair, latency, is_slow_at_takeover
):
    is_slow = threading.Event()
    driver, successor = start_pair(lambda _: time.sleep(latency * is_slow.is_set()))
    query_id = submit_query(driver, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "20s"})
    if is_slow_at_takeover:
        is_slow.set()

    os.kill(driver["pid"], signal.SIGKILL)

    killed_at = time.monotonic()
    if not is_slow_at_takeover:
        wait_until(lambda: get_metric(successor, "shoal_takeovers_total"))
        is_slow.set()
    assert fetch_result(successor, query_id) == "57P02"
    assert time.monotonic() - killed_at < 20


def test_node_whose_commits_fail_withdraws_until_it_can_write_results(start_pair, store):
    is_faulty = threading.Event()

    def refuse_results(request):
        is_refused = is_faulty.is_set() and request.command == "PUT" and "/results/" in request.path
        return THROTTLED_REPLY if is_refused else None

    _, faulty = start_pair(refuse_results)
    is_faulty.set()
    submit_query(faulty, "SELECT 1")

    wait_until(lambda: "takes no work" in (store.root / LOG_NAME).read_text())
    for _ in range(10):
        time.sleep(0.3)
        assert run_query(faulty, "SELECT 2") == [(2,)]
        assert not is_ready(faulty)
    is_faulty.clear()
    wait_until(lambda: is_ready(faulty))


def test_one_throttled_manifest_withdraws_no_node(binary_directory, store):
    throttled_paths = []

    def create_reply(request, body):
        if request.command == "PUT" and "/results/" in request.path and b"throttled" in body:
            throttled_paths.append(request.path)
            return THROTTLED_REPLY
        return forward_request(store, request, body)

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, create_reply)
        submit_query(node, "SELECT 'throttled'")
        # A commit is retried for 8 s.
        end_time = time.monotonic() + 14
        while time.monotonic() < end_time:
            assert run_query(node, "SELECT random() < 1") == [(True,)]
            time.sleep(0.2)
        assert throttled_paths
        assert "takes no work" not in (store.root / LOG_NAME).read_text()


def test_node_whose_ledger_writes_are_slow_forwards_its_queries(start_pair):
    is_slow = threading.Event()
    healthy, faulty = start_pair(
        lambda it: time.sleep(2 * (is_slow.is_set() and it.command == "PUT")), arguments=[]
    )
    is_slow.set()

    drivers, end_time = [], time.monotonic() + 12
    while time.monotonic() < end_time:
        drivers.append(get_status(healthy, submit_query(faulty, "SELECT 1"))["driver"])
        time.sleep(1)

    assert set(drivers[1:]) == {healthy["id"]}
    assert not is_ready(faulty)
    is_slow.clear()
    wait_until(
        lambda: get_status(healthy, submit_query(faulty, "SELECT 1"))["driver"] == faulty["id"]
    )


def test_slow_writes_of_the_whole_store_withdraw_no_node(binary_directory, store):
    is_slow = threading.Event()

    def create_reply(request, body):
        time.sleep(1.5 * (is_slow.is_set() and request.command == "PUT"))
        return forward_request(store, request, body)

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        pair = [start_proxied_node(nodes, store, create_reply) for _ in range(2)]
        nodes.wait_for_members()
        is_slow.set()
        for number in range(4):
            assert run_query(pair[0], f"SELECT {number}") == [(number,)]
        assert "takes no work" not in (store.root / LOG_NAME).read_text()


def test_node_with_some_slow_writes_does_not_withdraw(start_pair, store):
    is_slow, has_tested_writes, test_indexes = threading.Event(), threading.Event(), {}

    def delay_writes(request):
        if is_slow.is_set() and request.command == "PUT":
            # Of the writes that test the node's access, the first and every third is slow.
            is_test = "/challenges/" in request.path
            if not is_test or test_indexes.setdefault(request.path, len(test_indexes)) % 3 == 0:
                time.sleep(2)
                if is_test:
                    has_tested_writes.set()

    _, faulty = start_pair(delay_writes, arguments=[])
    is_slow.set()

    assert run_query(faulty, "SELECT 1") == [(1,)]
    wait_until(has_tested_writes.is_set)
    assert "much slower than those of its peers" not in (store.root / LOG_NAME).read_text()


@pytest.mark.parametrize("is_withdrawn", [False, True], ids=["idle", "withdrawn"])
def test_refused_node_serves_temporary_tables_uploads_and_long_statements(start_pair, is_withdrawn):
    is_refused = threading.Event()
    _, faulty = start_pair(
        lambda it: (403, {}, b"") if is_refused.is_set() and "/ledger" in it.path else None,
        arguments=["--flight-listen=127.0.0.1:0", "--result-storage-limit=1GiB"],
    )
    is_refused.set()
    if is_withdrawn:
        wait_until(lambda: run_query(faulty, "SELECT 1") and not is_ready(faulty))

    with connect_postgres(faulty) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TEMP TABLE uploaded (n bigint)")
        with cursor.copy("COPY uploaded FROM STDIN") as copy:
            copy.write("1\n" * 50_000)
        cursor.execute("CREATE TEMP TABLE copied AS SELECT md5(n::text) FROM uploaded")
        assert cursor.execute("SELECT count(md5) FROM copied").fetchall() == [(50_000,)]
    with dbapi.connect(f"grpc://{faulty['flight']}", autocommit=True) as it, it.cursor() as cursor:
        cursor.execute("CREATE TEMP TABLE t AS SELECT 7 AS n")
        assert cursor.execute("SELECT n FROM t").fetchall() == [(7,)]
    with trino.dbapi.connect(f"http://{faulty['http']}", user="analyst") as connection:
        assert connection.cursor().execute(f"SELECT 8 /* {'x' * 9000} */").fetchall() == [[8]]


def test_second_store_outage_that_delays_a_release_fails_no_query(start_pair, store):
    has_outage = threading.Event()
    successor, driver = start_pair(lambda _: THROTTLED_REPLY if has_outage.is_set() else None)
    query_id = submit_query(driver, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "30s"})
    deadline = time.monotonic() + 45

    # The successor is the first to reach the store between the two outages.
    has_outage.set()
    wait_until((store.root / f"ledger/progress/{query_id}/1.epoch").exists)
    requests.put(f"{store.endpoint}/_shoal/profile", json={"outage": "unavailable"})
    has_outage.clear()
    time.sleep(7)
    requests.put(f"{store.endpoint}/_shoal/profile", json={"outage": None})

    while time.monotonic() < deadline:
        assert get_status(successor, query_id)["state"] == "running"
        time.sleep(0.5)
    assert get_status(successor, query_id)["state"] == "running"


def test_late_release_of_a_driver_that_was_cut_off_alone_keeps_the_deadline(start_pair, store):
    has_outage = threading.Event()
    successor, driver = start_pair(lambda _: THROTTLED_REPLY if has_outage.is_set() else None)
    query_id = submit_query(driver, ENDLESS_QUERY, settings={"shoal.takeover_timeout": "30s"})
    progress_directory = store.root / f"ledger/progress/{query_id}"

    has_outage.set()
    wait_until((progress_directory / "1.epoch").exists)
    # The successor shares the first 3 s of the outage, and not the 7 s that follow.
    requests.put(f"{store.endpoint}/_shoal/profile", json={"outage": "unavailable"})
    time.sleep(3)
    requests.put(f"{store.endpoint}/_shoal/profile", json={"outage": None})
    wait_until((progress_directory / "outage-1").exists)
    time.sleep(7)
    has_outage.clear()

    assert fetch_result(successor, query_id) == "57P02"


def test_flight_insert_whose_state_is_unconfirmed_has_an_unknown_outcome(binary_directory, store):
    is_armed, is_cut = threading.Event(), threading.Event()

    def create_reply(request, body):
        if is_armed.is_set() and request.command == "PUT" and ".session-" in request.path:
            is_cut.set()
            forward_request(store, request, body)
        return THROTTLED_REPLY if is_cut.is_set() else forward_request(store, request, body)

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, create_reply, "--flight-listen=127.0.0.1:0")
        with (
            dbapi.connect(f"grpc://{node['flight']}", autocommit=True) as it,
            it.cursor() as cursor,
        ):
            cursor.execute("CREATE TEMP TABLE kept (n bigint)")
            is_armed.set()
            with pytest.raises(dbapi.Error, match="40003"):
                cursor.execute("INSERT INTO kept VALUES (1)")
            is_armed.clear()
            is_cut.clear()
            assert cursor.execute("SELECT n FROM kept").fetchall() == [(1,)]


def test_node_that_allows_writes_stores_the_token_key_before_any_backup(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.start_node("--allow-writes")
        assert (tmp_path / "ledger/token-key").exists()
