"""Starts the stand-in and a cluster whose nodes are killed when they pass their memory limit."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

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


@contextmanager
def run_watched_cluster(
    root: Path,
    *,
    node_count: int,
    thread_count: int,
    memory_mib: int,
    node_arguments: Sequence[str] = (),
) -> Iterator[Cluster]:
    """Serve the lake that `shoal-bench generate` has written to `root / LAKE_PATH`."""
    address = find_free_address()
    command = [str(get_binary_directory() / "shoal-store"), "--profile=s3"]
    command += [f"--root={root}", f"--listen={address}"]
    environment = {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "any",
        "AWS_SECRET_ACCESS_KEY": "any",
    }
    with ExitStack() as stack:
        (root / LEDGER_BUCKET).mkdir(exist_ok=True)
        stack.callback(shutil.rmtree, root / LEDGER_BUCKET)
        stack.enter_context(run_server(command, lambda: is_listening(address)))
        cluster = stack.enter_context(
            run_cluster(
                f"s3://{LAKE_PATH}",
                node_count=node_count,
                thread_count=thread_count,
                memory_limit=f"{memory_mib}MiB",
                ledger_url=f"s3://{LEDGER_BUCKET}/ledger",
                environment=environment,
                node_arguments=node_arguments,
            )
        )
        with enforce_memory_limit([node["pid"] for node in cluster.nodes], memory_mib << 20):
            yield cluster
