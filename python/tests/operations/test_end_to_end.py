"""The programs as a user runs them: a checked benchmark, the demo and `shoal cluster`."""

import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import psycopg
import pytest

from support.nodes import wait_until

TIMEOUT_SECONDS = 600


def is_running(pid: int) -> bool:
    """Return false for a zombie too: an orphan's new parent may never reap it."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return False
    return state != "Z"


def run_program(*command: str | Path, **options) -> subprocess.CompletedProcess:
    return subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options
    )


def test_every_answer_is_right_when_a_node_is_killed(binary_directory, tmp_path):
    bench = binary_directory / "shoal-bench"
    output_directory = tmp_path / "output"
    common = ["--output", output_directory, "--python", sys.executable]
    options = "--nodes 3 --threads 1 --shipments 20000 --days 8 --files-per-day 4"
    options += " --rate 240 --analyst-rate 20"
    options += " --warm-up 0s --duration 20s --kill-at 8s --replace-killed"
    shoal = binary_directory / "shoal"

    result = run_program(
        bench, "run", "--shoal", shoal, "--lake", tmp_path / "lake", *common, *options.split()
    )

    assert result.returncode == 0, result.stdout + result.stderr
    p99_line, cpu_line = result.stdout.splitlines()[-2:]
    assert p99_line.startswith("Worst-window p99: ")
    assert float(cpu_line.removeprefix("CPU-seconds per query: ")) > 0
    report = json.loads((output_directory / "report.json").read_text())
    assert report["run"]["is_correct"]
    assert report["errors"] == {}
    assert [fault["action"] for fault in report["run"]["faults"]] == ["kill", "replace"]
    assert len(report["run"]["nodes"]) == 4
    assert report["counters"]["shoal_tasks_executed_total"] > 0

    record_path = output_directory / "requests.jsonl"
    records = [json.loads(line) for line in record_path.read_text().splitlines()]
    record = next(record for record in records if record["rows"])
    record["rows"].pop()
    record_path.write_text(json.dumps(record) + "\n")
    assert run_program(bench, "check", *common).returncode != 0


def test_demo_needs_only_its_binary_and_removes_its_files(binary_directory, tmp_path):
    environment = {"PATH": "", "TMPDIR": str(tmp_path)}

    result = run_program(
        binary_directory / "shoal", "demo", "--duration", "12", env=environment, cwd=tmp_path
    )

    assert result.returncode == 0, result.stdout + result.stderr
    for expected in [
        "Watch the cluster at http://",
        "psql ",
        "curl ",
        "Slowing node",
    ]:
        assert expected in result.stdout
    assert re.search(r"Killing node [0-9a-f]{8}\n", result.stdout)
    assert re.match(r"In total: +[1-9]\d* queries, 0 failed", result.stdout.splitlines()[-1])
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nodes_do_not_outlive_the_launcher(start_cluster, tmp_path, stop_signal):
    with start_cluster(tmp_path.as_uri(), node_count=2) as cluster:
        pids = [node["pid"] for node in cluster.nodes]
        assert [is_running(pid) for pid in pids] == [True, True]

        cluster.process.send_signal(stop_signal)

        expected_status = -signal.SIGKILL if stop_signal == signal.SIGKILL else 0
        assert cluster.process.wait(TIMEOUT_SECONDS) == expected_status
        wait_until(lambda: not any(is_running(pid) for pid in pids))


def test_cluster_keeps_serving_without_a_dead_node(start_cluster, tmp_path):
    with start_cluster(tmp_path.as_uri(), node_count=3) as cluster:
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        wait_until(lambda: not is_running(cluster.nodes[0]["pid"]))

        with psycopg.connect(cluster.get_dsn(1), autocommit=True) as connection:
            assert connection.execute("SELECT 6 * 7").fetchall() == [(42,)]
        assert cluster.process.poll() is None


def test_cluster_reports_a_node_that_cannot_start(binary_directory, tmp_path):
    state_file = tmp_path / "state.json"
    command = [binary_directory / "shoal", "cluster", "--nodes", "2", "--state-file", state_file]

    result = run_program(*command, "--catalog", tmp_path.as_uri(), "--ledger", "unknown://ledger")

    assert result.returncode != 0
    assert "exited during start-up" in result.stderr
    assert not state_file.exists()
