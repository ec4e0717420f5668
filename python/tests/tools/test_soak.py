"""The soak's check accepts a level run and reports a leak, a slowdown and a late window."""

import json

import pytest

from shoal_soak.sampler import measure_directories
from shoal_soak.trends import Run

LEVEL_RUN = {
    "latency_millis": [200, 200, 200, 200, 200, 210],
    "resident_mebibytes": [100, 300, 480, 500, 510, 505],
    "window_p99_millis": 900,
    "is_correct": True,
}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, None),
        ({"latency_millis": [200, 210, 220, 230, 240, 250]}, "grew from 200 to 250"),
        ({"resident_mebibytes": [100, 300, 480, 500, 530, 560]}, "grew from 500 to 560"),
        ({"resident_mebibytes": [100, 300, 480]}, "no node process"),
        ({"window_p99_millis": 3000}, "p99 of 3000 ms"),
        ({"window_p99_millis": None}, "p99 of inf ms"),
        ({"is_correct": None}, "unchecked"),
    ],
)
def test_violation_is_reported(tmp_path, changes, expected):
    fields = LEVEL_RUN | changes
    report = {
        "run": {"start_micros": 0, "end_micros": 6, "is_correct": fields["is_correct"]},
        "worst_window": {"p99_millis": fields["window_p99_millis"]},
    }
    answer = {"class": "dashboard", "error": None}
    files = {
        "report.json": [report],
        "requests.jsonl": [
            answer | {"scheduled_micros": index, "finished_micros": index + 1000 * millis}
            for index, millis in enumerate(fields["latency_millis"])
        ],
        "samples.jsonl": [
            {"time_micros": index, "values": {"process 1: resident MiB": size}}
            for index, size in enumerate(fields["resident_mebibytes"])
        ],
    }
    for name, lines in files.items():
        (tmp_path / name).write_text("\n".join(map(json.dumps, lines)))

    run = Run(tmp_path)
    resources = run.compute_resource_trends([tmp_path / "samples.jsonl"])
    violations = list(run.find_violations([*run.compute_latency_trends(), *resources]))

    assert bool(violations) == bool(expected)
    assert all(expected in violation for violation in violations)


def test_ledger_is_measured_without_its_query_log(tmp_path):
    for key in ("results/a", "results/b", "system/query_log/day/c"):
        (tmp_path / key).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / key).write_text("content")

    values = measure_directories([tmp_path])

    assert (values[f"{tmp_path}: files"], values["query_log: files"]) == (2, 1)
