"""The fault suite's checker accepts a correct record and reports each doctored copy of it."""

import json
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shoal_faults.check import find_violations
from shoal_faults.fault_log import merge_fault_logs
from shoal_faults.figures import compute_figures
from shoal_faults.history import measure_reachable_seconds
from shoal_faults.record import (
    FIRST_BURST_INDEX,
    Audit,
    CarelessQuery,
    Exchange,
    Expiry,
    Fault,
    NodeExit,
    NodeStart,
    PooledClient,
    Query,
    Record,
    Recorder,
    Recovery,
    Result,
    read_record,
)

SECOND = 1_000_000
# Each snapshot's commit time in seconds, and the one row that it adds.
COMMITS = {"old": (1, 10), "pinned": (5, 20), "new": (12, 30)}
RESULTS = {
    "correct": [["10"], ["20"]],
    "partial": [["10"]],
    "doubled": [["10"], ["20"], ["20"]],
    "newer": [["10"], ["20"], ["30"]],
}
SUBMIT, BROKEN_READ, POLL, TAKEOVER, READ, STATUS, AUDIT_STATUS, AUDIT_READ = range(8)


@pytest.fixture(scope="module")
def lake_directory(tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("lake")
    with (directory / "commits.jsonl").open("w") as log:
        for snapshot_id, (seconds, amount) in COMMITS.items():
            pq.write_table(pa.table({"amount": [amount]}), directory / f"{snapshot_id}.parquet")
            commit = {
                "table": "faults.shipments",
                "snapshot_id": snapshot_id,
                "started_micros": seconds * SECOND,
                "visible_micros": seconds * SECOND + 1,
                "added_files": [f"{snapshot_id}.parquet"],
                "removed_files": [],
            }
            log.write(json.dumps(commit) + "\n")
    return directory


def create_exchange(operation: str, node_id: str, seconds: int, **fields) -> Exchange:
    if "state" in fields:
        fields |= {"query_id": "query", "snapshots": {"faults.shipments": "pinned"}}
    micros = seconds * SECOND
    return Exchange(0, operation, "http", node_id, micros - 1000, micros, **fields)


def create_record() -> Record:
    """Node a accepts a query and is killed, b finishes it, and the new node d serves it."""
    sql = "SELECT amount FROM faults.shipments ORDER BY amount"
    return Record(
        queries=[Query(0, "template", sql, is_long=True, idempotency_key="key")],
        exchanges=[
            create_exchange("submit", "a", 10, state="running", driver="a"),
            create_exchange("result", "a", 11, error_code="connection"),
            create_exchange("status", "c", 12, state="running", driver="a"),
            create_exchange("status", "c", 13, state="running", driver="b"),
            create_exchange("result", "b", 15, result_digest="correct"),
            create_exchange("status", "c", 16, state="succeeded", driver="b"),
            create_exchange("submit", "d", 201, state="succeeded", driver="b"),
            create_exchange("result", "d", 202, result_digest="correct"),
        ],
        results={digest: Result(digest, 1, rows) for digest, rows in RESULTS.items()},
        faults=[Fault("kill", ["a"], 11 * SECOND, 12 * SECOND)],
        node_exits=[NodeExit("a", 11 * SECOND, -9, -9, [])],
        recovery=Recovery([]),
        audit=Audit({"query": 14 * SECOND}, 200 * SECOND),
    )


def change_exchanges(record: Record, indexes: list[int], **fields) -> None:
    for index in indexes:
        record.exchanges[index] = replace(record.exchanges[index], **fields)


def fail_query(record: Record, code: str, state: str = "failed") -> None:
    change_exchanges(record, [STATUS, AUDIT_STATUS], state=state, error_code=code)
    change_exchanges(record, [READ, AUDIT_READ], result_digest=None, error_code=code)


def delay_outcome(record: Record, seconds: int) -> None:
    change_exchanges(record, [READ, STATUS], received_micros=seconds * SECOND)


def write_events(path: Path, events: list) -> None:
    recorder = Recorder(path)
    for event in events:
        recorder.add_event(event)
    recorder.close()


def find_promises(record: Record, lake_directory: Path) -> set[str]:
    return {violation.promise for violation in find_violations(record, lake_directory)}


def test_correct_record_passes_after_a_round_trip(lake_directory, tmp_path):
    record = create_record()
    events = [*record.queries, *record.exchanges, *record.results.values(), *record.faults]
    write_events(
        tmp_path / "record.jsonl", [*events, *record.node_exits, record.recovery, record.audit]
    )

    assert read_record(tmp_path / "record.jsonl") == record
    assert find_violations(record, lake_directory) == []
    figures = compute_figures(record)
    assert figures["driver_losses"] == {"kill": 1}
    assert figures["seconds_to_new_driver"]["kill"]["max"] == 2
    assert figures["seconds_from_loss_to_outcome"]["max"] == 4


@pytest.mark.parametrize(
    ("indexes", "fields", "expected"),
    [
        ([READ, AUDIT_READ], {"result_digest": "partial"}, {"rows"}),
        ([READ, AUDIT_READ], {"result_digest": "doubled"}, {"rows"}),
        ([READ, AUDIT_READ], {"result_digest": "newer"}, {"rows"}),
        ([AUDIT_READ], {"result_digest": "partial"}, {"rows", "single_outcome"}),
        ([TAKEOVER], {"snapshots": {"faults.shipments": "new"}}, {"single_identity"}),
        ([AUDIT_STATUS], {"query_id": "other"}, {"single_identity"}),
        ([AUDIT_STATUS], {"state": "cancelled", "error_code": "57014"}, {"single_outcome"}),
        ([AUDIT_STATUS], {"driver": "a"}, {"single_outcome"}),
        ([STATUS], {"state": "running"}, {"single_outcome"}),
        (
            [BROKEN_READ],
            {"error_code": "57P02", "received_micros": 13 * SECOND},
            {"single_outcome", "durability"},
        ),
        ([POLL], {"state": None, "driver": None, "error_code": "42704"}, {"replies"}),
        ([POLL], {"state": None, "driver": None, "error_code": "XX000"}, {"replies"}),
        ([BROKEN_READ], {"received_micros": 190 * SECOND}, {"replies"}),
        ([AUDIT_READ], {"result_digest": None, "error_code": "58030"}, {"durability"}),
        ([READ, STATUS], {"received_micros": 72 * SECOND}, {"deadline"}),
        ([READ, STATUS], {"received_micros": 70 * SECOND}, set()),
    ],
)
def test_doctored_exchange_is_reported(lake_directory, indexes, fields, expected):
    record = create_record()
    change_exchanges(record, indexes, **fields)
    assert find_promises(record, lake_directory) == expected


@pytest.mark.parametrize(("snapshot_id", "digest"), [("old", "partial"), ("new", "newer")])
def test_right_rows_on_a_snapshot_that_was_not_current(lake_directory, snapshot_id, digest):
    record = create_record()
    statuses = [SUBMIT, POLL, TAKEOVER, STATUS, AUDIT_STATUS]
    change_exchanges(record, statuses, snapshots={"faults.shipments": snapshot_id})
    change_exchanges(record, [READ, AUDIT_READ], result_digest=digest)
    assert find_promises(record, lake_directory) == {"snapshot"}


@pytest.mark.parametrize("modified_micros", [{}, {"query": 15 * SECOND + 1}])
def test_missing_or_late_manifest_is_reported(lake_directory, modified_micros):
    record = create_record()
    record.audit = replace(record.audit, manifest_modified_micros=modified_micros)
    assert find_promises(record, lake_directory) == {"durability"}


def test_query_that_stays_active_is_reported(lake_directory):
    record = create_record()
    record.recovery = Recovery(["orphan"])
    assert find_promises(record, lake_directory) == {"deadline"}


@pytest.mark.parametrize(
    ("code", "state", "expected"),
    [
        ("57P02", "failed", {"success_share"}),
        ("58030", "failed", {"success_share", "failure_cause"}),
        ("XX000", "failed", {"success_share", "failure_cause"}),
        ("57014", "failed", {"failure_cause"}),
        ("57014", "cancelled", {"failure_cause"}),
    ],
)
def test_unexplained_failure_is_reported(lake_directory, code, state, expected):
    record = create_record()
    fail_query(record, code, state)
    assert find_promises(record, lake_directory) - {"coverage"} == expected


@pytest.mark.parametrize("code", ["58030", "57P02"])
def test_failure_in_a_store_outage_has_a_cause_but_lowers_the_share(lake_directory, code):
    record = create_record()
    record.faults.append(Fault("store_outage", [], 13 * SECOND, 14 * SECOND, "hang"))
    fail_query(record, code)
    assert find_promises(record, lake_directory) - {"coverage"} == {"success_share"}


@pytest.mark.parametrize(
    ("operation", "seconds", "expected"),
    [("submit", 9, set()), ("submit", 12, {"admission"}), ("result", 12, {"admission"})],
)
def test_only_a_new_query_may_be_refused(lake_directory, operation, seconds, expected):
    record = create_record()
    record.exchanges.append(create_exchange(operation, "c", seconds, error_code="53000"))
    assert find_promises(record, lake_directory) == expected


@pytest.mark.parametrize(
    ("kind", "last_driver", "expected"),
    [("kill", "b", [1, 1, 1]), ("pause", "b", [1, 1, 0]), ("pause", "a", [1, 0, 0])],
)
def test_surviving_driver_counts_only_in_the_wider_groups(kind, last_driver, expected):
    record = create_record()
    record.faults = [replace(record.faults[0], kind=kind)]
    change_exchanges(record, [TAKEOVER, STATUS, AUDIT_STATUS], driver=last_driver)
    successes = compute_figures(record)["successes"]
    names = ["lost_a_driver", "driver_replaced", "driver_died"]
    assert [successes[name] for name in names] == [f"{count} of {count}" for count in expected]


@pytest.mark.parametrize(
    ("seconds", "file_name", "expected"),
    [
        (13, "old.parquet", set()),
        (13, "other.parquet", {"failure_cause", "success_share"}),
        (9, "old.parquet", {"failure_cause", "success_share"}),
        (17, "old.parquet", {"failure_cause", "success_share"}),
    ],
)
def test_expiry_excuses_only_a_file_deleted_in_mid_query(
    lake_directory, seconds, file_name, expected
):
    record = create_record()
    record.expiries = [Expiry(seconds * SECOND, seconds * SECOND + 1, [file_name])]
    fail_query(record, "58P01")
    indexes = [READ, STATUS, AUDIT_STATUS, AUDIT_READ]
    change_exchanges(record, indexes, error_message="s3://lake/old.parquet does not exist")
    assert find_promises(record, lake_directory) - {"coverage"} == expected


@pytest.mark.parametrize(("other_fault_seconds", "is_reported"), [(9, True), (12, False)])
def test_dashboard_query_must_survive_one_new_fault(
    lake_directory, other_fault_seconds, is_reported
):
    record = create_record()
    record.queries = [replace(record.queries[0], is_long=False)]
    record.faults.append(Fault("pause", ["e"], other_fault_seconds * SECOND, 20 * SECOND))
    fail_query(record, "57P02")
    assert ("dashboard" in find_promises(record, lake_directory)) == is_reported


@pytest.mark.parametrize(
    ("timeout_millis", "expected"), [(1, set()), (2, {"replies"}), (None, {"replies"})]
)
def test_submit_may_time_out_only_once_its_timeout_is_due(lake_directory, timeout_millis, expected):
    record = create_record()
    record.queries = [replace(record.queries[0], statement_timeout_millis=timeout_millis)]
    record.exchanges.append(create_exchange("submit", "c", 9, error_code="57014"))
    assert find_promises(record, lake_directory) == expected


def test_repeated_key_of_an_accepted_query_may_not_time_out(lake_directory):
    record = create_record()
    record.queries = [replace(record.queries[0], statement_timeout_millis=1)]
    record.exchanges.append(create_exchange("submit", "c", 12, error_code="57014"))
    assert find_promises(record, lake_directory) == {"replies"}


def test_query_without_an_outcome_is_reported(lake_directory):
    record = create_record()
    del record.exchanges[READ:]
    assert "deadline" in find_promises(record, lake_directory)


@pytest.mark.parametrize(("outcome_seconds", "expected"), [(90, set()), (92, {"deadline"})])
def test_store_outage_extends_the_deadline_by_its_length(lake_directory, outcome_seconds, expected):
    record = create_record()
    record.faults.append(Fault("store_outage", [], 20 * SECOND, 40 * SECOND, "hang"))
    delay_outcome(record, outcome_seconds)
    assert find_promises(record, lake_directory) == expected


@pytest.mark.parametrize("fields", [{"expected_status": None}, {"panic_lines": ["panicked at"]}])
def test_crash_is_reported(lake_directory, fields):
    record = create_record()
    record.node_exits = [replace(record.node_exits[0], **fields)]
    assert find_promises(record, lake_directory) == {"no_crash"}


@pytest.mark.parametrize(
    ("validation_sql", "outcomes", "expected"),
    [
        (None, ["correct", "57P01"], set()),
        ("", ["correct", "57P01"], {"drain"}),
        (None, ["correct", "58030"], {"drain"}),
        (None, ["57P01"], {"drain"}),
    ],
)
def test_error_of_a_pooled_client_is_reported(lake_directory, validation_sql, outcomes, expected):
    record = create_record()
    record.pooled_clients = [PooledClient(validation_sql, dict.fromkeys(outcomes, 1))]
    assert find_promises(record, lake_directory) == expected


@pytest.mark.parametrize(("error_code", "file_names"), [("XX000", []), ("57014", ["a.arrows"])])
def test_careless_query_must_fail_and_leave_no_file(lake_directory, error_code, file_names):
    record = create_record()
    record.careless_queries = [CarelessQuery("SELECT 1", "57014", error_code, file_names)]
    assert find_promises(record, lake_directory) == {"careless"}


def test_burst_without_a_refusal_proves_nothing(lake_directory):
    record = create_record()
    record.queries.append(Query(FIRST_BURST_INDEX, "template", "SELECT 1"))
    assert find_promises(record, lake_directory) == {"coverage"}


def test_run_that_lost_no_driver_proves_nothing(lake_directory):
    record = create_record()
    record.faults = [replace(record.faults[0], node_ids=["c"])]
    assert find_promises(record, lake_directory) == {"coverage"}


def test_run_with_too_few_takeovers_is_reported(lake_directory):
    assert find_violations(create_record(), lake_directory, 1) == []
    [violation] = find_violations(create_record(), lake_directory, 2)
    assert violation.detail == "1 drivers were replaced, expected 2"


def test_wrong_answer_is_reported_by_every_check(lake_directory):
    record = create_record()
    assert find_promises(record, lake_directory) == set()
    record.results["correct"] = Result("correct", 1, RESULTS["partial"])
    assert [find_promises(record, lake_directory) for _ in range(2)] == [{"rows"}] * 2


def test_fault_log_resolves_addresses_and_hosts_to_the_nodes_of_that_time(tmp_path):
    pause = Fault("pause", ["b"], 4 * SECOND, 5 * SECOND)
    extended_pause = replace(pause, ended_micros=6 * SECOND)
    starts = [NodeStart("a", "host:1", 0), NodeStart("b", "host:2", 0)]
    starts += [NodeStart("c", "host:1", 12 * SECOND), NodeStart("d", "other:1", 0)]
    power_loss = Fault("power_loss", ["host"], 11 * SECOND, 12 * SECOND)
    write_events(tmp_path / "log", [*starts, pause, extended_pause, power_loss])
    record = Record(
        exchanges=[
            create_exchange("submit", "host:1", 10, state="running", driver="host:1"),
            create_exchange("status", "host:1", 13, state="running", driver="d"),
        ]
    )

    merge_fault_logs(record, [tmp_path / "log"])

    assert [(reply.node_id, reply.driver) for reply in record.exchanges] == [("a", "a"), ("c", "d")]
    assert record.faults[0] == extended_pause
    assert [sorted(fault.node_ids) for fault in record.faults] == [["b"], ["a", "b"]]


@pytest.mark.parametrize(
    ("kill_seconds", "pause_seconds", "expected_node_id", "expected"),
    [
        (18, 10, "new", set()),
        (18, 1, "new", {"replies"}),
        (18, 0, "new", {"replies"}),
        (20, 10, "old", {"replies"}),
    ],
)
def test_only_the_faults_of_its_receiver_excuse_a_late_reply(
    lake_directory, kill_seconds, pause_seconds, expected_node_id, expected
):
    record = create_record()
    record.node_starts = [NodeStart("old", "host:1", 0), NodeStart("new", "host:1", 21 * SECOND)]
    record.faults += [
        Fault("kill", ["old"], kill_seconds * SECOND, 22 * SECOND),
        Fault("pause", ["new"], 22 * SECOND, (22 + pause_seconds) * SECOND),
    ]
    request = create_exchange("result", "host:1", 20, error_code="connection")
    record.exchanges.append(replace(request, received_micros=83 * SECOND))

    merge_fault_logs(record, [])

    assert record.exchanges[-1].node_id == expected_node_id
    assert find_promises(record, lake_directory) == expected


@pytest.mark.parametrize(
    ("kind", "expected"), [("pause", 10), ("full_disk", 70), ("cache_corruption", 70)]
)
def test_disk_fault_does_not_excuse_a_missing_reply(kind, expected):
    faults = [Fault(kind, ["a"], 0, 60_000_000)]
    assert measure_reachable_seconds(0, 70_000_000, faults, "a") == expected
