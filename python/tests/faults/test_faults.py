"""Short runs of the fault suite."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import get_args

from shoal_faults.disks import DISK_STATES
from shoal_faults.injector import FAULTS
from shoal_faults.record import PROTOCOLS, Encoding

TIMEOUT_SECONDS = 600


def run_fault_suite(binary_directory: Path, output_directory: Path, arguments: list[str]) -> dict:
    """Assert that no promise is violated under every kind of fault, and return the figures."""
    command = [sys.executable, "-m", "shoal_faults", "--delete-files-in-use", "--duration=40"]
    result = subprocess.run(
        [*command, f"--binaries={binary_directory}", f"--output={output_directory}", *arguments],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    figures = json.loads(result.stdout.splitlines()[-1])
    assert figures["violations"] == {}
    assert figures["faults"].keys() == FAULTS.keys()
    assert figures["outcomes"]["succeeded"] > 0
    assert figures["expiry_count"] > 0
    return figures


def test_promises_hold_under_every_kind_of_fault(binary_directory, tmp_path):
    core_count = len(os.sched_getaffinity(0))
    node_count = min(8, max(4, core_count // 2))
    options = {
        "nodes": node_count,
        "seed": 1,
        "rows": 20_000 * min(core_count, node_count),
        "rate": min(4, core_count),
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]

    figures = run_fault_suite(binary_directory, tmp_path, arguments)

    assert figures["restart_disks"].keys() == set(DISK_STATES)
    assert figures["result_reads"].keys() == set(PROTOCOLS)
    assert figures["result_encodings"].keys() == set(get_args(Encoding))
    assert figures["seconds_to_new_driver"]


def test_promises_hold_on_a_delta_table_and_across_catalogs(binary_directory, tmp_path):
    arguments = ["--delta", "--nodes=4", "--drains=0", "--rows=60000", "--rate=3"]

    run_fault_suite(binary_directory, tmp_path, arguments)

    assert '"delta.faults.shipments"' in next(tmp_path.glob("record*")).read_text()
