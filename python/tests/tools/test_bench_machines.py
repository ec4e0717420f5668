"""`shoal-bench` across machines, with loopback standing in for the network."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack

from shoal_check.cluster import find_free_address

TIMEOUT_SECONDS = 600
MACHINE_COUNT = 2


def test_machines_follow_one_fault_schedule_on_an_aliased_lake(binary_directory, tmp_path):
    options = f"--machines {MACHINE_COUNT} --stand-in {find_free_address()} --replicas"
    options += " --nodes 3 --threads 1 --shipments 2000 --days 4 --files-per-day 2"
    options += " --aliases 3 --history-days 5 --history-file-rows 100 --compact-every 2"
    options += " --rate 120 --analyst-rate 40 --warm-up 0s --steps 6s@1,4s@2 --commit-every 1s"
    options += " --slow-nodes 2 --slow-kind peer-link --slow-link-delay 20ms --slow-from 1s"
    options += " --kill-at 5s --replace-killed --store-stragglers 0.01"

    def start_bench(name: str, *arguments: str) -> subprocess.Popen[bytes]:
        directory = tmp_path / name
        directory.mkdir()
        command = [binary_directory / "shoal-bench", *arguments, *options.split()]
        command += ["--shoal", binary_directory / "shoal", "--output", "output"]
        environment = {**os.environ, "SHOAL_BENCH_SECRET": "a secret of 20 bytes"}
        return subprocess.Popen(command, cwd=directory, env=environment)

    processes = [start_bench("driver", "run", "--python", sys.executable)]
    for index in map(str, range(MACHINE_COUNT)):
        processes += [start_bench(index, "host", "--machine-index", index, "--advertise=127.0.0.1")]
    with ExitStack() as stack:
        for process in processes:
            stack.callback(process.kill)
        assert [process.wait(TIMEOUT_SECONDS) for process in processes] == [0, 0, 0]

    report = json.loads((tmp_path / "driver/output/report.json").read_text())
    run = report["run"]
    assert run["is_correct"]
    slow, kill = (
        {index for it in run["faults"] if it["action"] == action for index in it["node_indexes"]}
        for action in ("slow", "kill")
    )
    assert (len(slow), slow | kill) == (2, {0, 1, 2})
    assert len(run["nodes"]) == 4
    assert "stand-in replicas" in run["harness_cpu_seconds"]
    assert len(report["steps"]) == 2
    assert report["analyst"]["count"] > 0
