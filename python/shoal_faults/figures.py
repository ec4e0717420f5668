"""The figures of a run: what it exercised, what succeeded, and how fast drivers were replaced."""

import math
from collections import Counter, defaultdict
from typing import Any

from shoal_faults.check import count_successes
from shoal_faults.history import QueryHistory, build_histories
from shoal_faults.record import MICROS_PER_SECOND, Record

PERCENTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}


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
    groups = {"all": histories, "lost_a_driver": orphaned}
    return {
        "query_count": len(record.queries),
        "accepted_count": len(histories),
        "exchange_count": len(record.exchanges),
        "result_read_count": sum(1 for exchange in record.exchanges if exchange.result_digest),
        "outcomes": Counter(map(_describe_outcome, histories)),
        "faults": Counter(fault.kind for fault in record.faults),
        "driver_losses": Counter(loss.fault.kind for loss in losses),
        "successes": {name: "{} of {}".format(*count_successes(g)) for name, g in groups.items()},
        "seconds_to_new_driver": {k: _summarize_durations(v) for k, v in takeover_micros.items()},
        "seconds_from_loss_to_outcome": _summarize_durations(outcome_micros),
    }


def _describe_outcome(history: QueryHistory) -> str:
    status = history.final_status
    return " ".join(filter(None, (status.state, status.error_code))) if status else "none"


def _summarize_durations(durations_micros: list[int]) -> dict[str, float]:
    seconds = sorted(round(micros / MICROS_PER_SECOND, 2) for micros in durations_micros)
    ranks = {name: math.ceil(share * len(seconds)) for name, share in PERCENTILES.items()}
    return {"count": len(seconds)} | {name: seconds[n - 1] for name, n in ranks.items() if n}
