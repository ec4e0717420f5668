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
CORE_COUNT = os.cpu_count() or 1


@dataclass(frozen=True)
class Workspace:
    options: argparse.Namespace
    directory: Path
    store_url: str

    @property
    def warehouse_directory(self) -> Path:
        """The directory that the stand-in serves as `WAREHOUSE_URL`."""
        return self.directory / "store/lake/warehouse"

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


@contextmanager
def open_workspace(options: argparse.Namespace) -> Iterator[Workspace]:
    """Generate or reuse the freight lake, and serve it from the stand-in."""
    address = find_free_address()
    workspace = Workspace(options, options.output.resolve(), f"http://{address}")
    root = workspace.directory / "store"
    (root / "ledger").mkdir(parents=True, exist_ok=True)
    subprocess.run(workspace.get_bench_command("generate") + options.lake_arguments, check=True)
    program = get_binary_directory() / "shoal-store"
    command = [str(program), f"--root={root}", f"--listen={address}"]
    command += [f"--profile={options.profile}"]
    with run_server(command, lambda: is_healthy(f"{workspace.store_url}/_shoal/profile")):
        yield workspace
