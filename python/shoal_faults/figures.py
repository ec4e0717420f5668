"""The figures of a run: what it exercised, what succeeded, and how fast drivers were replaced."""

import math
from collections import Counter, defaultdict
from typing import Any

from shoal_faults.check import count_successes, count_takeovers, group_by_driver_loss
from shoal_faults.history import QueryHistory, build_histories
from shoal_faults.record import BUSY, MICROS_PER_SECOND, Record

PERCENTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}
#: A driver that is replaced during one of these faults is still alive.
NON_FATAL_KINDS = {
    "pause",
    "slow",
    "store_partition",
    "peer_partition",
    "group_partition",
    "zone_partition",
}
TAKEOVER_GOAL_MICROS = 2 * MICROS_PER_SECOND


def compute_figures(record: Record) -> dict[str, Any]:
    histories = [history for history in build_histories(record) if history.accept]
    orphaned = [history for history in histories if history.driver_losses]
    losses = [loss for history in orphaned for loss in history.driver_losses]
    takeover_micros: defaultdict[str, list[int]] = defaultdict(list)
    for loss in losses:
        if loss.replaced_micros:
            delay_micros = loss.replaced_micros - loss.fault.started_micros
            takeover_micros[loss.fault.kind].append(delay_micros)
    outcome_micros = [
        history.first_outcome.received_micros - history.driver_losses[0].fault.started_micros
        for history in orphaned
        if history.first_outcome
    ]
    groups = group_by_driver_loss(histories) | {
        "dashboard": [history for history in histories if not history.query.is_long],
        "dashboard_met_a_fault": [h for h in histories if h.new_faults and not h.query.is_long],
        "dashboard_lost_a_driver": [history for history in orphaned if not history.query.is_long],
    }
    long_query_micros = [
        history.first_outcome.received_micros - history.accept.received_micros
        for history in histories
        if history.query.is_long and history.accept and history.first_outcome
    ]
    reads = [exchange for exchange in record.exchanges if exchange.result_digest]
    return {
        "query_count": len(record.queries),
        "accepted_count": len(histories),
        "exchange_count": len(record.exchanges),
        "result_reads": Counter(exchange.protocol for exchange in reads),
        "result_encodings": Counter(exchange.encoding for exchange in reads),
        "refusals": Counter(it.protocol for it in record.exchanges if it.error_code == BUSY),
        "outcomes": Counter(map(_describe_outcome, histories)),
        "outcomes_after_a_loss": Counter(map(_describe_outcome, orphaned)),
        "faults": Counter(fault.kind for fault in record.faults),
        "restart_disks": Counter(fault.mode for fault in record.faults if fault.kind == "kill"),
        "expiry_count": len(record.expiries),
        "takeover_count": count_takeovers(histories),
        "two_live_drivers_count": sum(len(takeover_micros.get(k, [])) for k in NON_FATAL_KINDS),
        "driver_losses": Counter(loss.fault.kind for loss in losses),
        "successes": {name: "{} of {}".format(*count_successes(g)) for name, g in groups.items()},
        "seconds_to_new_driver": {k: _summarize_durations(v) for k, v in takeover_micros.items()},
        "new_driver_within_2_seconds": {
            kind: f"{sum(micros <= TAKEOVER_GOAL_MICROS for micros in delays)} of {len(delays)}"
            for kind, delays in takeover_micros.items()
        },
        "seconds_from_loss_to_outcome": _summarize_durations(outcome_micros),
        "seconds_of_long_queries": _summarize_durations(long_query_micros),
    }


def _describe_outcome(history: QueryHistory) -> str:
    status = history.final_status
    return " ".join(filter(None, (status.state, status.error_code))) if status else "none"


def _summarize_durations(durations_micros: list[int]) -> dict[str, float]:
    seconds = sorted(round(micros / MICROS_PER_SECOND, 2) for micros in durations_micros)
    ranks = {name: math.ceil(share * len(seconds)) for name, share in PERCENTILES.items()}
    return {"count": len(seconds)} | {name: seconds[n - 1] for name, n in ranks.items() if n}
