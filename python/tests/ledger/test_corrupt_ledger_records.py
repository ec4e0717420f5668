"""A corrupt record that decides nothing fails no query."""

import os
import signal

import pytest

from ledger.test_ledger_retention import (
    ENDLESS_SQL,
    SHORT_RETENTION,
    age_records,
    list_objects,
    save_result,
    stop_nodes,
)
from support.local_nodes import LocalNodes, submit_query
from support.nodes import get_metric, wait_until


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes


def test_corrupt_earlier_binding_does_not_fail_its_key(nodes):
    expired_id = save_result(nodes.start_node(SHORT_RETENTION), idempotency_key="key")
    stop_nodes(nodes)
    (binding,) = nodes.directory.glob("ledger/bindings/*/0")
    accept_records = nodes.directory.glob("ledger/active/*")
    age_records([*list_objects(nodes, expired_id), *accept_records, binding], 200)
    node = nodes.start_node()
    query_id = save_result(node, idempotency_key="key")

    binding.write_bytes(b"")

    assert submit_query(node, "SELECT 1", idempotency_key="key") == query_id != expired_id


def test_query_with_a_corrupt_checkpoint_is_taken_over(nodes):
    node = nodes.start_node()
    query_id = submit_query(node, ENDLESS_SQL)
    checkpoint = nodes.directory / f"ledger/progress/{query_id}/0.checkpoint"
    wait_until(checkpoint.exists)
    os.kill(node["pid"], signal.SIGKILL)
    stop_nodes(nodes)

    checkpoint.write_bytes(b"")

    node = nodes.start_node()
    wait_until(lambda: get_metric(node, "shoal_takeovers_total") > 0)
