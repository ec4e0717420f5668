"""The check of the tables' rows against the outcomes that the clients received."""

from collections import defaultdict
from collections.abc import Iterator

from shoal_faults.check import Violation
from shoal_faults.record import BUSY, CANCELLED, CONNECTION_ERROR
from shoal_faults.writes.record import (
    CATALOGS,
    FAULT_KINDS,
    INITIAL_ROW_COUNT,
    PROTOCOLS,
    UNKNOWN_OUTCOME,
    FaultKind,
    Outcome,
    Round,
    TableRead,
)
from shoal_faults.writes.workload import get_amounts

CONFLICT = "40001"
FAULT_ERRORS: dict[FaultKind, str] = {"ledger_copy": CANCELLED, "reload": "42501"}
#: The refusals of a transaction, or of a write in one, in the protocols other than PostgreSQL's.
TRANSACTION_REFUSALS = {"0A000", "25001", "42601"}


def find_violations(rounds: list[Round]) -> list[Violation]:
    violations = [
        Violation(promise, f"{record.fault}: {detail}")
        for record in rounds
        for promise, detail in check_round(record)
    ]
    return violations + [Violation("coverage", detail) for detail in _check_coverage(rounds)]


def check_round(record: Round) -> Iterator[tuple[str, str]]:
    """Yield the name and the detail of each violation."""
    for request in record.copy_requests:
        yield "ledger_copy", f"the node on the copy sent {request}"
    for outcome in record.outcomes:
        if outcome.error_code not in _list_expected_errors(outcome, record.fault):
            yield "replies", f"unexpected error: {outcome}"
    rows_by_table: dict[str, list[list[int]]] = {}
    for read in record.reads:
        if read.error_message:
            yield "readable", f"{read.reader} cannot read {read.table}: {read.error_message}"
            continue
        yield from _check_rows(read, [it for it in record.outcomes if it.write.table == read.table])
        rows = sorted(read.rows or [])
        if rows_by_table.setdefault(read.table, rows) != rows:
            yield "readable", f"the readers of {read.table} got different rows"


def _list_expected_errors(outcome: Outcome, fault: FaultKind) -> set[str | None]:
    write = outcome.write
    codes = {BUSY, CONFLICT, UNKNOWN_OUTCOME, FAULT_ERRORS.get(fault)}
    if write.transaction_mode == "read_only":
        return {"25006", BUSY}
    if write.transaction_mode != "autocommit" and write.protocol != "postgres":
        codes |= TRANSACTION_REFUSALS
    return codes | {None}


def _check_rows(read: TableRead, outcomes: list[Outcome]) -> Iterator[tuple[str, str]]:
    amounts: defaultdict[int, list[int]] = defaultdict(list)
    for row_id, amount in sorted(read.rows or []):
        amounts[row_id].append(amount)
    for outcome in outcomes:
        write, actual = outcome.write, amounts.pop(outcome.write.row_id, [])
        if write.transaction_mode in ("rollback", "read_only"):
            promise, states = "transaction", [False]
        elif outcome.error_code is None:
            promise, states = "confirmed_write", [True]
        elif outcome.error_code in (UNKNOWN_OUTCOME, CONNECTION_ERROR):
            promise, states = "unknown_write", [False, True]
        else:
            promise, states = "failed_write", [False]
        if actual not in (expected := [get_amounts(write, is_applied) for is_applied in states]):
            yield promise, f"{read.reader} read {actual}, expected one of {expected}: {outcome}"

    is_created = any(it.write.statement == "create" for it in outcomes)
    other_ids = set(range(0 if is_created else INITIAL_ROW_COUNT))
    other_ids -= {it.write.row_id for it in outcomes}
    if amounts != {row_id: [0] for row_id in other_ids}:
        yield "other_rows", f"{read.reader} read {dict(amounts)} from {read.table}"
    if is_created and read.rows == []:
        yield "other_rows", f"{read.reader} found {read.table} created without its rows"


def _check_coverage(rounds: list[Round]) -> Iterator[str]:
    for fault in set(FAULT_KINDS) - {it.fault for it in rounds if it.has_taken_effect()}:
        yield f"the fault {fault} affected no write"
    confirmed = [
        outcome.write
        for record in rounds
        for outcome in record.outcomes
        if outcome.error_code is None and outcome.write.transaction_mode in ("autocommit", "commit")
    ]
    names = {name for write in confirmed for name in (write.protocol, write.catalog)}
    for name in {*PROTOCOLS, *CATALOGS} - names:
        yield f"no write was confirmed for {name}"
