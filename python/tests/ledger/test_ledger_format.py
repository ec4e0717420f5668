"""A ledger that an earlier build wrote opens, whole, in this one.

In `tests/`, `python -m ledger.test_ledger_format fixtures/ledger-N.tar.xz` writes the fixture of a
new format version. The fixture of a released version is never written again.
"""

import os
import signal
import sys
import tarfile
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg
import pytest
import requests

from shoal_check.cluster import Cluster, run_cluster
from shoal_faults.tasks import wait_until

TIMEOUT_SECONDS = 120
LARGE_ROW_COUNT = 300_000
RETENTION_ARGUMENTS = ["--result-retention=18000d", "--query-log-days=18000"]
#: The SQL of each idempotency key.
QUERIES = {
    "inline": """SELECT 1, 2.50, 'größe', DATE '2024-02-29', TIMESTAMPTZ '2024-02-29 12:00+00',
        ARRAY[1, NULL], NULL::boolean""",
    "empty": "SELECT 1 WHERE false",
    "files": f"SELECT n % 1009 FROM generate_series(1::bigint, {LARGE_ROW_COUNT}) t(n) ORDER BY n",
    "failed": "SELECT 1 / n FROM generate_series(0, 9) t(n)",
    "cancelled": "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) t(n)",
    "running": "SELECT sum(n % 9) FROM generate_series(1, 1000000000000) t(n)",
}


def submit_query(cluster: Cluster, key: str) -> dict:
    settings = {"shoal.takeover_timeout": "1s"}
    body = {"sql": QUERIES[key], "idempotency_key": key, "settings": settings}
    return requests.post(f"{cluster.get_http_url()}/v1/queries", json=body).json()


def write_fixture(path: Path) -> None:
    with TemporaryDirectory() as catalog, TemporaryDirectory() as ledger:
        options = {"node_count": 1, "ledger_url": Path(ledger).as_uri()}
        options["node_arguments"] = RETENTION_ARGUMENTS
        with run_cluster(Path(catalog).as_uri(), **options) as cluster:
            query_id = submit_query(cluster, "cancelled")["query_id"]
            requests.delete(f"{cluster.get_http_url()}/v1/queries/{query_id}")
            keys = QUERIES.keys() - {"running"}
            assert wait_until(
                lambda: all(submit_query(cluster, key)["state"] != "running" for key in keys),
                TIMEOUT_SECONDS,
            )
        with run_cluster(Path(catalog).as_uri(), **options) as cluster:
            submit_query(cluster, "running")
            assert wait_until(lambda: any(Path(ledger).rglob("*.checkpoint")), TIMEOUT_SECONDS)
            os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        assert any(Path(ledger).rglob("*.arrows.zst"))
        with tarfile.open(path, "w:xz") as archive:
            archive.add(ledger, ".")


@pytest.fixture(scope="module", params=["ledger-1.tar.xz", "ledger-2.tar.xz", "ledger-3.tar.xz"])
def cluster(request, tmp_path_factory):
    catalog, ledger = tmp_path_factory.mktemp("catalog"), tmp_path_factory.mktemp("ledger")
    with tarfile.open(Path(__file__).parent / "fixtures" / request.param) as archive:
        archive.extractall(ledger, filter="data")
    with run_cluster(
        catalog.as_uri(),
        node_count=1,
        ledger_url=ledger.as_uri(),
        node_arguments=RETENTION_ARGUMENTS,
    ) as cluster:
        yield cluster


def read_saved_rows(cluster: Cluster, key: str) -> list:
    status = submit_query(cluster, key)
    assert key == "running" or status["driver"] != cluster.nodes[0]["id"], "the query ran again"
    with psycopg.connect(cluster.get_dsn()) as connection:
        return connection.execute(f"SELECT * FROM query_result('{status['query_id']}')").fetchall()


def test_saved_results_are_served(cluster):
    noon = datetime(2024, 2, 29, 12, tzinfo=UTC)
    assert read_saved_rows(cluster, "inline") == [
        (1, Decimal("2.50"), "größe", date(2024, 2, 29), noon, [1, None], None)
    ]
    assert read_saved_rows(cluster, "empty") == []
    assert read_saved_rows(cluster, "files") == [(n % 1009,) for n in range(1, LARGE_ROW_COUNT + 1)]


@pytest.mark.parametrize(
    ("key", "expected_code"), [("failed", "22012"), ("cancelled", "57014"), ("running", "57P02")]
)
def test_unsuccessful_query_gives_its_error(cluster, key, expected_code):
    with pytest.raises(psycopg.Error) as error:
        read_saved_rows(cluster, key)
    assert error.value.sqlstate == expected_code


def test_query_log_is_read(cluster):
    with psycopg.connect(cluster.get_dsn()) as connection:
        rows = connection.execute("SELECT query, error_code FROM system.query_log").fetchall()
    assert {(QUERIES["files"], None), (QUERIES["failed"], "22012")} <= set(rows)


if __name__ == "__main__":
    write_fixture(Path(__file__).parent / sys.argv[1])
