"""A confirmed write is in its table exactly once, and a failed one not at all."""

import json
import os
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psycopg
import pytest
import requests

from support.catalog_servers import run_hadoop
from support.http_mocks import forward_request, run_http_server
from support.local_nodes import call_api, run_query, submit_query
from support.nodes import wait_until
from support.writable_clusters import WritableCluster

SERVER_ERROR = 500, {}, b"<Error><Code>InternalError</Code></Error>"


@contextmanager
def run_proxied_cluster(binary_directory, stand_in, directory, node_count):
    """`cluster.send_commit` gets a function that forwards each commit, and returns the reply."""

    def create_reply(request, body):
        def forward():
            return forward_request(stand_in, request, body)

        forward.body = body
        is_commit = request.command == "PUT" and request.path.endswith(".metadata.json")
        return cluster.send_commit(forward) if is_commit else forward()

    with (
        run_hadoop(stand_in, directory) as server,
        run_http_server(create_reply) as url,
        WritableCluster(binary_directory, directory, server) as cluster,
    ):
        cluster.send_commit = lambda forward: forward()
        server.environment["AWS_ENDPOINT_URL"] = url
        for _ in range(node_count):
            cluster.start_node()
        cluster.wait_for_members()
        run_query_without_rows(cluster.nodes[0], "CREATE TABLE db.t (id int)")
        yield cluster


def run_query_without_rows(node, sql):
    with psycopg.connect(f"postgresql://analyst@{node['pg']}/shoal", autocommit=True) as connection:
        connection.execute(sql)


@pytest.fixture
def cluster(binary_directory, stand_in, tmp_path):
    with run_proxied_cluster(binary_directory, stand_in, tmp_path, 2) as cluster:
        yield cluster


def list_ids(cluster):
    return sorted(cluster.load_table("db.t").scan().to_arrow()["id"].to_pylist())


def hold_first_commit(cluster, holds_repetitions=False):
    """Return the events that the commit has arrived, may continue, and has been forwarded."""
    has_arrived, may_continue, is_forwarded = (threading.Event() for _ in range(3))

    snapshot_ids = []

    def send_commit(forward):
        snapshot_ids.append(json.loads(forward.body)["current-snapshot-id"])
        if has_arrived.is_set() and not (holds_repetitions and snapshot_ids[-1] == snapshot_ids[0]):
            return forward()
        has_arrived.set()
        may_continue.wait(60)
        reply = forward()
        is_forwarded.set()
        return reply

    cluster.send_commit = send_commit
    return has_arrived, may_continue, is_forwarded


@pytest.mark.parametrize("is_applied", [True, False])
def test_commit_whose_reply_is_an_error_applies_once(cluster, is_applied):
    replies = [SERVER_ERROR]

    def send_commit(forward):
        reply = forward() if is_applied or not replies else None
        return replies.pop() if replies else reply

    cluster.send_commit = send_commit
    run_query_without_rows(cluster.nodes[0], "INSERT INTO db.t VALUES (1)")
    assert (replies, list_ids(cluster)) == ([], [1])


def test_refused_commit_fails_and_leaves_no_file(cluster):
    cluster.send_commit = lambda _: (403, {}, b"<Error><Code>AccessDenied</Code></Error>")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run_query_without_rows(cluster.nodes[0], "INSERT INTO db.t VALUES (1)")
    assert cluster.list_parquet_files(cluster.load_table("db.t")) == set()


def test_cancel_during_the_commit_reports_the_success(cluster):
    has_arrived, may_continue, is_forwarded = hold_first_commit(cluster)
    query_id = submit_query(cluster.nodes[0], "INSERT INTO db.t VALUES (1)")
    assert has_arrived.wait(30)

    status = requests.delete(f"http://{cluster.nodes[1]['http']}/v1/queries/{query_id}").json()

    assert (status["state"], list_ids(cluster)) == ("succeeded", [1])
    may_continue.set()
    assert is_forwarded.wait(30)
    assert run_query(cluster.nodes[1], f"SELECT * FROM query_result('{query_id}')") == [(1,)]
    assert list_ids(cluster) == [1]


def test_cancel_before_the_commit_writes_nothing(cluster):
    sql = "INSERT INTO db.t SELECT max(n % 7) FROM generate_series(1, 100000000000) t(n)"
    query_id = submit_query(cluster.nodes[0], sql)
    status = requests.delete(f"http://{cluster.nodes[1]['http']}/v1/queries/{query_id}").json()
    assert (status["state"], list_ids(cluster)) == ("cancelled", [])


def test_late_commit_of_a_dead_node_repeats_no_row(cluster):
    has_arrived, may_continue, is_forwarded = hold_first_commit(cluster)
    query_id = submit_query(cluster.nodes[0], "INSERT INTO db.t VALUES (1)")
    assert has_arrived.wait(30)
    for node in cluster.nodes:
        os.kill(node["pid"], signal.SIGKILL)
    node = cluster.start_node()

    assert run_query(node, f"SELECT * FROM query_result('{query_id}')") == [(1,)]
    run_query_without_rows(node, "INSERT INTO db.t VALUES (2)")
    may_continue.set()

    assert is_forwarded.wait(30)
    table = cluster.load_table("db.t")
    assert list_ids(cluster) == [1, 2]
    wait_until(lambda: len(cluster.list_parquet_files(table)) == 2)


def test_history_of_writers_under_kills_pauses_and_lost_replies(
    binary_directory, stand_in, tmp_path
):
    rng, is_over, query_ids = random.Random(1), threading.Event(), {}

    def send_commit(forward):
        fate = rng.choice(["delivered", "delivered", "delivered", "lost", "unanswered"])
        reply = SERVER_ERROR if fate == "lost" else forward()
        return reply if fate == "delivered" else SERVER_ERROR

    def submit_write(value):
        body = {"sql": f"INSERT INTO db.t VALUES ({value})", "idempotency_key": str(value)}
        with suppress(requests.RequestException):
            url = f"http://{rng.choice(cluster.nodes)['http']}/v1/queries"
            if (response := requests.post(url, json=body, timeout=2)).status_code == 202:
                assert (
                    query_ids.setdefault(value, response.json()["query_id"])
                    == response.json()["query_id"]
                )
        return value in query_ids

    def run_client(first_value):
        for value in range(first_value, 1000, 3):
            wait_until(lambda value=value: submit_write(value))
            submit_write(value)
            with suppress(requests.RequestException):
                url = f"http://{rng.choice(cluster.nodes)['http']}/v1/queries/{query_ids[value]}"
                requests.delete(url, timeout=2) if value % 4 == 0 else requests.get(
                    f"{url}/result", timeout=2
                )
            if is_over.is_set():
                return

    with (
        run_proxied_cluster(binary_directory, stand_in, tmp_path, 3) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        cluster.send_commit = send_commit
        clients = [executor.submit(run_client, it) for it in range(3)]
        for index in range(6):
            time.sleep(1)
            node = rng.choice(cluster.nodes)
            os.kill(node["pid"], signal.SIGSTOP if index % 2 else signal.SIGKILL)
            if index % 2:
                time.sleep(2)
                os.kill(node["pid"], signal.SIGCONT)
            else:
                cluster.nodes.remove(node)
                cluster.start_node()
        is_over.set()
        for client in clients:
            client.result()

        node, outcomes = cluster.nodes[0], {}
        for value, query_id in query_ids.items():
            call_api(node, f"/v1/queries/{query_id}/result")
            outcomes[value] = call_api(node, f"/v1/queries/{query_id}").json()
        counts = Counter(list_ids(cluster))
        assert {value: counts[value] for value in outcomes} == {
            value: int(status["state"] == "succeeded") for value, status in outcomes.items()
        }, outcomes
        assert counts.keys() <= outcomes.keys() and len(counts) >= 3
