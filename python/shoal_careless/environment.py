"""Starts the stand-in and a cluster whose nodes are killed when they pass their memory limit."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from shoal_careless.watchdog import enforce_memory_limit
from shoal_check.cluster import (
    Cluster,
    find_free_address,
    get_binary_directory,
    is_listening,
    run_cluster,
    run_server,
)

LAKE_PATH = "lake/warehouse"
LEDGER_BUCKET = "careless-ledger"


@dataclass(frozen=True)
class WatchedCluster(Cluster):
    ledger_directory: Path
    lake_directory: Path

    def list_pids(self) -> list[int]:
        return [node["pid"] for node in self.nodes]


@contextmanager
def run_store(root: Path, *arguments: str) -> Iterator[dict[str, str]]:
    """Serve `root` with shoal-store, and yield the environment variables of its clients."""
    address = find_free_address()
    command = [str(get_binary_directory() / "shoal-store"), f"--root={root}", f"--listen={address}"]
    with run_server([*command, *arguments], lambda: is_listening(address)):
        yield {
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
        }


@contextmanager
def run_watched_cluster(
    root: Path,
    *,
    node_count: int,
    thread_count: int,
    memory_mib: int,
    node_arguments: Sequence[str] = (),
) -> Iterator[WatchedCluster]:
    """Serve the lake in `root / LAKE_PATH`."""
    (root / LEDGER_BUCKET).mkdir(exist_ok=True)
    with (
        TemporaryDirectory(dir=root / LEDGER_BUCKET) as ledger_directory,
        run_store(root, "--profile=s3") as environment,
        run_cluster(
            f"s3://{LAKE_PATH}",
            node_count=node_count,
            thread_count=thread_count,
            memory_limit=f"{memory_mib}MiB",
            ledger_url=f"s3://{LEDGER_BUCKET}/{Path(ledger_directory).name}",
            environment=environment,
            node_arguments=node_arguments,
        ) as started,
    ):
        cluster = WatchedCluster(
            started.process, started.nodes, Path(ledger_directory), root / LAKE_PATH
        )
        with enforce_memory_limit(cluster.list_pids(), memory_mib << 20):
            yield cluster


def pin_process(pid: int, cores: Sequence[int]) -> None:
    """Restrict all threads of the process to `cores`. Later threads inherit that."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)
