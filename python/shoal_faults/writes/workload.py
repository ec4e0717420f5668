"""The seeded writes of a round, their SQL, and their effect on the rows."""

from itertools import product
from random import Random

from shoal_faults.writes.record import (
    CATALOGS,
    PROTOCOLS,
    Catalog,
    FaultKind,
    Protocol,
    Statement,
    TransactionMode,
    Write,
)

NAMESPACE = "db"
#: The statements that a transaction of the PostgreSQL protocol supports.
STAGED_STATEMENTS: list[Statement] = ["insert", "create", "replace"]
#: Each protocol sends one statement of each list.
STATEMENT_GROUPS: list[list[Statement]] = [
    ["insert", "insert", "create", "create"],
    ["update", "delete", "merge", "replace"],
]
TRANSACTION_MODES: list[TransactionMode] = ["commit", "rollback", "read_only"]


def get_table_name(catalog: Catalog, name: str) -> str:
    """The Hadoop layout is the nodes' default catalog."""
    return f"{NAMESPACE}.{name}" if catalog == "hadoop" else f"{catalog}.{NAMESPACE}.{name}"


def generate_writes(round_index: int, fault: FaultKind, random: Random) -> list[Write]:
    """A round without a fault has each kind of transaction in each protocol."""
    cases: list[tuple[Statement, Protocol, TransactionMode]] = []
    if fault == "none":
        cases += [("insert", *it) for it in product(PROTOCOLS, TRANSACTION_MODES)]
        cases += [("replace", "postgres", "rollback")]
    else:
        for group in STATEMENT_GROUPS:
            statements = random.sample(group, len(group))
            cases += [(*it, "autocommit") for it in zip(statements, PROTOCOLS, strict=True)]
    cases += [(random.choice(STAGED_STATEMENTS), "postgres", "commit")]

    writes, offset = [], random.randrange(len(CATALOGS))
    for row_id, (statement, protocol, mode) in enumerate(cases):
        catalog, name = CATALOGS[(row_id + offset) % len(CATALOGS)], f"round_{round_index}"
        if statement == "create":
            # The REST server creates no tables.
            catalog, name = "hadoop" if catalog == "rest" else catalog, f"{name}_{row_id}"
        is_forwarded = fault == "lost_forward_reply" or random.random() < 0.5
        table = get_table_name(catalog, name)
        writes.append(Write(catalog, table, row_id, statement, protocol, mode, is_forwarded))
    return writes


def create_sql(write: Write) -> str:
    table, row_id = write.table, write.row_id
    new_rows = f"SELECT * FROM (VALUES ({row_id}, 1), ({row_id}, 2)) AS s(id, amount)"
    return {
        "insert": f"INSERT INTO {table} {new_rows}",
        "create": f"CREATE TABLE {table} AS {new_rows}",
        "replace": f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table} UNION ALL {new_rows}",
        "update": f"UPDATE {table} SET amount = amount + 1 WHERE id = {row_id}",
        "delete": f"DELETE FROM {table} WHERE id = {row_id}",
        "merge": f"MERGE INTO {table} t USING (VALUES ({row_id})) AS s(id) ON t.id = s.id"
        " WHEN MATCHED THEN UPDATE SET amount = t.amount + 1",
    }[write.statement]


def get_amounts(write: Write, is_applied: bool) -> list[int]:
    """Return the sorted `amount` of the rows with the write's `row_id`."""
    if not is_applied:
        return [] if write.statement == "create" else [0]
    return {
        "insert": [0, 1, 2],
        "create": [1, 2],
        "replace": [0, 1, 2],
        "update": [1],
        "delete": [],
        "merge": [1],
    }[write.statement]
