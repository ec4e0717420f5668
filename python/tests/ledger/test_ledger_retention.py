"""A confirmed result outlasts other nodes' flags and clocks, ledger copies and reused keys."""

import json
import os
import re
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from email.utils import format_datetime, parsedate_to_datetime
from pathlib import Path

import pyarrow.parquet as pq
import pytest
import requests

from support.http_mocks import forward_request, run_http_server
from support.local_nodes import LocalNodes, call_api, is_ready, run_query, submit_query
from support.nodes import LOG_NAME, get_metric, wait_until

HOUR_SECONDS, DAY_SECONDS = 3600, 86400
SHORT_RETENTION = "--result-retention=1m"
SHARED_SIZE_MASK = 0xF << 35
ENDLESS_SQL = "SELECT sum(n) FROM generate_series(1, 1000000000000) t(n)"


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes


@pytest.fixture
def store(start_stand_in):
    with start_stand_in() as store:
        yield store


def fetch_result(node: dict, query_id: str):
    """Return the rows, or the error's code."""
    reply = call_api(node, f"/v1/queries/{query_id}/result").json()
    return reply["rows"] if "rows" in reply else reply["error"]["code"]


def save_result(node: dict, sql: str = "SELECT 1", **fields) -> str:
    query_id = submit_query(node, sql, **fields)
    assert isinstance(fetch_result(node, query_id), list)
    return query_id


def stop_nodes_after_cleanup(nodes: LocalNodes) -> None:
    """An accept record that is neither deleted nor aged makes the next node rerun its query."""
    wait_until(lambda: all("#" in it.name for it in nodes.directory.glob("ledger/active/*")))
    stop_nodes(nodes)


def list_objects(nodes: LocalNodes, query_id: str) -> list[Path]:
    return list(nodes.directory.glob(f"ledger/*/*/{query_id}.*"))


def find_manifest(nodes: LocalNodes, query_id: str) -> Path:
    """On a slow disk, `<key>#<n>` beside it is the temporary file of a hedged write."""
    (manifest,) = (path for path in list_objects(nodes, query_id) if "#" not in path.name)
    return manifest


def age_records(paths, seconds: int) -> None:
    """Move the times in the records, and their modification times, into the past."""

    def subtract(match: re.Match) -> bytes:
        return b"%s%d" % (match[1], int(match[2]) - seconds * 10**6)

    for path in paths:
        modified_at = path.stat().st_mtime - seconds
        header, _, body = path.read_bytes().partition(b"\n")
        header = re.sub(rb'("(?:accepted|bound)_at(?:_micros)?":)(\d+)', subtract, header)
        path.write_bytes(header + b"\n" + body)
        os.utime(path, (modified_at, modified_at))


def age_query(nodes: LocalNodes, query_id: str, seconds: int) -> str:
    """Move a query without files into the past, and return the ID that it then has.

    A shared manifest, which must have no other query, becomes a plain one.
    """
    minutes, manifest = seconds // 60, find_manifest(nodes, query_id)
    record = manifest.read_bytes()
    if int(query_id, 16) & SHARED_SIZE_MASK:
        record = record.partition(b"\n")[2]
    aged_id = f"{(int(query_id, 16) & ~SHARED_SIZE_MASK) - (minutes << 70):032x}"
    expiry, retention = manifest.parent.name.split("-")
    path = manifest.parents[1] / f"{int(expiry) - minutes:09}-{retention}/{aged_id}.manifest"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(record.replace(query_id.encode(), aged_id.encode()))
    manifest.unlink()
    age_records([path], seconds)
    return aged_id


def wait_for_collection(nodes: LocalNodes, *arguments: str, **options) -> dict:
    """Start a node, and wait until some node has collected the results."""
    garbage = nodes.directory / "ledger/challenges/1"
    garbage.parent.mkdir(parents=True, exist_ok=True)
    garbage.touch()
    os.utime(garbage, (0, 0))
    node = nodes.start_node(*arguments, **options)
    wait_until(lambda: not garbage.exists())
    return node


def list_logged_ids(nodes: LocalNodes, retention_days: int) -> set[str]:
    paths = nodes.directory.glob(f"ledger/system/query_log/log_date=*/*-{retention_days}d.parquet")
    return {it for path in paths for it in pq.read_table(path)["query_id"].to_pylist()}


def stop_nodes(nodes: LocalNodes) -> None:
    nodes.close()
    nodes.nodes.clear()


def start_proxied_node(nodes: LocalNodes, store, create_reply, *arguments: str) -> dict:
    url = nodes.enter_context(run_http_server(create_reply))
    environment = store.get_environment() | {"AWS_ENDPOINT_URL": url}
    return nodes.start_node(*arguments, environment=environment)


def test_node_on_a_copy_forms_its_own_cluster(nodes, binary_directory, tmp_path):
    original = nodes.start_node()
    query_id = save_result(original)
    with LocalNodes(binary_directory, tmp_path / "copy") as copies:
        for name in ["members", "results"]:
            shutil.copytree(tmp_path / "ledger" / name, copies.directory / "ledger" / name)
        shutil.copy(tmp_path / "ledger/cluster", copies.directory / "ledger")
        copy = copies.start_node()
        # Each ledger now has the registrations of both nodes.
        for path in copies.directory.glob(f"ledger/members/{copy['id']}*"):
            (tmp_path / "ledger/members" / path.name.split("#")[0]).touch()
        late_node = nodes.start_node()

        def has_decided(node: dict, directory: Path) -> bool:
            log = (directory / LOG_NAME).read_text()
            return "a copy of this ledger" in log or get_metric(node, "shoal_cluster_members") > 2

        wait_until(lambda: has_decided(copy, copies.directory) and has_decided(late_node, tmp_path))
        wait_until(lambda: get_metric(original, "shoal_cluster_members") >= 2)
        assert [get_metric(it, "shoal_cluster_members") for it in (original, copy)] == [2, 1]
        assert fetch_result(copy, query_id) == [[1]]


def test_nodes_join_however_the_ledgers_url_is_spelled(nodes, binary_directory, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path)
    with LocalNodes(binary_directory, tmp_path, f"{tmp_path}/./link") as others:
        pair = [nodes.start_node(), others.start_node()]
        wait_until(lambda: all(get_metric(it, "shoal_cluster_members") == 2 for it in pair))


def test_each_result_is_kept_for_the_retention_of_its_accept(nodes):
    long_id = save_result(nodes.start_node())
    short_id = save_result(nodes.start_node(SHORT_RETENTION))
    stop_nodes_after_cleanup(nodes)
    long_id, short_id = (age_query(nodes, it, HOUR_SECONDS) for it in (long_id, short_id))

    node = wait_for_collection(nodes, SHORT_RETENTION)
    assert fetch_result(node, long_id) == [[1]]
    assert fetch_result(node, short_id) == "42704"
    wait_until(lambda: not list_objects(nodes, short_id))


@pytest.mark.parametrize("upgrade_age_seconds", [None, 2 * DAY_SECONDS])
def test_result_of_format_1_is_kept_after_a_raise_of_the_retention(nodes, upgrade_age_seconds):
    new_id, query_id = save_result(nodes.start_node("--result-retention=30d")), "1" * 32
    stop_nodes(nodes)
    record = find_manifest(nodes, new_id).read_bytes().replace(new_id.encode(), query_id.encode())
    manifest = nodes.directory / f"ledger/results/1/{query_id}.manifest"
    manifest.parent.mkdir(exist_ok=True)
    manifest.write_bytes(re.sub(rb'"retention":\{.*?\},', b"", record, count=1))
    age_records([manifest], 3 * DAY_SECONDS)
    # The last collection of format 1 had a retention of one minute.
    collected_at = int(time.time()) - 4 * DAY_SECONDS
    watermark = nodes.directory / f"ledger/watermarks/{(collected_at - 60) * 10**6}"
    watermark.parent.mkdir()
    watermark.touch()
    os.utime(watermark, (collected_at, collected_at))
    if upgrade_age_seconds is not None:
        path = nodes.directory / f"ledger/retentions/{30 * DAY_SECONDS}"
        path.parent.mkdir()
        path.touch()
        os.utime(path, (time.time() - upgrade_age_seconds,) * 2)

    assert fetch_result(wait_for_collection(nodes, SHORT_RETENTION), query_id) == [[1]]


def test_restore_with_old_modification_times_loses_no_result(nodes):
    sql = "SELECT n::text || md5(n::text) FROM generate_series(1, 60000) t(n)"
    query_id = save_result(nodes.start_node(), sql)
    stop_nodes(nodes)
    assert len(list_objects(nodes, query_id)) > 1
    for path in nodes.directory.glob("ledger/**/*"):
        os.utime(path, (0, 0))

    assert len(fetch_result(wait_for_collection(nodes, SHORT_RETENTION), query_id)) == 60000


def test_new_node_deletes_expired_results_and_interrupted_writes(nodes):
    query_id = save_result(nodes.start_node())
    stop_nodes_after_cleanup(nodes)
    query_id = age_query(nodes, query_id, 2 * DAY_SECONDS)
    manifest = find_manifest(nodes, query_id)
    shutil.copy2(manifest, f"{manifest}#1")

    nodes.start_node()
    wait_until(lambda: not list_objects(nodes, query_id))


def test_late_manifest_gives_no_second_outcome_at_a_node_with_a_slow_clock(nodes):
    node = nodes.start_node(SHORT_RETENTION)
    query_id = save_result(node)
    wait_until(lambda: not any(nodes.directory.glob(f"ledger/active/{query_id}")))
    stop_nodes(nodes)
    query_id = age_query(nodes, query_id, 180)
    manifest = find_manifest(nodes, query_id)
    record = manifest.read_bytes()
    node = nodes.start_node(SHORT_RETENTION)
    wait_until(lambda: not manifest.parent.exists())

    # A paused driver commits. By the reader's wall clock, the accept is still in the future.
    manifest.parent.mkdir(exist_ok=True)
    wall_micros = b"%d" % ((time.time() + 480) * 10**6)
    manifest.write_bytes(re.sub(rb'(?<="accepted_at_micros":)\d+', wall_micros, record, count=1))

    assert fetch_result(node, query_id) == "42704"


def test_reused_key_starts_a_query_with_a_new_id_and_new_rows(nodes):
    node, sql = nodes.start_node(SHORT_RETENTION), "SELECT now()::text"
    old_id = save_result(node, sql, idempotency_key="key")
    old_rows = fetch_result(node, old_id)
    age_records(nodes.directory.glob("ledger/bindings/*/*"), HOUR_SECONDS)
    age_records(list_objects(nodes, old_id), HOUR_SECONDS)
    wait_until(lambda: not call_api(node, f"/v1/queries/{old_id}").ok)

    new_id = save_result(node, sql, idempotency_key="key")
    assert new_id != old_id and fetch_result(node, new_id) != old_rows
    assert submit_query(nodes.start_node(), sql, idempotency_key="key") == new_id


def test_restored_binding_of_an_expired_query_does_not_free_a_key(nodes):
    node = nodes.start_node()
    query_id = save_result(node, idempotency_key="key")
    (binding,) = nodes.directory.glob("ledger/bindings/*/0")
    restored = binding.with_name("1")
    restored.write_text(binding.read_text().replace(query_id, "0" * 32))
    age_records([restored], 3 * DAY_SECONDS)
    restored.touch()

    assert submit_query(node, "SELECT 1", idempotency_key="key") == query_id


def test_query_may_not_run_for_longer_than_its_retention(nodes):
    query_id = save_result(nodes.start_node("--result-retention=0"))
    manifest = find_manifest(nodes, query_id)
    header = json.loads(manifest.read_bytes().split(b"\n")[0])["record"]["header"]
    assert header["statement_timeout"] == header["retention"] == {"secs": 60, "nanos": 0}


def start_suspended_node(nodes: LocalNodes, store, *arguments: str) -> dict:
    """To a node, a suspend looks like a forward step of the store's clock."""
    offsets = [timedelta(days=-2)]

    def shift_date(match: re.Match) -> str:
        return str((datetime.fromisoformat(match[0]) + offsets[0]).date())

    def shift_times(request, body):
        status, headers, body = forward_request(store, request, body)
        if "Last-Modified" in headers:
            modified_at = parsedate_to_datetime(headers["Last-Modified"]) + offsets[0]
            headers["Last-Modified"] = format_datetime(modified_at, usegmt=True)
        if "list-type" in request.path:
            # Only the first registration sets the clock.
            if "members" in request.path and not offsets[0]:
                body = re.sub(rb"<Contents>.*</Contents>", b"", body, flags=re.DOTALL)
            body = re.sub(r"\d{4}-\d\d-\d\d(?=T)", shift_date, body.decode()).encode()
            headers["Content-Length"] = str(len(body))
        return status, headers, body

    node = start_proxied_node(nodes, store, shift_times, *arguments)
    offsets[0] = timedelta()
    return node


def test_write_is_not_repeated_after_a_suspend(binary_directory, store):
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        nodes.write_table("db.other", {"id": [1]})
        node = start_suspended_node(nodes, store, "--allow-writes")
        query_id = submit_query(node, "CREATE TABLE db.t AS SELECT 7 AS id")
        assert fetch_result(node, query_id) == [[1]]
        assert [it.stem for it in nodes.directory.glob("ledger/*/*/*.manifest")] == [query_id]
        assert run_query(node, "SELECT id FROM db.t") == [(7,)]


@pytest.mark.parametrize("fields", [{}, {"idempotency_key": "key"}], ids=["plain", "keyed"])
def test_query_is_dated_by_the_store_after_a_suspend(binary_directory, store, fields):
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_suspended_node(nodes, store)
        query_id = save_result(node, **fields)
        record = find_manifest(nodes, query_id).read_bytes()
        (accepted_at,) = re.findall(rb'"accepted_at":(\d+)', record)
        assert int(accepted_at) / 10**6 == pytest.approx(time.time(), abs=HOUR_SECONDS)
        if fields:
            assert submit_query(node, "SELECT 1", **fields) == query_id


@pytest.mark.parametrize("log_days", [0, 7])
def test_node_that_starts_on_a_full_store_frees_it(binary_directory, store, log_days):
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = nodes.start_node(f"--query-log-days={log_days}", environment=store.get_environment())
        query_id = save_result(node)
        stop_nodes_after_cleanup(nodes)
        # The log has no row with the new ID.
        query_id = age_query(nodes, query_id, 2 * DAY_SECONDS)
        reserved_space = store.root / "ledger/shoal-reserved-space"
        assert reserved_space.exists()

        def refuse_writes(request, body):
            is_full = request.command == "PUT" and list_objects(nodes, query_id)
            has_room = log_days and "log_date" in request.path and not reserved_space.exists()
            if is_full and not has_room and not request.path.endswith("/cluster"):
                return 507, {}, b"<Error><Code>XMinioStorageFull</Code></Error>"
            return forward_request(store, request, body)

        assert run_query(start_proxied_node(nodes, store, refuse_writes), "SELECT 1") == [(1,)]
        assert (query_id in list_logged_ids(nodes, log_days)) == (log_days > 0)


def drain_node(node: dict) -> None:
    os.kill(node["pid"], signal.SIGTERM)
    os.waitid(os.P_PID, node["pid"], os.WEXITED | os.WNOWAIT)


def test_drain_repeats_a_failed_write_of_the_query_log(binary_directory, store):
    failed_paths = []

    def fail_first_log_write(request, body):
        if request.command == "PUT" and "log_date" in request.path and not failed_paths:
            failed_paths.append(request.path)
            return 503, {}, b"<Error><Code>SlowDown</Code></Error>"
        return forward_request(store, request, body)

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, fail_first_log_write, "--query-log-days=90")
        query_id = save_result(node)
        drain_node(node)
        (path,) = store.root.glob("ledger/system/query_log/log_date=*/*")
        assert failed_paths and path.name.endswith("-90d.parquet")
        node = nodes.start_node(environment=store.get_environment())
        assert run_query(node, "SELECT query_id FROM system.query_log") == [(query_id,)]


def test_node_that_loses_the_mount_of_its_ledger_confirms_nothing(nodes, tmp_path):
    node = nodes.start_node()
    (tmp_path / "ledger").rename(tmp_path / "unmounted")

    assert call_api(node, "/v1/queries", sql="SELECT 1").json()["error"]["code"] == "58030"
    assert not list(tmp_path.glob("ledger/results/*/*"))


def test_forwarded_query_keeps_the_retention_of_the_clients_node(nodes):
    nodes.write_table("sales.orders", {"id": [1]})
    draining = nodes.start_node("--disable=avoidance", "--query-log-days=90")
    peer = nodes.start_node("--disable=avoidance", SHORT_RETENTION, "--query-log-days=0")
    nodes.wait_for_members()
    # The node does not exit while a client waits for this query.
    endless_id = submit_query(draining, ENDLESS_SQL)
    with socket.create_connection(draining["http"].split(":")) as client:
        request = f"GET /v1/queries/{endless_id}/result HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
        client.sendall(request.encode())
        os.kill(draining["pid"], signal.SIGTERM)
        wait_until(lambda: not is_ready(draining))
        query_id = submit_query(draining, "SELECT id FROM sales.orders")

    assert fetch_result(peer, query_id) == [[1]]
    manifest = find_manifest(nodes, query_id)
    header = json.loads(manifest.read_bytes().split(b"\n")[0])["record"]["header"]
    assert header["retention"]["secs"] == DAY_SECONDS
    assert requests.delete(f"http://{peer['http']}/v1/queries/{endless_id}").ok
    drain_node(peer)
    wait_until(lambda: query_id in list_logged_ids(nodes, retention_days=90))


def test_query_keeps_its_log_retention_through_a_takeover(nodes):
    first = nodes.start_node("--disable=avoidance", "--query-log-days=90")
    successor = nodes.start_node("--disable=avoidance", "--query-log-days=0")
    nodes.wait_for_members()
    query_id = submit_query(first, ENDLESS_SQL)
    os.kill(first["pid"], signal.SIGTERM)
    path = f"/v1/queries/{query_id}"
    wait_until(lambda: call_api(successor, path).json()["driver"] == successor["id"])
    assert requests.delete(f"http://{successor['http']}{path}").ok
    wait_until(lambda: get_metric(successor, r"shoal_queries_finished_total\S*") >= 1)
    drain_node(successor)

    assert list_logged_ids(nodes, retention_days=90) == {query_id}


def test_unreadable_manifest_does_not_stop_a_collection(binary_directory, store):
    """The query log has no row of either query, so it reads their manifests."""
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = nodes.start_node(environment=store.get_environment())
        query_ids = [save_result(node, f"SELECT {n}") for n in (1, 2)]
        stop_nodes_after_cleanup(nodes)
        unreadable_id, other_id = sorted(age_query(nodes, it, 2 * DAY_SECONDS) for it in query_ids)

        def refuse_read(request, body):
            if request.command == "GET" and f"/{unreadable_id}.manifest" in request.path:
                return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
            return forward_request(store, request, body)

        start_proxied_node(nodes, store, refuse_read)
        wait_until(lambda: not list_objects(nodes, other_id))
        assert list_objects(nodes, unreadable_id)


def test_collection_reads_no_manifest_and_repeats_only_a_failed_page(binary_directory, store):
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = nodes.start_node("--query-log-days=0", environment=store.get_environment())
        query_id = save_result(node)
        stop_nodes_after_cleanup(nodes)
        manifest = find_manifest(nodes, age_query(nodes, query_id, 2 * DAY_SECONDS))
        for index in range(2500):
            shutil.copy2(manifest, manifest.with_name(f"{index:08x}{manifest.name[8:]}"))
        paths = []

        def fail_second_page(request, body):
            if request.command == "GET" and manifest.parent.name in request.path:
                paths.append(request.path)
                if len(paths) == 2:
                    return 503, {}, b"<Error><Code>SlowDown</Code></Error>"
            if "_cursor" in request.path:
                # This keeps the query log from listing the period too.
                return 403, {}, b""
            return forward_request(store, request, body)

        start_proxied_node(nodes, store, fail_second_page)
        wait_until(lambda: not any(manifest.parent.glob("*")))
        assert ["list-type" in path for path in paths] == [True] * 4


@pytest.mark.parametrize("step", [timedelta(seconds=30), timedelta(hours=13), timedelta(days=3)])
def test_key_keeps_its_first_id_after_a_step_of_the_stores_clock(binary_directory, store, step):
    def shift_accept_time(request, body):
        status, headers, body = forward_request(store, request, body)
        if "Last-Modified" in headers and re.search("/(active|results)/", request.path):
            modified_at = parsedate_to_datetime(headers["Last-Modified"]) + step
            headers["Last-Modified"] = format_datetime(modified_at, usegmt=True)
        return status, headers, body

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, shift_accept_time)
        query_id = save_result(node, idempotency_key="key")
        # A concurrent submission of the key confirms the ID in its first binding.
        (binding,) = store.root.glob("ledger/bindings/*/0")
        assert query_id in binding.read_text()
        assert submit_query(node, "SELECT 1", idempotency_key="key") == query_id
        assert len(list(store.root.glob("ledger/results/*/*.manifest"))) == 1


def test_stalled_submission_yields_to_the_keys_later_query(binary_directory, store):
    is_stalled, may_accept = threading.Event(), threading.Event()

    def stall_accept(request, body):
        if request.command == "PUT" and "/active/" in request.path:
            is_stalled.set()
            may_accept.wait()
        return forward_request(store, request, body)

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes, ThreadPoolExecutor() as pool:
        other = nodes.start_node(environment=store.get_environment())
        stalled = start_proxied_node(nodes, store, stall_accept)
        first_id = pool.submit(submit_query, stalled, "SELECT 1", idempotency_key="key")
        try:
            wait_until(is_stalled.is_set)
            age_records(store.root.glob("ledger/bindings/*/0"), 13 * HOUR_SECONDS)
            second_id = submit_query(other, "SELECT 1", idempotency_key="key")
        finally:
            may_accept.set()
        assert first_id.result() == second_id


def list_result_files(store) -> list[Path]:
    return list(store.root.glob("ledger/files/*/*.arrows.zst"))


@pytest.mark.parametrize(
    ("node_count", "status", "code"),
    [(1, 507, "XMinioStorageFull"), (3, 400, "XMinioAdminBucketQuotaExceeded")],
)
def test_query_that_fills_the_store_fails_and_frees_it(
    binary_directory, store, node_count, status, code
):
    def refuse_writes(request, body):
        if request.command == "PUT" and len(list_result_files(store)) >= 8:
            return status, {}, f"<Error><Code>{code}</Code></Error>".encode()
        return forward_request(store, request, body)

    sql = "SELECT rpad(n::text, 1000) FROM generate_series(1, {}) t(n)"
    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node, *_ = [start_proxied_node(nodes, store, refuse_writes) for _ in range(node_count)]
        nodes.wait_for_members()
        saved_id = save_result(node, sql.format(3000))
        query_id = submit_query(node, sql.format(500_000))

        wait_until(lambda: call_api(node, f"/v1/queries/{query_id}").json()["state"] != "running")

        error = call_api(node, f"/v1/queries/{query_id}").json()["error"]
        assert error["code"] == "58030"
        assert "no space left" in error["message"]
        wait_until(lambda: len(list_objects(nodes, query_id)) == 1)
        assert len(fetch_result(node, saved_id)) == 3000
        assert len(run_query(node, sql.format(3000))) == 3000


@pytest.mark.parametrize("row_count", [10_000_000, 60_000])
def test_query_that_fills_the_store_can_be_cancelled(binary_directory, store, row_count):
    has_refused = threading.Event()

    def refuse_writes(request, body):
        """The smaller result fits, but its manifest does not."""
        max_file_count = 4 if request.path.endswith(".arrows.zst") else 1
        if request.command == "PUT" and len(list_result_files(store)) >= max_file_count:
            if re.search("/(files|results)/", request.path):
                has_refused.set()
            return 507, {}, b"<Error><Code>XMinioStorageFull</Code></Error>"
        return forward_request(store, request, body)

    with LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        node = start_proxied_node(nodes, store, refuse_writes)
        sql = f"SELECT md5(n::text) FROM generate_series(1, {row_count}) t(n)"
        query_id = submit_query(node, sql)
        wait_until(has_refused.is_set)
        assert requests.delete(f"http://{node['http']}/v1/queries/{query_id}").ok
