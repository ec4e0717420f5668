"""The check of a record against all promises."""

import json
import sys
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import asdict, dataclass
from pathlib import Path

from shoal_faults.answers import check_answers
from shoal_faults.history import FATAL_KINDS, QueryHistory, build_histories
from shoal_faults.promises import QUERY_CHECKS
from shoal_faults.record import BUSY, CORRECT_ROWS, FIRST_BURST_INDEX, SHUTDOWN, Record

MIN_SUCCESS_SHARE = 0.99
MAX_PRINTED_VIOLATIONS = 20


@dataclass(frozen=True)
class Violation:
    promise: str
    detail: str
    query_id: str | None = None


def find_violations(
    record: Record, lake_directory: Path, min_takeover_count: int = 0
) -> list[Violation]:
    if record.recovery is None or record.audit is None:
        return [Violation("coverage", "the record has no audit: the run did not finish")]
    histories = build_histories(record)
    violations = [
        Violation(promise, detail, history.accept.query_id if history.accept else None)
        for history in histories
        for promise, check_history in QUERY_CHECKS.items()
        for detail in check_history(history, record.audit)
    ]
    violations += [
        Violation("deadline", "the ledger still lists the query as active", query_id)
        for query_id in record.recovery.active_query_ids
    ]
    violations += check_nodes(record)
    violations += _check_isolation(record)
    violations += _check_success_share(histories)
    violations += _check_coverage(record, histories, min_takeover_count)
    violations += [
        Violation(mismatch.kind, f"{mismatch.detail}: {mismatch.sql}", mismatch.query_id)
        for mismatch in check_answers(record, histories, lake_directory)
    ]
    return violations


def report_violations(
    directory: Path, violations: list[Violation], figures: Mapping[str, object]
) -> int:
    """Save `violations`, print the first ones and `figures`, and return the exit status."""
    lines = [json.dumps(asdict(violation)) + "\n" for violation in violations]
    (directory / "violations.jsonl").write_text("".join(lines), encoding="utf-8")
    sys.stdout.writelines(lines[:MAX_PRINTED_VIOLATIONS])
    counts = Counter(violation.promise for violation in violations)
    print(json.dumps({"violations": counts, **figures}))
    return 1 if violations else 0


def group_by_driver_loss(histories: list[QueryHistory]) -> dict[str, list[QueryHistory]]:
    """The narrower groups keep a brief fault that a driver survives from raising the share."""
    return {
        "all": histories,
        "lost_a_driver": [history for history in histories if history.driver_losses],
        "driver_replaced": [
            history
            for history in histories
            if any(loss.replaced_micros for loss in history.driver_losses)
        ],
        "driver_died": [
            history
            for history in histories
            if any(loss.fault.kind in FATAL_KINDS for loss in history.driver_losses)
        ],
    }


def count_successes(histories: list[QueryHistory]) -> tuple[int, int]:
    """Return how many accepted queries succeeded, and how many should have."""
    expected = [history for history in histories if history.should_succeed()]
    return sum(history.has_succeeded() for history in expected), len(expected)


def count_takeovers(histories: list[QueryHistory]) -> int:
    """Return how often a node had a fault and was replaced as a driver, of however many queries."""
    losses = (loss for history in histories for loss in history.driver_losses)
    return len(
        {(loss.driver, loss.fault.started_micros) for loss in losses if loss.replaced_micros}
    )


def check_nodes(record: Record) -> Iterator[Violation]:
    for node_exit in record.node_exits:
        name = f"node {node_exit.node_id}"
        if node_exit.status != node_exit.expected_status:
            statuses = f"{node_exit.status}, expected {node_exit.expected_status}"
            yield Violation("no_crash", f"{name} exited with status {statuses}")
        if node_exit.panic_lines:
            yield Violation("no_crash", f"{name} logged {node_exit.panic_lines[0]}")


def _check_isolation(record: Record) -> Iterator[Violation]:
    for client in record.pooled_clients:
        allowed_errors = {SHUTDOWN} if client.validation_sql is None else set()
        if client.outcome_counts.keys() - allowed_errors != {CORRECT_ROWS}:
            yield Violation("drain", f"a rolling restart gave {client}")
    for query in record.careless_queries:
        if query.error_code != query.expected_error_code or query.remaining_file_names:
            yield Violation("careless", str(query))


def _check_success_share(histories: list[QueryHistory]) -> Iterator[Violation]:
    for name, group in group_by_driver_loss(histories).items():
        success_count, expected_count = count_successes(group)
        if success_count < MIN_SUCCESS_SHARE * expected_count:
            detail = f"{success_count} of {expected_count} queries succeeded in the group {name}"
            yield Violation("success_share", f"{detail}, expected {MIN_SUCCESS_SHARE:.0%}")


def _check_coverage(
    record: Record, histories: list[QueryHistory], min_takeover_count: int
) -> Iterator[Violation]:
    if not any(history.driver_losses for history in histories):
        yield Violation("coverage", "no query lost its driver")
    if (count := count_takeovers(histories)) < min_takeover_count:
        yield Violation("coverage", f"{count} drivers were replaced, expected {min_takeover_count}")
    if not any(exchange.result_digest for exchange in record.exchanges):
        yield Violation("coverage", "no query returned rows")
    has_burst = any(query.index >= FIRST_BURST_INDEX for query in record.queries)
    if has_burst and not any(exchange.error_code == BUSY for exchange in record.exchanges):
        yield Violation("coverage", "no query was refused, so --burst is too small")
