"""A short run of the fault suite, on as many nodes as the machine can carry."""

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


def test_promises_hold_under_every_kind_of_fault(binary_directory, tmp_path):
    core_count = len(os.sched_getaffinity(0))
    node_count = min(8, max(4, core_count // 2))
    options = {
        "nodes": node_count,
        "duration": 40,
        "seed": 1,
        "rows": 20_000 * min(core_count, node_count),
        "rate": min(4, core_count),
        "binaries": binary_directory,
        "output": tmp_path,
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]

    result = subprocess.run(
        [sys.executable, "-m", "shoal_faults", "--delete-files-in-use", *arguments],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )

    assert result.returncode == 0, result.stdout + result.stderr
    figures = json.loads(result.stdout.splitlines()[-1])
    assert figures["violations"] == {}
    assert figures["faults"].keys() == FAULTS.keys()
    assert figures["restart_disks"].keys() == set(DISK_STATES)
    assert figures["outcomes"]["succeeded"] > 0
    assert figures["result_reads"].keys() == set(PROTOCOLS)
    assert figures["result_encodings"].keys() == set(get_args(Encoding))
    assert figures["expiry_count"] > 0
    assert figures["seconds_to_new_driver"]
