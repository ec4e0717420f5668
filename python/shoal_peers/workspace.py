"""The options, the files and the S3 stand-in that all engines of a comparison share."""

import argparse
import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.request import Request, urlopen

from shoal_check.cluster import find_free_address, get_binary_directory, is_healthy, run_server

WAREHOUSE_URL = "s3://lake/warehouse"
DUMMY_CREDENTIAL = "stand-in"
REGION = "us-east-1"
STORE_FAULTS = ("stall", "error", "truncation", "lost_reply")
CORE_COUNT = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Workspace:
    options: argparse.Namespace
    directory: Path
    store_url: str

    @property
    def warehouse_directory(self) -> Path:
        """The directory that the stand-in serves as `WAREHOUSE_URL`."""
        return self.directory / "store/lake/warehouse"

    @property
    def is_mixed(self) -> bool:
        return "--mixed" in self.options.lake_arguments

    def get_bench_command(self, subcommand: str) -> list[str]:
        program = get_binary_directory() / "shoal-bench"
        return [str(program), subcommand, f"--lake={self.warehouse_directory}"]

    @contextmanager
    def suspend_store_faults(self) -> Iterator[None]:
        """Keep the stand-in's latency and bandwidth, without its stalls and failed requests."""
        self._update_profile({f"{fault}_probability": 0 for fault in STORE_FAULTS})
        yield
        self._update_profile(self.options.profile)

    def _update_profile(self, update: object) -> None:
        body = json.dumps(update).encode()
        urlopen(Request(f"{self.store_url}/_shoal/profile", body, method="PUT")).close()


def create_store_environment(store_url: str) -> dict[str, str]:
    endpoint_names = ("AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
    return {
        **dict.fromkeys(endpoint_names, store_url),
        **dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), DUMMY_CREDENTIAL),
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": REGION,
    }


@contextmanager
def run_store(root: Path, profile: str, *arguments: str) -> Iterator[str]:
    """Serve the buckets in `root` from the stand-in, and yield its URL."""
    address = find_free_address()
    command = [str(get_binary_directory() / "shoal-store"), f"--root={root}"]
    command += [f"--listen={address}", f"--profile={profile}", *arguments]
    with run_server(command, lambda: is_healthy(f"http://{address}/_shoal/profile")):
        yield f"http://{address}"


@contextmanager
def open_workspace(options: argparse.Namespace) -> Iterator[Workspace]:
    """Generate or reuse the freight lake, and serve it from the stand-in."""
    directory = options.output.resolve()
    for bucket in ("lake", "ledger"):
        (directory / "store" / bucket).mkdir(parents=True, exist_ok=True)
    with run_store(directory / "store", options.profile) as store_url:
        workspace = Workspace(options, directory, store_url)
        subprocess.run(workspace.get_bench_command("generate") + options.lake_arguments, check=True)
        yield workspace
