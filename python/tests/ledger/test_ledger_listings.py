"""What finished queries leave in the ledger's store must not slow its listings into an outage."""

import os
import signal
import time

import requests

from shoal_check.cluster import is_healthy
from support.nodes import get_metric, run_node, wait_until

ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t(n)"
#: A listing of `active/` then takes 120 s.
DELETE_MARKER_COUNTS = {"active/": 3_000_000, "progress/": 300_000}
#: Exceeds the ledger's timeout of 8 s for an ordinary listing.
READINESS_SECONDS = 10


def create_command(binary_directory, directory, ledger_url: str) -> list:
    command = [binary_directory / "shoal", "node", f"--catalog={directory.as_uri()}", "--threads=1"]
    return [
        *command,
        f"--ledger={ledger_url}",
        "--pg-listen=127.0.0.1:0",
        "--http-listen=127.0.0.1:0",
    ]


def submit_endless_query(node: dict) -> str:
    body = {"sql": ENDLESS_QUERY}
    return requests.post(f"http://{node['http']}/v1/queries", json=body).json()["query_id"]


def test_delete_markers_delay_neither_readiness_nor_a_takeover(
    binary_directory, start_stand_in, tmp_path
):
    with start_stand_in() as store:
        store.create_bucket("ledger")
        command = create_command(binary_directory, tmp_path, "s3://ledger")
        with run_node(command, tmp_path, store.get_environment()) as node:
            assert get_metric(node, "shoal_ledger_slow_listings") == 0
        for prefix, count in DELETE_MARKER_COUNTS.items():
            markers = {"bucket": "ledger", "prefix": prefix, "count": count}
            requests.put(f"{store.endpoint}/_shoal/delete-markers", json=markers).raise_for_status()
        # Without a standby or a client, only a sweep finds the query.
        with run_node(command, tmp_path, store.get_environment()) as driver:
            query_id = submit_endless_query(driver)
            os.kill(driver["pid"], signal.SIGKILL)
        with run_node(command, tmp_path, store.get_environment()) as node:
            end_time, ledger = time.monotonic() + READINESS_SECONDS, store.root / "ledger"

            def check_readiness() -> bool:
                assert is_healthy(f"http://{node['http']}/health/ready")
                return True

            wait_until(
                lambda: check_readiness() and (ledger / "progress" / query_id / "1.epoch").exists()
            )
            requests.delete(f"http://{node['http']}/v1/queries/{query_id}").raise_for_status()
            wait_until(lambda: check_readiness() and time.monotonic() > end_time)
            assert get_metric(node, "shoal_ledger_slow_listings") == 1


def test_finished_query_leaves_no_directory_in_a_local_ledger(binary_directory, tmp_path):
    ledger = tmp_path / "ledger"
    ledger.mkdir()
    with run_node(create_command(binary_directory, tmp_path, ledger.as_uri()), tmp_path) as node:
        query_id = submit_endless_query(node)
        wait_until((ledger / "progress" / query_id / "0.checkpoint").exists)
        requests.delete(f"http://{node['http']}/v1/queries/{query_id}").raise_for_status()
        wait_until(lambda: not any((ledger / "progress").iterdir()))
