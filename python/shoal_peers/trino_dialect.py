"""Translates the mixed benchmark's PostgreSQL queries for Trino."""

import re
from functools import cache

import sqlglot
from sqlglot import exp

TIMESTAMP_PATTERN = re.compile(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d")
DATE_COLUMN_SUFFIX = "_date"
NULLABLE_KEY = "carrier_id"
"""The lake's only join key that has NULLs."""


@cache
def translate_query(sql: str) -> str:
    """Trino has no exact percentiles, so it gets the cheaper `approx_percentile`."""
    return sqlglot.parse_one(sql, read="postgres").transform(_adapt_expression).sql("trino")


def is_approximated(sql: str) -> bool:
    return sqlglot.parse_one(sql, read="postgres").find(exp.PercentileCont) is not None


def _adapt_expression(node: exp.Expr) -> exp.Expr:
    """Rewrite what SQLGlot would leave with another meaning, or with none."""
    match node:
        case exp.Literal(parent=exp.Predicate()) if TIMESTAMP_PATTERN.fullmatch(node.name):
            return exp.cast(node, "timestamp")
        case exp.Column(table=str(table)) if table and node.name in _list_using_columns(node):
            return exp.column(node.this)
        case exp.NullSafeEQ() if node.left.name == NULLABLE_KEY:
            # Trino 434 would compare all pairs of rows. No ID is negative.
            return exp.func("coalesce", node.left, "-1").eq(exp.func("coalesce", node.right, "-1"))
        case exp.NullSafeEQ():
            return node.left.eq(node.right)
        case exp.Avg():
            # Trino rounds the mean of decimals to their scale.
            return exp.Avg(this=exp.cast(node.this.transform(_adapt_expression), "double"))
        case exp.Extract(expression=exp.Sub() as difference) if node.name.upper() == "EPOCH":
            end, start = (_convert_to_epoch(it) for it in difference.iter_expressions())
            return exp.paren(end - start)
        case exp.Extract() if node.name.upper() == "EPOCH":
            return _convert_to_epoch(node.expression)
        case exp.Extract() if node.name.upper() == "DOW":
            # Trino's Sunday is 7.
            return exp.paren(node.copy() % 7)
        case exp.Sub() if all(
            it.name.endswith(DATE_COLUMN_SUFFIX) for it in node.iter_expressions()
        ):
            return exp.DateDiff(this=node.left, expression=node.right, unit=exp.var("DAY"))
    return node


def _convert_to_epoch(timestamp: exp.Expr) -> exp.Anonymous:
    """SQLGlot would add a cast that rounds to milliseconds."""
    return exp.Anonymous(this="to_unixtime", expressions=[timestamp])


def _list_using_columns(column: exp.Column) -> list[str]:
    """Return the `USING` columns of the query of `column`, which Trino refuses with a qualifier."""
    joins = column.parent_select.args.get("joins") if column.parent_select else None
    return [name.name for join in joins or [] for name in join.args.get("using") or []]
