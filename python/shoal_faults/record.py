"""The record of a run: one JSON line per event. All times are Unix microseconds."""

import hashlib
import json
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, get_args

RECORD_FILE = "record.jsonl"
MICROS_PER_SECOND = 1_000_000

#: The `error_code` of an exchange whose connection was refused, broke or timed out.
CONNECTION_ERROR = "connection"
BUSY = "53000"
UNAVAILABLE = "58030"
CANCELLED = "57014"
DRIVER_LOST = "57P02"
SHUTDOWN = "57P01"
UNKNOWN_QUERY = "42704"
MISSING_FILE = "58P01"
#: Errors that say nothing about a query's outcome: the client repeats its request.
RETRYABLE_ERRORS = frozenset({CONNECTION_ERROR, UNAVAILABLE, BUSY, "53300"})
#: The outcome of a pooled client's query that returned the expected number of rows.
CORRECT_ROWS = "correct"
#: Bursts have indexes of their own, so that they do not change the other queries of a seed.
FIRST_BURST_INDEX = 1_000_000_000

Protocol = Literal["postgres", "http", "flight"]
PROTOCOLS: tuple[Protocol, ...] = get_args(Protocol)
#: How rows are requested. `ticket` is a reattach with the Flight ticket from the submit.
Encoding = Literal["text", "binary", "json", "csv", "arrow", "statement", "ticket"]
Operation = Literal["submit", "status", "result", "cancel"]
FaultKind = Literal[
    "kill",
    "pause",
    "slow",
    "drain",
    "cache_corruption",
    "store_partition",
    "peer_partition",
    "group_partition",
    "zone_partition",
    "cluster_restart",
    "store_outage",
    "power_loss",
    "full_disk",
]
Rows = list[list[str | None]]


def get_micros() -> int:
    return time.time_ns() // 1000


@dataclass(frozen=True)
class Query:
    """What a client intends to run. `index` links it to its exchanges."""

    index: int
    template: str
    sql: str
    is_long: bool = False
    #: The last column depends on `random()`, so it differs between two drivers' results.
    has_random_column: bool = False
    expected_error_code: str | None = None
    idempotency_key: str | None = None
    statement_timeout_millis: int | None = None


@dataclass(frozen=True)
class Exchange:
    """One request and its reply.

    A PostgreSQL or Flight SQL query is two exchanges: a `submit` that ends with the ID, and a
    `result`. With a `state`, the error fields are the status document's; without, the request's.
    """

    query_index: int
    operation: Operation
    protocol: Protocol
    node_id: str
    sent_micros: int
    received_micros: int
    query_id: str | None = None
    state: str | None = None
    driver: str | None = None
    snapshots: dict[str, str] | None = None
    manifest_url: str | None = None
    error_code: str | None = None
    error_message: str | None = None
    result_digest: str | None = None
    encoding: Encoding | None = None

    def has_final_state(self) -> bool:
        return self.state not in (None, "running")

    def has_outcome(self) -> bool:
        """Return whether the reply states how the query ended."""
        is_saved_error = self.error_code not in {None, UNKNOWN_QUERY, *RETRYABLE_ERRORS}
        is_saved_error = is_saved_error and self.operation == "result"
        return self.has_final_state() or self.result_digest is not None or is_saved_error


@dataclass(frozen=True)
class Result:
    """Rows in PostgreSQL's text format. Each distinct result is recorded once."""

    digest: str
    column_count: int
    rows: Rows


@dataclass(frozen=True)
class Fault:
    """A fault of the nodes `node_ids`, or of the store. It was in effect by `started_micros`."""

    kind: FaultKind
    node_ids: list[str]
    started_micros: int
    ended_micros: int
    mode: str | None = None


@dataclass(frozen=True)
class Expiry:
    """A snapshot expiry, and the names of the deleted files that queries may still read."""

    started_micros: int
    ended_micros: int
    file_names: list[str]


@dataclass(frozen=True)
class NodeStart:
    """From `started_micros`, only this node answered at `http_address`."""

    node_id: str
    http_address: str
    started_micros: int


@dataclass(frozen=True)
class NodeExit:
    """The end of a node's process. `expected_status` is None if the suite did not end it."""

    node_id: str
    exited_micros: int
    status: int
    expected_status: int | None
    panic_lines: list[str]


@dataclass(frozen=True)
class Recovery:
    """The ledger after the load and the faults have ended."""

    active_query_ids: list[str]


@dataclass(frozen=True)
class PooledClient:
    """How often the queries of a client that reuses connections had each outcome or error code."""

    validation_sql: str | None
    outcome_counts: dict[str, int]


@dataclass(frozen=True)
class CarelessQuery:
    """A query that must fail, and the result files that it left in the ledger."""

    sql: str
    expected_error_code: str
    error_code: str | None
    remaining_file_names: list[str]


@dataclass(frozen=True)
class Audit:
    """When each manifest was written, by the stand-in's files, and when all nodes were new."""

    manifest_modified_micros: dict[str, int]
    replaced_micros: int


Event = (
    Query
    | Exchange
    | Result
    | Fault
    | Expiry
    | NodeStart
    | NodeExit
    | Recovery
    | PooledClient
    | CarelessQuery
    | Audit
)


@dataclass
class Record:
    """The events of a run, by type."""

    queries: list[Query] = field(default_factory=list)
    exchanges: list[Exchange] = field(default_factory=list)
    results: dict[str, Result] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)
    expiries: list[Expiry] = field(default_factory=list)
    node_starts: list[NodeStart] = field(default_factory=list)
    node_exits: list[NodeExit] = field(default_factory=list)
    pooled_clients: list[PooledClient] = field(default_factory=list)
    careless_queries: list[CarelessQuery] = field(default_factory=list)
    recovery: Recovery | None = None
    audit: Audit | None = None


def read_record(path: Path) -> Record:
    """A last line that is still being written is skipped. A fault's last line counts."""
    record = Record()
    with path.open(encoding="utf-8") as lines:
        for fields in (json.loads(line) for line in lines if line.endswith("\n")):
            match fields.pop("type"):
                case "Query":
                    record.queries.append(Query(**fields))
                case "Exchange":
                    record.exchanges.append(Exchange(**fields))
                case "Result":
                    record.results[fields["digest"]] = Result(**fields)
                case "Fault":
                    record.faults.append(Fault(**fields))
                case "Expiry":
                    record.expiries.append(Expiry(**fields))
                case "NodeStart":
                    record.node_starts.append(NodeStart(**fields))
                case "Recovery":
                    record.recovery = Recovery(**fields)
                case "NodeExit":
                    record.node_exits.append(NodeExit(**fields))
                case "PooledClient":
                    record.pooled_clients.append(PooledClient(**fields))
                case "CarelessQuery":
                    record.careless_queries.append(CarelessQuery(**fields))
                case "Audit":
                    record.audit = Audit(**fields)
                case other:
                    raise ValueError(f"{path} has an event of the unknown type {other!r}")
    faults = {(fault.kind, fault.started_micros, *fault.node_ids): fault for fault in record.faults}
    record.faults = list(faults.values())
    return record


class Recorder:
    """Appends events to a file. Safe to use from several threads and processes."""

    def __init__(self, path: Path, recorded_digests: Iterable[str] = ()) -> None:
        # Each line is one unbuffered write in append mode, so no two lines interleave.
        self._file = path.open("ab", buffering=0)
        self._digests = set(recorded_digests)

    def add_event(self, event: Event) -> None:
        line = json.dumps({"type": type(event).__name__, **vars(event)})
        self._file.write(f"{line}\n".encode())

    def add_result(self, column_count: int, rows: Rows) -> str:
        """Record the rows unless equal ones are recorded, and return their digest."""
        digest = hashlib.sha256(json.dumps([column_count, rows]).encode()).hexdigest()[:32]
        if digest not in self._digests:
            self.add_event(Result(digest, column_count, rows))
            self._digests.add(digest)
        return digest

    def close(self) -> None:
        self._file.close()
