"""Runs careless queries beside the bystanders, and checks how all of them fared."""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from zlib import crc32

import psycopg

from shoal_careless.bystanders import Observations, run_bystanders
from shoal_careless.clients import Session
from shoal_careless.environment import WatchedCluster
from shoal_careless.queries import Query
from shoal_careless.watchdog import measure_used_cores, read_peak_bytes, reset_peak_bytes
from shoal_check.client import CONNECTION_FAILURE, read_rows
from shoal_check.compare import TextRow

MAX_ANALYST_SECONDS = 1.0
IDLE_DELAY_SECONDS = 1.0
#: What a cluster without queries may use, for gossip and its periodic tasks.
MAX_IDLE_CORES = 0.2
SUCCESS = "00000"
BUSY = "53000"
RESUBMISSION_DELAY_SECONDS = 0.5
#: A query that is refused for this multiple of the timeout tests nothing, and is a violation.
MAX_REFUSAL_TIMEOUTS = 3
# Out of memory, past a limit, cancelled, and out of disk space.
CLEAR_ERRORS = ("53200", "54000", "57014", "58030")


@dataclass(frozen=True)
class Outcome:
    query: Query
    seconds: float
    sqlstate: str
    message: str = ""
    column_count: int = 0
    rows: Sequence[TextRow] = ()


@dataclass(frozen=True)
class Trial:
    outcomes: list[Outcome]
    bystanders: Observations
    #: The highest resident size of each node, or None if it died.
    peak_bytes: list[int | None]
    #: The CPU use of all nodes, from `IDLE_DELAY_SECONDS` after the last query has ended.
    idle_cores: float
    failed_query_ids: list[str]


def must_succeed(query: Query, query_count: int) -> bool:
    """An ordinary query that runs alone may be neither refused nor stopped."""
    return query.is_ordinary and query_count == 1


def run_trial(cluster: WatchedCluster, queries: Sequence[Query], timeout_seconds: float) -> Trial:
    """Run `queries` at once, as five users. Half end by a cancel, and half by a timeout."""
    failed_query_ids: list[str] = []
    end_times = []

    def run_query(index: int, query: Query) -> Outcome:
        node_index = index % len(cluster.nodes)
        dsn = cluster.get_dsn(node_index, f"careless{index % 5}")
        has_statement_timeout = crc32(query.name.encode()) % 2 == 0
        session = Session(
            dsn,
            timeout_seconds,
            has_statement_timeout,
            failed_query_ids,
            cluster.get_http_url(node_index),
            cluster.lake_directory,
        )
        start = time.monotonic()
        try:
            result = query.client(session, query.sql)
        except psycopg.Error as error:
            sqlstate = error.sqlstate or CONNECTION_FAILURE
            return Outcome(query, time.monotonic() - start, sqlstate, str(error))
        finally:
            end_times.append(time.monotonic())
        seconds = time.monotonic() - start
        return Outcome(query, seconds, SUCCESS, "", result.nfields, read_rows(result))

    def run_until_admitted(index: int, query: Query) -> Outcome:
        if must_succeed(query, len(queries)):
            return run_query(index, query)
        deadline = time.monotonic() + MAX_REFUSAL_TIMEOUTS * timeout_seconds
        while (outcome := run_query(index, query)).sqlstate == BUSY and time.monotonic() < deadline:
            time.sleep(RESUBMISSION_DELAY_SECONDS)
        return outcome

    pids = cluster.list_pids()
    for pid in pids:
        reset_peak_bytes(pid)
    with run_bystanders(cluster) as bystanders, ThreadPoolExecutor(len(queries)) as pool:
        outcomes = list(pool.map(run_until_admitted, range(len(queries)), queries))
    time.sleep(max(0, max(end_times) + IDLE_DELAY_SECONDS - time.monotonic()))
    peak_bytes = [read_peak_bytes(pid) for pid in pids]
    idle_cores = measure_used_cores(pids) if all(peak_bytes) else 0
    return Trial(outcomes, bystanders, peak_bytes, idle_cores, failed_query_ids)


def list_violations(trial: Trial) -> list[str]:
    """Return those that neither the machine's speed nor the rows decide."""
    violations = [f"node {index} died" for index, it in enumerate(trial.peak_bytes) if it is None]
    for outcome in trial.outcomes:
        allowed_errors = () if must_succeed(outcome.query, len(trial.outcomes)) else CLEAR_ERRORS
        if outcome.sqlstate not in (SUCCESS, *allowed_errors):
            violations.append(f"{outcome.query.name}: {outcome.sqlstate}: {outcome.message}")
    return violations + trial.bystanders.errors


def list_timing_violations(trial: Trial) -> list[str]:
    violations = [
        f"the analyst {user} waited {seconds:.2f} s"
        for user in ("small", "listing")
        if (seconds := max(trial.bystanders.seconds[user])) > MAX_ANALYST_SECONDS
    ]
    if trial.idle_cores > MAX_IDLE_CORES:
        violations.append(f"{trial.idle_cores:.2f} cores are in use after the end")
    return violations
