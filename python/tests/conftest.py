"""Fixtures that start Shoal's programs and the servers that they are tested against.

Binaries come from SHOAL_BIN_DIR (default: target/debug) and `minio` from PATH.
`cargo xtask test` provides both. Every server listens on loopback only.
"""

import os
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import pytest

from shoal_check.cluster import (
    Cluster,
    find_free_address,
    get_binary_directory,
    is_healthy,
    is_listening,
    run_cluster,
    run_server,
)
from support.s3_server import S3Server

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

#: The slowest files, roughly in descending order. A worker runs a whole file, so one of these
#: that started late would run alone at the end.
LONG_FILES = [
    "sql/test_modes.py",
    "tables/test_incremental_queries.py",
    "faults/test_node_local_faults.py",
    "security/test_policies.py",
    "security/test_policy_plans.py",
    "faults/test_hand_offs.py",
    "faults/test_faults.py",
    "ledger/test_full_store.py",
    "writes/test_write_outcomes.py",
    "tools/test_peers.py",
    "tools/test_target_benchmark.py",
    "sql/test_coded_expressions.py",
    "ledger/test_degraded_ledger.py",
    "writes/test_generated_writes.py",
    "tools/test_mixed.py",
    "security/test_teams.py",
    "faults/test_peer_fill.py",
    "faults/test_fault_limits.py",
    "security/test_generated_tenants.py",
    "faults/test_fault_writes.py",
    "sql/test_tpch.py",
    "security/test_hidden_errors.py",
    "faults/test_zones.py",
    "faults/test_admission.py",
    "operations/test_end_to_end.py",
    "operations/test_alerts.py",
    "sql/test_tpcds.py",
    "tables/test_incremental_aggregates.py",
]


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Put `LONG_FILES` first, and then the files with the most tests."""
    indexes = {Path(__file__).parent / name: index for index, name in enumerate(LONG_FILES)}
    test_counts = Counter(item.path for item in items)
    items.sort(key=lambda it: (indexes.get(it.path, len(indexes)), -test_counts[it.path], it.path))


@pytest.fixture(scope="session")
def binary_directory() -> Path:
    """The directory that holds `shoal`, `shoal-bench` and `shoal-store`."""
    return get_binary_directory()


@pytest.fixture(scope="session")
def minio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    """One MinIO server for the session. Each test creates its own buckets."""
    address = find_free_address()
    server = S3Server(f"http://{address}", tmp_path_factory.mktemp("minio"))
    environment = {
        "MINIO_ROOT_USER": server.access_key,
        "MINIO_ROOT_PASSWORD": server.secret_key,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    command = ["minio", "server", "--quiet", "--address", address, server.root]
    health_url = f"{server.endpoint}/minio/health/cluster"
    with run_server(command, lambda: is_healthy(health_url), environment):
        yield server


@pytest.fixture(scope="session")
def start_stand_in(
    binary_directory: Path, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., AbstractContextManager[S3Server]]:
    """Use as `with start_stand_in(profile="s3") as server`."""

    @contextmanager
    def start(profile: str = "instant") -> Iterator[S3Server]:
        address = find_free_address()
        server = S3Server(f"http://{address}", tmp_path_factory.mktemp("store"))
        command = [binary_directory / "shoal-store", "--root", server.root]
        command += ["--listen", address, "--profile", profile]
        with run_server(command, lambda: is_listening(address)):
            yield server

    return start


@pytest.fixture(scope="session")
def stand_in(start_stand_in: Callable[..., AbstractContextManager[S3Server]]) -> Iterator[S3Server]:
    """One stand-in with the `instant` profile for the session."""
    with start_stand_in() as server:
        yield server


@pytest.fixture(scope="session")
def start_cluster() -> Callable[..., AbstractContextManager[Cluster]]:
    """Use as `with start_cluster(catalog_url, node_count=4, store=minio) as cluster`.

    The other options are those of `run_cluster`.
    """

    def start(catalog_url: str, *, store: S3Server | None = None, **options):
        environment = store.get_environment() if store else None
        return run_cluster(catalog_url, environment=environment, **options)

    return start
