"""The record of a run of writes."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Literal, get_args

RECORD_FILE = "writes.json"
UNKNOWN_OUTCOME = "40003"
#: Each table starts with the row `(id, 0)` for each `id` below this.
INITIAL_ROW_COUNT = 16

Protocol = Literal["postgres", "http", "flight", "trino"]
Catalog = Literal["hadoop", "rest", "glue"]
Statement = Literal["insert", "update", "delete", "merge", "create", "replace"]
TransactionMode = Literal["autocommit", "commit", "rollback", "read_only"]
FaultKind = Literal["none", "repeated_requests", "ledger_copy", "reload", "lost_forward_reply"]
PROTOCOLS: tuple[Protocol, ...] = get_args(Protocol)
CATALOGS: tuple[Catalog, ...] = get_args(Catalog)
FAULT_KINDS: tuple[FaultKind, ...] = get_args(FaultKind)


@dataclass(frozen=True)
class Write:
    """It changes only the rows with `row_id`, and no other write of its table changes those."""

    catalog: Catalog
    table: str
    row_id: int
    statement: Statement
    protocol: Protocol
    transaction_mode: TransactionMode
    is_forwarded: bool


@dataclass(frozen=True)
class Outcome:
    """`error_code` is None if each statement of the write succeeded."""

    write: Write
    error_code: str | None = None
    error_message: str | None = None


@dataclass(frozen=True)
class TableRead:
    """The `(id, amount)` rows after all rounds. `rows` is None if the table does not exist."""

    table: str
    reader: str
    rows: list[list[int]] | None
    error_message: str | None = None


@dataclass
class Round:
    """Concurrent writes to new tables, under one fault."""

    fault: FaultKind
    has_repeated_requests: bool
    #: The requests that the fault repeated or held, or the running writes in the ledger's copy.
    affected_count: int = 0
    outcomes: list[Outcome] = field(default_factory=list)
    reads: list[TableRead] = field(default_factory=list)
    #: The requests by which the node on the ledger's copy tried to change the lake or a catalog.
    copy_requests: list[str] = field(default_factory=list)

    def has_taken_effect(self) -> bool:
        return self.fault == "none" or self.affected_count > 0


def save_rounds(directory: Path, rounds: list[Round]) -> None:
    (directory / RECORD_FILE).write_text(json.dumps([asdict(it) for it in rounds], indent=1))


def load_rounds(directory: Path) -> list[Round]:
    rounds = []
    for fields in json.loads((directory / RECORD_FILE).read_text()):
        outcomes = [Outcome(**it | {"write": Write(**it["write"])}) for it in fields["outcomes"]]
        reads = [TableRead(**it) for it in fields["reads"]]
        rounds.append(Round(**fields | {"outcomes": outcomes, "reads": reads}))
    return rounds
