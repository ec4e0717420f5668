"""A failed answer check saves its evidence, and no later run overwrites it."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from shoal_check.evidence import save_evidence

ANSWER_COUNT = 25
LAKE_OPTIONS = ["--shipments=1000", "--days=1", "--files-per-day=1"]


@pytest.fixture
def run_bench(binary_directory, tmp_path):
    """Runs `shoal-bench` on the output of a small run, all of whose answers are then made wrong."""

    def run(*arguments: str, python: str | Path = sys.executable) -> subprocess.CompletedProcess:
        command = [binary_directory / "shoal-bench", *arguments, f"--output={tmp_path}/run"]
        options = {"cwd": Path(__file__).parents[2], "capture_output": True, "text": True}
        return subprocess.run([*command, f"--python={python}"], **options)

    def start_run() -> subprocess.CompletedProcess:
        options = f"--shoal={binary_directory}/shoal --lake={tmp_path}/lake --defer-check"
        options += " --nodes=1 --threads=1 --memory-limit=1GiB --profile=instant"
        options += " --rate=2400 --warm-up=0s --duration=1s --timeout=5m"
        return run("run", *options.split(), *LAKE_OPTIONS)

    process = start_run()
    assert process.returncode == 0, process.stderr
    record_path = tmp_path / "run/requests.jsonl"
    requests = map(json.loads, record_path.read_text().splitlines())
    answer = next(request for request in requests if request["error"] is None)
    answer |= {"sql": "SELECT 42", "columns": answer["columns"][:1], "rows": [["41"]]}
    record_path.write_text(f"{json.dumps(answer)}\n" * ANSWER_COUNT)
    return run, start_run


def test_every_mismatch_is_saved_and_the_run_is_not_overwritten(run_bench, tmp_path):
    run, start_run = run_bench
    record = (tmp_path / "run/requests.jsonl").read_text()

    assert run("check").returncode == 1

    [path] = tmp_path.glob("run/failed-checks/*.jsonl")
    _, *mismatches = map(json.loads, path.read_text().splitlines())
    answers = [(it["rows"], it["expected_rows"]) for it in mismatches]
    assert answers == [([["41"]], [[42]])] * ANSWER_COUNT
    assert "whose check failed" in start_run().stderr
    assert (tmp_path / "run/requests.jsonl").read_text() == record


def test_output_of_a_killed_checker_is_saved(run_bench, tmp_path):
    run, _ = run_bench
    checker_path = tmp_path / "checker"
    checker_path.write_text("#!/bin/sh\necho out of memory >&2\nkill -KILL $$\n")
    checker_path.chmod(0o755)

    assert run("check", python=checker_path).returncode == 1

    [path] = tmp_path.glob("run/failed-checks/*.log")
    assert path.read_text().splitlines()[1:] == ["out of memory", "signal: 9 (SIGKILL)"]


def test_each_failed_check_has_its_own_file_and_a_passed_one_has_none(tmp_path):
    for failures in ([], [{"sql": "first"}], [{"sql": "second"}]):
        save_evidence(failures, tmp_path)

    last_lines = sorted(path.read_text().splitlines()[-1] for path in tmp_path.iterdir())
    assert last_lines == ['{"sql": "first"}', '{"sql": "second"}']
