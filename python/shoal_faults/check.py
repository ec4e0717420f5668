"""The check of a record against all promises."""

import json
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from shoal_check import check_record
from shoal_faults.history import QueryHistory, build_histories
from shoal_faults.promises import QUERY_CHECKS
from shoal_faults.record import CANCELLED, Record

MIN_SUCCESS_SHARE = 0.99


@dataclass(frozen=True)
class Violation:
    promise: str
    detail: str
    query_id: str | None = None


def find_violations(record: Record, lake_directory: Path) -> list[Violation]:
    if record.audit is None:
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
        for query_id in record.audit.active_query_ids
    ]
    violations += _check_nodes(record)
    violations += _check_success_share(histories)
    violations += _check_answers(record, histories, lake_directory)
    return violations


def count_successes(histories: list[QueryHistory]) -> tuple[int, int]:
    """Return how many accepted queries succeeded, and how many should have.

    A query that was cancelled, timed out or has its expected error is in neither count.
    """
    success_count = expected_count = 0
    for history in histories:
        status = history.final_status
        intended_errors = {CANCELLED, history.query.expected_error_code} - {None}
        if history.accept and not (status and status.error_code in intended_errors):
            expected_count += 1
            success_count += status is not None and status.state == "succeeded"
    return success_count, expected_count


def _check_nodes(record: Record) -> Iterator[Violation]:
    for node_exit in record.node_exits:
        name = f"node {node_exit.node_id}"
        if node_exit.status != node_exit.expected_status:
            statuses = f"{node_exit.status}, expected {node_exit.expected_status}"
            yield Violation("no_crash", f"{name} exited with status {statuses}")
        if node_exit.panic_lines:
            yield Violation("no_crash", f"{name} logged {node_exit.panic_lines[0]}")


def _check_success_share(histories: list[QueryHistory]) -> Iterator[Violation]:
    if not any(history.driver_losses for history in histories):
        yield Violation("coverage", "no query lost its driver")
    reachable = [history for history in histories if not history.is_failed_by_outage()]
    groups = {
        "accepted queries": reachable,
        "queries that lost a driver": [history for history in reachable if history.driver_losses],
    }
    for name, group in groups.items():
        success_count, expected_count = count_successes(group)
        if success_count < MIN_SUCCESS_SHARE * expected_count:
            detail = f"{success_count} of {expected_count} {name} succeeded"
            yield Violation("success_share", f"{detail}, expected {MIN_SUCCESS_SHARE:.0%}")


def _check_answers(
    record: Record, histories: list[QueryHistory], lake_directory: Path
) -> Iterator[Violation]:
    """Pass every distinct result of every query to `shoal_check`."""
    with TemporaryDirectory(prefix="shoal-faults-") as directory:
        path = Path(directory) / "answers.jsonl"
        with path.open("w", encoding="utf-8") as answers:
            for history in histories:
                answers.writelines(_format_answers(record, history))
        summary = check_record(lake_directory, path, os.cpu_count() or 1)
    if summary.checked_count == 0:
        yield Violation("coverage", "no query returned rows")
    for mismatch in summary.mismatches:
        yield Violation(mismatch.kind, f"{mismatch.detail}: {mismatch.sql}", mismatch.query_id)


def _format_answers(record: Record, history: QueryHistory) -> Iterator[str]:
    if not history.accept:
        return
    query = history.query
    snapshots = next((reply.snapshots for reply in history.exchanges if reply.snapshots), {})
    for digest in {reply.result_digest for reply in history.exchanges if reply.result_digest}:
        result = record.results[digest]
        sql, column_count, rows = query.sql, result.column_count, result.rows
        if query.has_random_column:
            column_count -= 1
            rows = [row[:-1] for row in rows]
            sql = f"SELECT {', '.join(f'#{i + 1}' for i in range(column_count))} FROM ({sql})"
        answer = {
            "query_id": history.accept.query_id,
            "sql": sql,
            "is_ordered": True,
            "snapshots": snapshots,
            "submitted_micros": history.submitted_micros,
            # The snapshots must have been current by the accept, not only by the first row.
            "first_row_micros": history.accept.received_micros,
            "columns": [None] * column_count,
            "rows": rows,
            "error": None,
        }
        yield json.dumps(answer) + "\n"
