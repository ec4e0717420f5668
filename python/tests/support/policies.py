"""One check of a row filter and a mask, for any kind of table."""

import psycopg
import pyarrow as pa
import pytest

from support.local_nodes import PASSWORD, run_query
from support.protocols import query_all_protocols

ORDERS = pa.table(
    {"code": ["7", "hidden", "8", "hidden"], "card": ["hidden"] * 4, "tenant": [1, 2, 1, 3]}
)
MEMBERS = pa.table({"name": ["maria", "omar"], "tenant": [1, 2]})


def format_policy_users(*tables: str) -> str:
    """Return a configuration for `tables`, which have `ORDERS`. `db.members` has `MEMBERS`."""
    conditions = {
        "maria": "tenant IN (SELECT m.tenant FROM db.members m WHERE m.name = current_user)",
        "ann": "tenant = 1",
    }
    lines = []
    for user, condition in conditions.items():
        lines += [f"[users.{user}]", f'password = "{PASSWORD}"']
        lines += [f"tables = {list(tables)}", f"write_tables = {list(tables)}"]
        lines += [f'row_filters."{it}" = "{condition}"' for it in tables]
        lines += [f'column_masks."{it}.card" = "left(card, 1)"' for it in tables]
    return "\n".join(lines)


def check_policies(node: dict, table: str, version: int | None = None) -> None:
    """`node` has `format_policy_users` and may write. `version` is one with all of `ORDERS`."""
    sources = [table] if version is None else [table, f"{table} FOR VERSION AS OF {version}"]
    for user in ["maria", "ann"]:
        for source in sources:
            rows = run_query(node, f"SELECT code, card, tenant FROM {source} ORDER BY 1", user)
            assert rows == [("7", "h", 1), ("8", "h", 1)]
        for sql, expected in {
            f"SELECT count(*), max(tenant), max(card) FROM {table}": [(2, 1, "h")],
            f"SELECT code FROM {table} WHERE code::int > 7": [("8",)],
            f"SELECT code FROM {table} WHERE tenant = 2 OR card = 'hidden'": [],
        }.items():
            assert run_query(node, sql, user) == expected, sql
        for sql in ["TABLE db.members", f"EXPLAIN SELECT * FROM {table}", f"DROP TABLE {table}"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                run_query(node, sql, user)
    assert query_all_protocols(node, f"SELECT count(*) FROM {table}", "maria", PASSWORD) == {"2"}
