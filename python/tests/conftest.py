"""Fixtures that start Shoal's programs and the servers that they are tested against.

Binaries come from SHOAL_BIN_DIR (default: target/debug) and `minio` from PATH.
`cargo xtask test` provides both. Every server listens on loopback only.
"""

import json
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

import pytest
from pyarrow.fs import S3FileSystem

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
START_TIMEOUT_SECONDS = 120
STOP_TIMEOUT_SECONDS = 30

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@dataclass(frozen=True)
class S3Server:
    """A running S3-compatible server and the credentials that it accepts."""

    endpoint: str
    root: Path
    access_key: str = "shoal-test"
    secret_key: str = "shoal-test-secret"
    region: str = "us-east-1"

    def get_environment(self) -> dict[str, str]:
        """Return the variables that point Shoal at this server."""
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": self.region,
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
        }

    def get_iceberg_properties(self) -> dict[str, str]:
        """Return the catalog properties that point pyiceberg at this server."""
        return {
            "s3.endpoint": self.endpoint,
            "s3.region": self.region,
            "s3.access-key-id": self.access_key,
            "s3.secret-access-key": self.secret_key,
        }

    def create_filesystem(self) -> S3FileSystem:
        return S3FileSystem(
            endpoint_override=self.endpoint,
            region=self.region,
            access_key=self.access_key,
            secret_key=self.secret_key,
            allow_bucket_creation=True,
        )

    def create_bucket(self, name: str) -> None:
        self.create_filesystem().create_dir(name)


@dataclass(frozen=True)
class Cluster:
    """A running `shoal cluster`. `nodes` holds the entries of its state file."""

    process: subprocess.Popen
    nodes: list[dict]

    def get_dsn(self, node_index: int = 0, user: str = "analyst") -> str:
        return f"postgresql://{user}@{self.nodes[node_index]['pg']}/shoal"

    def get_http_url(self, node_index: int = 0) -> str:
        return f"http://{self.nodes[node_index]['http']}"


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


def is_healthy(url: str) -> bool:
    try:
        with urlopen(url, timeout=5):
            return True
    except OSError:
        return False


@contextmanager
def run_server(
    command: Sequence[str | Path],
    is_ready: Callable[[], bool],
    environment: Mapping[str, str] | None = None,
) -> Iterator[subprocess.Popen]:
    """Run `command` for the duration of the block, which starts once `is_ready` returns true."""
    process = subprocess.Popen(command, env={**os.environ, **(environment or {})})
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not is_ready():
            if process.poll() is not None:
                raise RuntimeError(f"{command[0]} exited with status {process.returncode}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command[0]} not ready after {START_TIMEOUT_SECONDS} s")
            time.sleep(0.05)
        yield process
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_SECONDS)
        finally:
            process.kill()


@pytest.fixture(scope="session")
def binary_directory() -> Path:
    """The directory that holds `shoal`, `shoal-bench` and `shoal-store`."""
    return Path(os.environ.get("SHOAL_BIN_DIR", REPOSITORY_ROOT / "target" / "debug")).resolve()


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
def start_cluster(
    binary_directory: Path, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., AbstractContextManager[Cluster]]:
    """Use as `with start_cluster(catalog_url, node_count=4, store=minio) as cluster`.

    The ledger is a new local directory unless `ledger_url` is given.
    """

    @contextmanager
    def start(
        catalog_url: str,
        *,
        node_count: int = 2,
        thread_count: int = 2,
        ledger_url: str | None = None,
        store: S3Server | None = None,
    ) -> Iterator[Cluster]:
        state_file = tmp_path_factory.mktemp("cluster") / "state.json"
        command = [binary_directory / "shoal", "cluster", "--state-file", state_file]
        command += ["--nodes", str(node_count), "--threads", str(thread_count)]
        command += ["--catalog", catalog_url]
        command += ["--ledger", ledger_url or tmp_path_factory.mktemp("ledger").as_uri()]
        environment = store.get_environment() if store else None
        with run_server(command, state_file.exists, environment) as process:
            yield Cluster(process, json.loads(state_file.read_text())["nodes"])

    return start
