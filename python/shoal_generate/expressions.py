"""Scalar, aggregate and window expressions that mean the same in PostgreSQL and DuckDB.

Every value is exact, so it can be compared, grouped or joined on further up in the query.
"""

import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from shoal_generate.decisions import Chooser
from shoal_generate.tables import TEXTS, Type


@dataclass(frozen=True)
class Expression:
    sql: str
    type: Type


Scope = Sequence[Expression]
Templates = Mapping[Type, Sequence[str]]
SubqueryGenerator = Callable[[Type], str]

COMPARISONS = ("=", "<", ">", "<=", ">=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM")

_TYPE_WEIGHTS = dict(zip(Type, (8, 3, 2, 1, 1, 1, 1), strict=True))
# All decimals have one scale, because DuckDB rounds when it unifies two with 38 digits.
_LITERALS: Templates = {
    Type.INTEGER: ("1", "0", "2", "3", "5", "(-1)", "20"),
    Type.TEXT: [f"'{text}'" for text in TEXTS],
    Type.DECIMAL: ("1.00", "0.25", "(-2.00)", "3.50"),
    Type.FLOAT: ("1::float8", "0::float8", "0.25::float8", "7.75::float8"),
    Type.DATE: ("DATE '2023-12-25'", "DATE '2024-01-01'", "DATE '2024-02-29'"),
    Type.BOOLEAN: ("true", "false"),
    Type.TIMESTAMP: ("TIMESTAMP '2024-01-01'", "TIMESTAMP '2023-12-31 05:59:59.999999'"),
}

# In a template, `$INTEGER` is an operand of that type, `$SAME` is one of the result's type, `$ANY`
# is one of a type drawn once for the template, `$LITERAL` is a constant of that drawn type, and
# `$COMPARE` is a comparison operator.
_PLACEHOLDER = re.compile(r"\$([A-Z]+)")
_GENERIC_FUNCTIONS = (
    "coalesce($SAME, $SAME)",
    "nullif($SAME, $SAME)",
    "CASE WHEN $BOOLEAN THEN $SAME ELSE $SAME END",
    "CASE WHEN $BOOLEAN THEN $SAME END",
)
_FUNCTIONS: Templates = {
    Type.INTEGER: (
        *("($SAME + $SAME)", "($SAME - $SAME)", "($SAME * 2)", "($SAME % 3)", "($SAME / 4)"),
        *("(- $SAME)", "abs($SAME)", "least($SAME, $SAME)", "length($TEXT)", "($DATE - $DATE)"),
        *("($DECIMAL)::bigint", "extract(month FROM $DATE)::integer"),
        *("extract(hour FROM $TIMESTAMP)::integer", "extract(isodow FROM $TIMESTAMP)::integer"),
    ),
    Type.TEXT: ("($SAME || $SAME)", "upper($SAME)", "substr($SAME, 1, 2)", "($INTEGER)::text"),
    Type.DECIMAL: (
        "($SAME + $SAME)",
        "($SAME - $INTEGER)",
        "($SAME * 3)",
        "round($SAME, 1)::numeric(20, 2)",
    ),
    Type.FLOAT: ("($SAME + $SAME)", "($SAME * 2)", "abs($SAME)", "($INTEGER)::float8"),
    Type.DATE: (
        *("($SAME + 7)", "greatest($SAME, $SAME)", "date_trunc('month', $SAME)::date"),
        "($TIMESTAMP)::date",
    ),
    Type.TIMESTAMP: (
        *("($SAME + INTERVAL '1 month')", "($SAME - INTERVAL '90 minutes')", "($DATE)::timestamp"),
        *("date_trunc('day', $SAME)", "date_trunc('week', $SAME)", "least($SAME, $SAME)"),
    ),
    Type.BOOLEAN: (
        *["($ANY $COMPARE $LITERAL)", "($ANY $COMPARE $ANY)"] * 4,
        *["($SAME AND $SAME)", "($SAME OR $SAME)", "(NOT $SAME)"] * 2,
        *("($ANY IS NULL)", "($ANY IS NOT NULL)", "($SAME IS NOT TRUE)"),
        *("($ANY IN ($LITERAL, $ANY))", "($ANY NOT IN ($LITERAL, $LITERAL))"),
        "($ANY IN ($LITERAL, $LITERAL, $LITERAL, $LITERAL))",
        *("($ANY BETWEEN $LITERAL AND $ANY)", "($INTEGER $COMPARE $DECIMAL)"),
        "($DATE $COMPARE $TIMESTAMP)",
        *("($TEXT LIKE 'a%')", "($TEXT NOT LIKE '%b')"),
    ),
}
# `$FILTER` marks the end of the call, where the `FILTER` and `OVER` clauses go.
_AGGREGATES: Templates = {
    Type.INTEGER: (
        *("count(*)$FILTER", "count($ANY)$FILTER", "(sum($SAME)$FILTER)::bigint"),
        *("min($SAME)$FILTER", "max($SAME)$FILTER", "floor(avg($SAME)$FILTER)::bigint"),
        *("count(DISTINCT $ANY)$FILTER", "(sum(DISTINCT $SAME)$FILTER)::bigint"),
    ),
    Type.TEXT: ("min($SAME)$FILTER", "max($SAME)$FILTER"),
    Type.DECIMAL: ("sum($SAME)$FILTER", "min($SAME)$FILTER", "sum(DISTINCT $SAME)$FILTER"),
    Type.FLOAT: ("sum($SAME)$FILTER", "max($SAME)$FILTER", "floor(avg($SAME)$FILTER)"),
    Type.DATE: ("min($SAME)$FILTER", "max($SAME)$FILTER"),
    Type.TIMESTAMP: ("min($SAME)$FILTER", "max($SAME)$FILTER"),
    Type.BOOLEAN: ("bool_and($SAME)$FILTER", "bool_or($SAME)$FILTER"),
}
_PEER_FRAMES = (
    "",
    " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    " RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    " GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW",
)
_OFFSET_FRAMES = (
    " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING",
    " RANGE BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
)
_ROW_FRAMES = (
    " ROWS UNBOUNDED PRECEDING",
    " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
    " ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING",
    " ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
)
DIRECTIONS = ("", " DESC", " NULLS FIRST", " DESC NULLS LAST")


def join_sql(expressions: Scope) -> str:
    return ", ".join(expression.sql for expression in expressions)


class ExpressionGenerator:
    """Generates expressions over the columns of `scope`, which must not be empty."""

    def __init__(
        self, chooser: Chooser, scope: Scope, generate_subquery: SubqueryGenerator | None = None
    ) -> None:
        self._chooser = chooser
        self._scope = scope
        self._generate_subquery = generate_subquery

    def choose_type(self) -> Type:
        types = [type_ for type_ in Type if any(column.type == type_ for column in self._scope)]
        return self._chooser.choose(types, [_TYPE_WEIGHTS[type_] for type_ in types])

    def generate_literal(self, type_: Type) -> str:
        if self._chooser.choose_bool(0.06):
            return f"NULL::{type_.value}"
        return self._chooser.choose(_LITERALS[type_])

    def generate_column(self, type_: Type) -> str:
        """Return a column of `type_`, or a literal if the scope has none."""
        columns = [column.sql for column in self._scope if column.type == type_]
        return self._chooser.choose(columns) if columns else self.generate_literal(type_)

    def generate_scalar(self, type_: Type, depth: int = 2) -> str:
        def generate() -> str:
            is_boolean = type_ == Type.BOOLEAN
            weights = {"column": 1 if is_boolean else 12, "literal": 0.2 if is_boolean else 1}
            if depth > 0:
                weights["function"] = 12 if is_boolean else 5
                if self._generate_subquery:
                    weights["subquery"] = 5 if is_boolean else 0.7
            kind = self._chooser.choose_weighted(weights)
            if kind == "subquery" and self._generate_subquery:
                return self._generate_subquery(type_)
            if kind == "function":
                template = self._chooser.choose([*_FUNCTIONS[type_], *_GENERIC_FUNCTIONS])
                return self._fill_template(template, type_, depth - 1)
            return (self.generate_column if kind == "column" else self.generate_literal)(type_)

        return self._chooser.nest("scalar", generate)

    def generate_key(self) -> Expression:
        """Return an expression to group or sort by. A constant would be read as a position."""
        column = self._chooser.choose(self._scope)
        if column.type == Type.INTEGER and self._chooser.choose_bool(0.15):
            return Expression(f"({column.sql} % 4)", column.type)
        return column

    def generate_ordering(self, keys: Sequence[str]) -> str:
        sort_keys = self._chooser.nest(
            "ordering", lambda: [key + self._chooser.choose(DIRECTIONS) for key in keys]
        )
        return "ORDER BY " + ", ".join(sort_keys)

    def generate_aggregate(self, type_: Type, window: str = "") -> str:
        templates = [text for text in _AGGREGATES[type_] if not (window and "DISTINCT" in text)]
        template = self._chooser.choose(templates)
        condition = " FILTER (WHERE $BOOLEAN)" if self._chooser.choose_bool(0.12) else ""
        return self._fill_template(template.replace("$FILTER", condition + window), type_, 1)

    def generate_peer_window(self) -> Expression:
        """Return a window function that gives rows that tie the same value."""
        partitioning = self._generate_partitioning()
        keys = self._chooser.repeat(0, 2, self.generate_key)
        ordering = self.generate_ordering([key.sql for key in keys]) if keys else ""
        if self._chooser.choose_bool(0.3):
            function = self._chooser.choose(("rank", "dense_rank"))
            return Expression(f"{function}() OVER ({partitioning}{ordering})", Type.INTEGER)
        has_offsets = [key.type for key in keys] == [Type.INTEGER]
        frames = _PEER_FRAMES + _OFFSET_FRAMES if has_offsets else _PEER_FRAMES
        window = f" OVER ({partitioning}{ordering}{self._chooser.choose(frames) if keys else ''})"
        type_ = self.choose_type()
        return Expression(self.generate_aggregate(type_, window), type_)

    def generate_row_window(self) -> Expression:
        """Return a window function of row positions. It sorts by all columns of the scope."""
        columns = self._chooser.choose_permutation([column.sql for column in self._scope])
        window = self._generate_partitioning() + self.generate_ordering(columns)
        frame = self._chooser.choose(_ROW_FRAMES)
        type_ = self.choose_type()
        if self._chooser.choose_bool(0.3):
            return Expression(self.generate_aggregate(type_, f" OVER ({window}{frame})"), type_)
        argument = self.generate_column(type_)
        functions = (
            Expression(f"row_number() OVER ({window})", Type.INTEGER),
            Expression(f"ntile(3) OVER ({window})", Type.INTEGER),
            Expression(f"lag({argument}) OVER ({window})", type_),
            Expression(f"lead({argument}, 2) OVER ({window})", type_),
            Expression(f"first_value({argument}) OVER ({window}{frame})", type_),
            Expression(f"last_value({argument}) OVER ({window}{frame})", type_),
            Expression(f"nth_value({argument}, 2) OVER ({window}{frame})", type_),
        )
        return self._chooser.choose(functions, (3, 1, 1, 1, 1, 1, 1))

    def _generate_partitioning(self) -> str:
        keys = self._chooser.repeat(0, 2, self.generate_key)
        return f"PARTITION BY {join_sql(keys)} " if keys else ""

    def _fill_template(self, template: str, result_type: Type, depth: int) -> str:
        types = {"SAME": result_type, "ANY": self.choose_type(), **Type.__members__}

        def generate_operand(placeholder: re.Match[str]) -> str:
            if placeholder[1] == "COMPARE":
                return self._chooser.choose(COMPARISONS)
            if placeholder[1] == "LITERAL":
                return self.generate_literal(types["ANY"])
            return self.generate_scalar(types[placeholder[1]], depth)

        return _PLACEHOLDER.sub(generate_operand, template)
