"""The checker accepts correct answers and reports each kind of wrong answer.

The lake and the answers are written by hand, so that no expectation comes from DuckDB.
"""

import json
import subprocess
import sys
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shoal_check import check_record

# Each commit takes from its start time until 10 microseconds later.
COMMITS = [
    ("first", 100, ["a.parquet"], []),
    ("appended", 200, ["b.parquet"], []),
    ("overwritten", 300, ["c.parquet"], ["a.parquet"]),
]
FILE_IDS = {"_archive/a.parquet": [1, 2], "b.parquet": [3], "c.parquet": [2]}


def format_rows(*shipment_ids: int) -> list[list[str | None]]:
    return [
        [str(id_), f"{id_}.25", f"{id_}.5", None if id_ == 2 else "air", f"2026-06-0{id_} 00:00:00"]
        for id_ in shipment_ids
    ]


def replace_value(column_index: int, text: str | None) -> list[list[str | None]]:
    rows = format_rows(1, 2, 3)
    rows[0][column_index] = text
    return rows


def create_request(snapshot_id: str = "appended", **fields) -> dict:
    return {
        "sql": "SELECT id, charge, weight, mode, created_at FROM freight.shipments ORDER BY id",
        "is_ordered": True,
        "submitted_micros": 250,
        "first_row_micros": 260,
        "finished_micros": 400,
        "query_id": "query",
        "snapshots": {"freight.shipments": snapshot_id},
        "columns": [{"name": "column", "type": "text"}] * 5,
        "rows": format_rows(1, 2, 3),
        "error": None,
        **fields,
    }


def write_json_lines(path: Path, documents: list[dict]) -> Path:
    path.write_text("".join(json.dumps(document) + "\n" for document in documents))
    return path


@pytest.fixture(params=["first", "mixed"])
def lake(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    (tmp_path / "lake.json").write_text(json.dumps({"spec": {"benchmark": request.param}}))
    (tmp_path / "_archive").mkdir()
    for path, ids in FILE_IDS.items():
        columns = {
            "id": ids,
            "charge": [Decimal(f"{id_}.25") for id_ in ids],
            "weight": [id_ + 0.5 for id_ in ids],
            "mode": pa.array([None if id_ == 2 else "air" for id_ in ids], pa.string()),
            "created_at": [datetime(2026, 6, id_) for id_ in ids],
        }
        pq.write_table(pa.table(columns), tmp_path / path)
    commits = [
        {
            "table": "freight.shipments",
            "snapshot_id": snapshot_id,
            "started_micros": started_micros,
            "visible_micros": started_micros + 10,
            "added_files": added_files,
            "removed_files": removed_files,
        }
        for snapshot_id, started_micros, added_files, removed_files in COMMITS
    ]
    write_json_lines(tmp_path / "commits.jsonl", commits)
    return tmp_path


def test_concurrent_checks_accept_correct_answers_on_each_snapshot(lake: Path):
    requests = [
        create_request(),
        create_request("first", submitted_micros=210, rows=format_rows(1, 2)),
        create_request("overwritten", first_row_micros=300, rows=format_rows(2, 3)),
        create_request(is_ordered=False, rows=format_rows(3, 1, 2)),
        create_request(rows=replace_value(2, "1.5000000001")),
    ] * 20
    summary = check_record(lake, write_json_lines(lake / "record.jsonl", requests), 8)
    assert summary.mismatches == []
    assert summary.checked_count == len(requests)


WRONG_ANSWERS = {
    "dropped_row": (create_request(rows=format_rows(1, 2)), "2 rows, expected 3"),
    "doubled_row": (create_request(rows=format_rows(1, 2, 3, 3)), "4 rows, expected 3"),
    "dropped_and_doubled_row": (
        create_request(is_ordered=False, rows=format_rows(1, 1, 3)),
        "row 1 is",
    ),
    "wrong_order": (create_request(rows=format_rows(2, 1, 3)), "row 0 is"),
    "inexact_integer": (create_request(rows=replace_value(0, "1.000000000001")), "row 0 is"),
    "inexact_decimal": (create_request(rows=replace_value(1, "1.250000000001")), "row 0 is"),
    "float_beyond_tolerance": (create_request(rows=replace_value(2, "1.50000001")), "row 0 is"),
    "float_nan": (create_request(rows=replace_value(2, "NaN")), "row 0 is"),
    "unexpected_null": (create_request(rows=replace_value(3, None)), "row 0 is"),
    "wrong_timestamp": (create_request(rows=replace_value(4, "2026-06-01 00:00:00.1")), "row 0 is"),
    "invalid_number": (create_request(rows=replace_value(0, "one")), "not a valid bigint"),
    "missing_columns": (create_request(columns=[]), "0 columns, expected 5"),
    "stale_snapshot": (
        create_request("first", submitted_micros=211, rows=format_rows(1, 2)),
        "is stale",
    ),
    "future_snapshot": (
        create_request("overwritten", first_row_micros=299, rows=format_rows(2, 3)),
        "after the first row",
    ),
    "unknown_snapshot": (create_request("other"), "not in the commit log"),
    "unreported_snapshot": (create_request(snapshots={}, rows=[]), "reports no snapshot"),
    "reference_error": (create_request(sql="SELECT no_such_column"), "no_such_column"),
}


@pytest.mark.parametrize("case", WRONG_ANSWERS)
def test_wrong_answer_is_reported(lake: Path, case: str):
    request, expected_detail = WRONG_ANSWERS[case]
    record_path = write_json_lines(lake / "record.jsonl", [create_request(), request])
    [mismatch] = check_record(lake, record_path, 2).mismatches
    assert mismatch.line_number == 2
    assert expected_detail in mismatch.detail


@pytest.mark.parametrize(
    ("answers", "exit_status", "mismatch_count"),
    [([create_request()], 0, 0), ([create_request(rows=[])], 1, 1), ([], 1, 0)],
)
def test_command_prints_summary_last(
    lake: Path, answers: list[dict], exit_status: int, mismatch_count: int
):
    failure = create_request(rows=[], error={"code": "53000", "message": "busy"})
    record_path = write_json_lines(lake / "record.jsonl", [*answers, failure])
    command = [sys.executable, "-m", "shoal_check", "--lake", lake, "--record", record_path]
    process = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    summary = json.loads(process.stdout.splitlines()[-1])
    assert process.returncode == exit_status
    assert summary["checked_count"] == len(answers)
    assert summary["failed_request_count"] == 1
    assert summary["mismatch_count"] == mismatch_count


def test_shards_divide_the_answers_or_a_sample(lake: Path):
    record_path = write_json_lines(lake / "record.jsonl", [create_request(rows=[])] * 10)
    for sample_size, expected_count in ((None, 10), (4, 4)):
        summaries = [
            check_record(lake, record_path, 1, sample_size=sample_size, shard=(index, 3))
            for index in range(3)
        ]
        line_numbers = [it.line_number for summary in summaries for it in summary.mismatches]
        assert len(line_numbers) == len(set(line_numbers)) == expected_count


@pytest.mark.parametrize("lake", ["mixed"], indirect=True)
def test_deletes_apply_to_their_data_files_from_their_snapshot_on(lake: Path):
    deletes = [
        ("position", {"pos": [0]}, None, "b.parquet"),
        ("other_file", {"id": [2]}, "id", "b.parquet"),
        ("equality", {"id": [2]}, "id", "c.parquet"),
    ]
    with (lake / "commits.jsonl").open("a") as log:
        for name, columns, equality_column, data_file in deletes:
            pq.write_table(pa.table(columns), lake / name)
            commit = {
                "table": "freight.shipments",
                "snapshot_id": name,
                "started_micros": 400,
                "visible_micros": 410,
                "added_files": [],
                "removed_files": [],
                "delete_file": {
                    "path": name,
                    "equality_column": equality_column,
                    "data_files": [data_file],
                },
            }
            print(json.dumps(commit), file=log)
    correct = [("overwritten", [2, 3]), ("position", [2]), ("other_file", [2]), ("equality", [])]
    requests = [
        create_request(snapshot_id, first_row_micros=500, rows=format_rows(*ids))
        for snapshot_id, ids in [*correct, ("position", [2, 3]), ("equality", [2])]
    ]
    summary = check_record(lake, write_json_lines(lake / "record.jsonl", requests), 2)
    assert [(it.line_number, it.kind) for it in summary.mismatches] == [(5, "rows"), (6, "rows")]
