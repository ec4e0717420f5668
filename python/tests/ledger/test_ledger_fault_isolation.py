"""Ledger requests that fail or hang do not exhaust the resources of other requests."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from ledger.test_ledger_retention import fetch_result, save_result, start_proxied_node, stop_nodes
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, call_api, make_distinct
from support.nodes import wait_until

# Blocks the call that completes a conditional write while the file TRIGGER_PATH exists.
BLOCKING_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
int linkat(int old_directory, const char *old, int new_directory, const char *new, int flags) {
    while (access(TRIGGER_PATH, F_OK) == 0) sleep(1);
    return syscall(SYS_linkat, old_directory, old, new_directory, new, flags);
}
"""


@pytest.mark.parametrize(
    ("fault", "key_count"),
    [
        ("throttle", 1),
        ("throttle", 200),
        ("stall", 1),
        ("stall", 200),
    ],
)
def test_unreadable_manifests_delay_no_other_result(
    binary_directory, start_stand_in, fault, key_count
):
    id_prefix = "ab" * 10
    has_recovered, faulty_paths = threading.Event(), []

    def inject_fault(request, body):
        if id_prefix not in request.path or ".manifest" not in request.path:
            return forward_request(store, request, body)
        faulty_paths.append(request.path)
        if has_recovered.wait(60 if fault == "stall" else 0):
            return 404, {}, b""
        return 503, {}, b"<Error><Code>SlowDown</Code></Error>"

    with start_stand_in() as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        query_id = save_result(nodes.start_node(environment=store.get_environment()))
        stop_nodes(nodes)
        node = start_proxied_node(nodes, store, inject_fault)
        pool = nodes.enter_context(ThreadPoolExecutor(200))
        nodes.callback(has_recovered.set)
        for index in range(200):
            pool.submit(call_api, node, f"/v1/queries/{id_prefix}{index % key_count:012x}")
        wait_until(lambda: len(faulty_paths) >= 200)

        start_time = time.monotonic()
        assert fetch_result(node, query_id) == [[1]]
        assert time.monotonic() - start_time < 4


@pytest.mark.parametrize("create_sql", [make_distinct, str], ids=["distinct", "identical"])
def test_hung_local_writes_block_a_bounded_number_of_threads(
    binary_directory, tmp_path, create_sql
):
    library, trigger = tmp_path / "blocking.so", tmp_path / "trigger"
    command = ["cc", "-shared", "-fPIC", f'-DTRIGGER_PATH="{trigger}"', "-o", library, "-xc", "-"]
    subprocess.run(command, input=BLOCKING_LIBRARY_SOURCE, text=True, check=True)
    with LocalNodes(binary_directory, tmp_path) as nodes, ThreadPoolExecutor(100) as pool:
        node = nodes.start_node(environment={"LD_PRELOAD": str(library)})
        trigger.touch()
        nodes.callback(trigger.unlink)

        queries = map(create_sql, ["SELECT 1"] * 100)
        replies = pool.map(lambda sql: call_api(node, "/v1/queries", sql=sql), queries)

        assert {reply.json()["error"]["code"] for reply in replies} == {"58030"}
        assert len(list(Path(f"/proc/{node['pid']}/task").iterdir())) < 350
