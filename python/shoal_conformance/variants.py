"""Rewrites a query to others, whose results are all valid results of it.

They show what SQL leaves open in a result: PostgreSQL's own answers to them differ there.
"""

import re
from collections.abc import Iterator

SHUFFLE_COUNT = 16
ORDER_BY = re.compile(r"\border\s+by\b", re.IGNORECASE)
DERIVED_TABLE = re.compile(r"\b(?:from|join)\s*(\(\s*\))", re.IGNORECASE)


def _mask_nested_text(sql: str) -> str:
    """Return `sql` with spaces for its strings and for the contents of its parentheses."""
    depth, characters = 0, []
    for character in re.sub(r"'[^']*'", lambda string: " " * len(string[0]), sql):
        depth -= character == ")"
        characters.append(" " if depth else character)
        depth += character == "("
    return "".join(characters)


def has_outer_order(sql: str) -> bool:
    return ORDER_BY.search(_mask_nested_text(sql)) is not None


def list_tie_breaks(sql: str, column_count: int) -> Iterator[str]:
    """If `sql` ends with `ORDER BY`, yield it with its ties in ascending and descending order."""
    has_limit = re.search(r"(?i)\b(limit|offset|fetch|distinct\s+on)\b", _mask_nested_text(sql))
    if has_outer_order(sql) and not has_limit:
        for direction in ("ASC", "DESC"):
            yield sql + "".join(f", {index + 1} {direction}" for index in range(column_count))


def list_shuffles(sql: str) -> list[str]:
    """Return `sql` with the rows of its derived tables in several pseudorandom orders."""
    orders = (f"md5(row_number() OVER () || '{seed}')" for seed in range(SHUFFLE_COUNT))
    return list(dict.fromkeys(_reorder_derived_tables(sql, order) for order in orders))


def _reorder_derived_tables(sql: str, row_order: str) -> str:
    """Sort each unordered subquery in the outermost `FROM` of `sql` by `row_order`."""
    for match in reversed(list(DERIVED_TABLE.finditer(_mask_nested_text(sql)))):
        start, end = match.span(1)
        subquery = sql[start:end]
        if re.match(r"(?i)\(\s*select\b", subquery) and not ORDER_BY.search(subquery):
            sql = f"{sql[:start]}(SELECT * FROM {subquery} ORDER BY {row_order}){sql[end:]}"
    return sql
