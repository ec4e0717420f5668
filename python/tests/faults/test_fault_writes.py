"""A short run of the fault suite's scenario of writes, and its check of doctored records."""

import json
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from shoal_faults.writes.check import check_round, find_violations
from shoal_faults.writes.record import (
    FAULT_KINDS,
    INITIAL_ROW_COUNT,
    Outcome,
    Round,
    TableRead,
    Write,
)

TIMEOUT_SECONDS = 600
INSERT = Write("hadoop", "db.t", 0, "insert", "postgres", "autocommit", is_forwarded=False)
INITIAL_ROWS = [[row_id, 0] for row_id in range(INITIAL_ROW_COUNT)]
NEW_ROWS = [[0, 1], [0, 2]]


def test_writes_keep_their_outcomes_under_every_kind_of_fault(binary_directory, tmp_path):
    command = [sys.executable, "-m", "shoal_faults.writes", "--seed=1"]
    result = subprocess.run(
        [*command, f"--binaries={binary_directory}", f"--output={tmp_path}"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )

    assert result.returncode == 0, result.stdout + result.stderr
    figures = json.loads(result.stdout.splitlines()[-1])
    assert figures["violations"] == {}
    assert figures["faults"].keys() == set(FAULT_KINDS)


def list_violated_promises(outcome, *reads, **fields):
    record = Round("reload", False, outcomes=[outcome], reads=list(reads), **fields)
    return [promise for promise, _ in check_round(record)]


@pytest.mark.parametrize(
    ("changes", "error_code", "rows", "expected"),
    [
        ({}, None, INITIAL_ROWS + NEW_ROWS, []),
        ({}, None, INITIAL_ROWS, ["confirmed_write"]),
        ({}, None, INITIAL_ROWS + NEW_ROWS * 2, ["confirmed_write"]),
        ({}, None, INITIAL_ROWS[:-1] + NEW_ROWS, ["other_rows"]),
        ({}, "42501", INITIAL_ROWS, []),
        ({}, "42501", INITIAL_ROWS + NEW_ROWS, ["failed_write"]),
        ({}, "XX000", INITIAL_ROWS, ["replies"]),
        ({}, "40003", INITIAL_ROWS, []),
        ({}, "40003", INITIAL_ROWS + NEW_ROWS, []),
        ({}, "40003", INITIAL_ROWS + NEW_ROWS[:1], ["unknown_write"]),
        ({"statement": "update"}, None, [[0, 2], *INITIAL_ROWS[1:]], ["confirmed_write"]),
        ({"statement": "delete"}, None, INITIAL_ROWS, ["confirmed_write"]),
        ({"statement": "create"}, None, None, ["confirmed_write"]),
        ({"statement": "create"}, "40001", None, []),
        ({"statement": "create"}, "40001", [], ["other_rows"]),
        ({"transaction_mode": "rollback"}, None, INITIAL_ROWS + NEW_ROWS, ["transaction"]),
        ({"transaction_mode": "read_only"}, None, INITIAL_ROWS, ["replies"]),
    ],
)
def test_rows_are_checked_against_the_outcome(changes, error_code, rows, expected):
    outcome = Outcome(replace(INSERT, **changes), error_code)
    assert list_violated_promises(outcome, TableRead("db.t", "pyiceberg", rows)) == expected


def test_failed_and_differing_reads_are_reported():
    outcome, read = Outcome(INSERT, "40003"), TableRead("db.t", "pyiceberg", INITIAL_ROWS)
    for other in [{"rows": None, "error_message": "no file"}, {"rows": INITIAL_ROWS + NEW_ROWS}]:
        assert list_violated_promises(outcome, read, replace(read, **other)) == ["readable"]


def test_request_of_the_node_on_the_copy_is_reported():
    requests = ["DELETE /lake/warehouse/db/t/data/0.parquet"]
    assert list_violated_promises(Outcome(INSERT), copy_requests=requests) == ["ledger_copy"]


def test_fault_without_an_effect_is_reported():
    violations = find_violations([Round("reload", False, outcomes=[Outcome(INSERT)])])
    details = {it.detail for it in violations if it.promise == "coverage"}
    assert {"the fault reload affected no write", "no write was confirmed for glue"} <= details
