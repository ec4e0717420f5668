"""One function per promise. Each yields a description of every violation in a query's history."""

from collections.abc import Callable, Iterator

from shoal_faults.history import QueryHistory, measure_reachable_seconds
from shoal_faults.record import (
    BUSY,
    CANCELLED,
    DRIVER_LOST,
    RETRYABLE_ERRORS,
    UNAVAILABLE,
    UNKNOWN_QUERY,
    Audit,
    Exchange,
)

OUTCOME_DEADLINE_SECONDS = 60


def describe_exchange(exchange: Exchange) -> str:
    reply = (exchange.state, exchange.result_digest, exchange.error_code, exchange.error_message)
    return (
        f"{exchange.protocol} {exchange.operation} at node {exchange.node_id}"
        f" ({exchange.sent_micros} to {exchange.received_micros}): {' '.join(filter(None, reply))}"
    )


def check_single_identity(history: QueryHistory, _audit: Audit) -> Iterator[str]:
    """All replies name one ID, also for a repeated idempotency key, and one set of snapshots."""
    query_ids = {exchange.query_id for exchange in history.exchanges if exchange.query_id}
    if len(query_ids) > 1:
        yield f"the query has the IDs {sorted(query_ids)}"
    snapshots = [exchange.snapshots for exchange in history.exchanges if exchange.snapshots]
    if other := next((other for other in snapshots if other != snapshots[0]), None):
        yield f"the snapshots changed from {snapshots[0]} to {other}"


def check_single_outcome(history: QueryHistory, _audit: Audit) -> Iterator[str]:
    """All nodes report the same outcome and rows, and no later reply says `running`."""
    outcomes = list(filter(Exchange.has_outcome, history.exchanges))
    views: list[tuple[list[Exchange], Callable[[Exchange], object]]] = [
        (outcomes, lambda reply: (reply.error_code, reply.error_message)),
        ([reply for reply in outcomes if reply.state], lambda reply: (reply.state, reply.driver)),
        ([reply for reply in outcomes if reply.result_digest], lambda reply: reply.result_digest),
    ]
    for replies, get_value in views:
        others = (reply for reply in replies if get_value(reply) != get_value(replies[0]))
        if other := next(others, None):
            yield f"{describe_exchange(replies[0])}, but {describe_exchange(other)}"
    for reply in history.exchanges if outcomes else []:
        if reply.state == "running" and reply.sent_micros > outcomes[0].received_micros:
            yield f"{describe_exchange(outcomes[0])}, but later {describe_exchange(reply)}"


def check_deadline(history: QueryHistory, _audit: Audit) -> Iterator[str]:
    """An accepted query has an outcome within 60 s of its first loss of a driver.

    No query of the workload needs that long, so without a loss the time runs from the accept.
    """
    if not history.accept:
        return
    if not history.first_outcome or not history.final_status:
        yield "the query was accepted and has no outcome"
        return
    loss_times = (loss.fault.started_micros for loss in history.driver_losses)
    start_micros = next(loss_times, history.accept.received_micros)
    end_micros = history.first_outcome.received_micros
    seconds = measure_reachable_seconds(start_micros, end_micros, history.faults)
    if seconds > OUTCOME_DEADLINE_SECONDS:
        yield f"the outcome took {seconds:.1f} s: {describe_exchange(history.first_outcome)}"


def check_replies(history: QueryHistory, _audit: Audit) -> Iterator[str]:
    """No node forgets an accepted query, hangs, or gives an error that clients cannot handle."""
    for reply in history.exchanges:
        is_request_error = reply.error_code is not None and not reply.has_outcome()
        is_failed_plan = history.is_new_submission(reply) and (
            history.is_caused_by_expiry(reply)
            or history.is_caused_by_timeout(reply, reply.sent_micros)
        )
        if is_request_error and reply.error_code not in RETRYABLE_ERRORS and not is_failed_plan:
            problem = "forgotten query" if reply.error_code == UNKNOWN_QUERY else "unexpected error"
            yield f"{problem}: {describe_exchange(reply)}"
        if reply.result_digest and not history.accept:
            yield f"rows without a query ID: {describe_exchange(reply)}"
        start_micros, end_micros = reply.sent_micros, reply.received_micros
        if reply.operation == "result" and history.first_outcome:
            start_micros = max(start_micros, history.first_outcome.received_micros)
        if end_micros - start_micros > OUTCOME_DEADLINE_SECONDS * 1e6:
            faults = history.faults
            seconds = measure_reachable_seconds(start_micros, end_micros, faults, reply.node_id)
            if seconds > OUTCOME_DEADLINE_SECONDS:
                yield f"no reply for {seconds:.1f} s: {describe_exchange(reply)}"


def check_admission(history: QueryHistory, _audit: Audit) -> Iterator[str]:
    """Only a new query is refused: no reattach or repeated key of an accepted one is."""
    for reply in history.exchanges:
        if reply.error_code == BUSY and not history.is_new_submission(reply):
            yield f"busy error for an accepted query: {describe_exchange(reply)}"


def check_failure_cause(history: QueryHistory, _audit: Audit) -> Iterator[str]:
    """A query fails only by its own error, a cancel, a timeout, a fault or an expiry."""
    status, query = history.final_status, history.query
    if not status:
        return
    if status.state == "succeeded":
        has_cause = query.expected_error_code is None
    elif status.state == "cancelled":
        cancels = (exchange for exchange in history.exchanges if exchange.operation == "cancel")
        has_cause = any(cancel.sent_micros < status.received_micros for cancel in cancels)
    elif status.error_code == CANCELLED:
        has_cause = history.is_caused_by_timeout(status, history.submitted_micros)
    elif status.error_code == DRIVER_LOST:
        has_cause = bool(history.concurrent_faults)
    elif status.error_code == UNAVAILABLE:
        has_cause = history.is_failed_by_outage()
    else:
        is_intended = status.error_code == query.expected_error_code
        has_cause = is_intended or history.is_caused_by_expiry(status)
    if not has_cause:
        yield f"nothing explains {describe_exchange(status)}"


def check_dashboard(history: QueryHistory, _audit: Audit) -> Iterator[str]:
    """One new fault fails no dashboard query, whatever faults were in effect at its submit."""
    if history.query.is_long or history.is_failed_by_outage() or not history.should_succeed():
        return
    if len(history.new_faults) <= 1 and history.final_status and not history.has_succeeded():
        yield f"after the faults {history.new_faults}: {describe_exchange(history.final_status)}"


def check_durability(history: QueryHistory, audit: Audit) -> Iterator[str]:
    """The manifest is stored before any client sees the outcome, and new nodes can serve it."""
    if not history.accept or not history.first_outcome or not history.final_status:
        return
    modified_micros = audit.manifest_modified_micros.get(history.accept.query_id or "")
    if modified_micros is None:
        yield f"the manifest {history.final_status.manifest_url} does not exist"
    elif modified_micros > history.first_outcome.received_micros:
        first_outcome = describe_exchange(history.first_outcome)
        yield f"the manifest was written at {modified_micros}, after {first_outcome}"
    replies = [reply for reply in history.exchanges if reply.sent_micros >= audit.replaced_micros]
    has_rows = any(reply.result_digest for reply in replies)
    is_success = history.final_status.state == "succeeded"
    if not any(map(Exchange.has_final_state, replies)) or (is_success and not has_rows):
        yield f"new nodes did not serve the outcome: {list(map(describe_exchange, replies))}"


QUERY_CHECKS: dict[str, Callable[[QueryHistory, Audit], Iterator[str]]] = {
    "single_identity": check_single_identity,
    "single_outcome": check_single_outcome,
    "deadline": check_deadline,
    "replies": check_replies,
    "admission": check_admission,
    "failure_cause": check_failure_cause,
    "dashboard": check_dashboard,
    "durability": check_durability,
}
