"""Scalar and aggregate expressions.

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

    @property
    def is_column(self) -> bool:
        return "(" not in self.sql


Scope = Sequence[Expression]
Templates = Mapping[Type, Sequence[str]]
SubqueryGenerator = Callable[[Type], str]

COMPARISONS = ("=", "<", ">", "<=", ">=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM")

_TYPE_WEIGHTS = dict(zip(Type, (8, 3, 2, 1, 1, 1, 1, 1), strict=True))
_LITERALS: Templates = {
    Type.INTEGER: ("1", "0", "2", "3", "5", "(-1)", "20"),
    Type.TEXT: [f"'{text}'" for text in TEXTS],
    Type.DECIMAL: ("1.00", "0.25", "(-2.00)", "3.50", "0.00"),
    Type.FLOAT: ("1::float8", "0::float8", "0.25::float8", "7.75::float8"),
    Type.DATE: ("DATE '2023-12-25'", "DATE '2024-01-01'", "DATE '2024-02-29'"),
    Type.BOOLEAN: ("true", "false"),
    Type.TIMESTAMP: ("TIMESTAMP '2024-01-01'", "TIMESTAMP '2023-12-31 05:59:59.999999'"),
    Type.TIMESTAMPTZ: (
        *("TIMESTAMPTZ '2024-03-10 02:30'", "TIMESTAMPTZ '2024-09-08'"),
        *("TIMESTAMPTZ '2024-11-03 01:30'", "TIMESTAMPTZ '2024-03-10 05:00+00'"),
    ),
}

# Each is 1, unless its volatile call is evaluated more than once for a row.
VOLATILE_CONSTANTS = (
    "coalesce(nullif(floor(random() * 2), 0), 1)::integer",
    "CASE floor(random() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 END",
    "(floor(random() * 2) = ANY (ARRAY[0, 1]))::integer",
)

# In a template, `$INTEGER` is an operand of that type, `$SAME` is one of the result's type, `$ANY`
# is one of a type drawn once for the template, `$LITERAL` is a constant of that drawn type, and
# `$COMPARE` is a comparison operator.
_PLACEHOLDER = re.compile(r"\$([A-Z]+)")
_GENERIC_FUNCTIONS = (
    "coalesce($SAME, $SAME)",
    "nullif($SAME, $SAME)",
    "CASE WHEN $BOOLEAN THEN $SAME ELSE $SAME END",
    "CASE WHEN $BOOLEAN THEN $SAME END",
    "(ARRAY[$SAME, $SAME])[2]",
)
# Their scales differ from row to row, so each is rounded, compared or printed.
_QUOTIENTS = (
    *("($DECIMAL / nullif($INTEGER, 0))", "($INTEGER / nullif($DECIMAL, 0) / 7)"),
    *("((ARRAY[$DECIMAL / 3, $DECIMAL])[1] / 7)", "((ROW($DECIMAL / 7, $INTEGER)).f1 / 3)"),
    *("(coalesce($DECIMAL / 300000, $INTEGER) * 3)", "($DECIMAL / 7 % 2 / 3)"),
)
# An optimiser may replace each operation with an operand, which has another type.
_IDENTITIES = tuple(
    f"(CASE WHEN $BOOLEAN THEN {operation} ELSE $DECIMAL * 1.19 END)"
    for operation in (
        *("coalesce($DECIMAL, 1.50) * 0.00", "0.0 * coalesce($INTEGER, 2)", "$DECIMAL * 1.0"),
        *("coalesce($INTEGER, 2) % 1.0", "$DECIMAL + 0.000"),
    )
)
_FUNCTIONS: Templates = {
    Type.INTEGER: (
        *("($SAME + $SAME)", "($SAME - $SAME)", "($SAME * 2)", "($SAME % 3)", "($SAME / 4)"),
        *("(- $SAME)", "abs($SAME)", "least($SAME, $SAME)", "length($TEXT)", "($DATE - $DATE)"),
        *("($DECIMAL)::bigint", "extract(month FROM $DATE)::integer"),
        *("extract(hour FROM $TIMESTAMP)::integer", "extract(isodow FROM $TIMESTAMP)::integer"),
        *("extract(hour FROM $TIMESTAMPTZ)::integer", "extract(day FROM $TIMESTAMPTZ)::integer"),
        *("($SAME * 0::bigint)", "(coalesce($SAME, 1) % 1)", "($SAME / 1)", "($SAME & 0::bigint)"),
        *("($SAME / nullif($SAME, 0))", "(ROW($DECIMAL, $SAME)).f2"),
        *(f"($SAME * {constant})" for constant in VOLATILE_CONSTANTS),
    ),
    Type.TEXT: (
        "($SAME || $SAME)",
        "upper($SAME)",
        "substr($SAME, 1, 2)",
        "($INTEGER)::text",
        *(f"{quotient}::text" for quotient in _QUOTIENTS + _IDENTITIES),
        "to_jsonb(ARRAY[$DECIMAL / 3, $INTEGER])::text",
        "(SELECT w::text FROM (SELECT $INTEGER AS a, $DECIMAL AS b) w)",
        "(SELECT to_jsonb(w)::text FROM (SELECT $DATE AS a, ($SAME)::text AS b) w)",
    ),
    Type.DECIMAL: (
        "($SAME + $SAME)",
        "($SAME - $INTEGER)",
        "($SAME * 3)",
        "round($SAME, 1)::numeric(20, 2)",
        *(f"round({quotient}, 2)" for quotient in _QUOTIENTS + _IDENTITIES),
    ),
    Type.FLOAT: ("($SAME + $SAME)", "($SAME * 2)", "abs($SAME)", "($INTEGER)::float8"),
    Type.DATE: (
        *("($SAME + 7)", "greatest($SAME, $SAME)", "date_trunc('month', $SAME)::date"),
        *("($TIMESTAMP)::date", "($TIMESTAMPTZ)::date"),
    ),
    Type.TIMESTAMP: (
        *("($SAME + INTERVAL '1 month')", "($SAME - INTERVAL '90 minutes')", "($DATE)::timestamp"),
        *("date_trunc('day', $SAME)", "date_trunc('week', $SAME)", "least($SAME, $SAME)"),
        *("($TIMESTAMPTZ)::timestamp", "($TIMESTAMPTZ AT TIME ZONE 'America/New_York')"),
    ),
    Type.TIMESTAMPTZ: (
        *("($SAME + INTERVAL '1 day')", "($SAME - INTERVAL '24 hours')", "($DATE)::timestamptz"),
        *("date_trunc('day', $SAME)", "date_trunc('hour', $SAME)", "($TIMESTAMP)::timestamptz"),
        *("($TIMESTAMP AT TIME ZONE 'America/Santiago')", "coalesce($SAME, $DATE)"),
        "greatest($SAME, $TIMESTAMP)",
    ),
    Type.BOOLEAN: (
        *["($ANY $COMPARE $LITERAL)", "($ANY $COMPARE $ANY)"] * 4,
        *["($SAME AND $SAME)", "($SAME OR $SAME)", "(NOT $SAME)"] * 2,
        *("($ANY IS NULL)", "($ANY IS NOT NULL)", "($SAME IS NOT TRUE)"),
        *("($ANY IN ($LITERAL, $ANY))", "($ANY NOT IN ($LITERAL, $LITERAL))"),
        "($ANY IN ($LITERAL, $LITERAL, $LITERAL, $LITERAL))",
        *("($ANY BETWEEN $LITERAL AND $ANY)", "($INTEGER $COMPARE $DECIMAL)"),
        *("($DATE $COMPARE $TIMESTAMP)", "($DATE $COMPARE $TIMESTAMPTZ)"),
        *("($TIMESTAMP $COMPARE $TIMESTAMPTZ)", "($DECIMAL / 3 * 3 $COMPARE $DECIMAL)"),
        *("($TEXT LIKE 'a%')", "($TEXT NOT LIKE '%b')"),
        "(ARRAY[$FLOAT, $FLOAT] $COMPARE ARRAY[$FLOAT, $FLOAT])",
        "(ARRAY[($TEXT)::text, $TEXT] $COMPARE ARRAY[($TEXT)::text])",
    ),
}
# `$FILTER` marks the end of the call, where the `FILTER` and `OVER` clauses go.
_AGGREGATES: Templates = {
    Type.INTEGER: (
        *("count(*)$FILTER", "count($ANY)$FILTER", "(sum($SAME)$FILTER)::bigint"),
        *("min($SAME)$FILTER", "max($SAME)$FILTER", "floor(avg($SAME)$FILTER)::bigint"),
        *("count(DISTINCT $ANY)$FILTER", "(sum(DISTINCT $SAME)$FILTER)::bigint"),
        *("bit_or($SAME)$FILTER", "(max(ARRAY[$SAME, $SAME])$FILTER)[2]"),
        "count(DISTINCT ARRAY[$FLOAT, $FLOAT])$FILTER",
    ),
    Type.TEXT: (
        *["min($SAME)$FILTER", "max($SAME)$FILTER"] * 2,
        "(min(ARRAY[$SAME, $SAME])$FILTER)[2]",
        *("(avg($DECIMAL)$FILTER / 3)::text", "(sum($DECIMAL / 7)$FILTER)::text"),
        # A few such intervals exceed 64 bits of nanoseconds.
        "(sum($INTEGER % 9 * INTERVAL '1 month -2 days 300000 hours')$FILTER)::text",
        "(avg($INTEGER % 9 * INTERVAL '1 day 300000 hours')$FILTER)::text",
    ),
    Type.DECIMAL: ("sum($SAME)$FILTER", "min($SAME)$FILTER", "sum(DISTINCT $SAME)$FILTER"),
    Type.FLOAT: ("sum($SAME)$FILTER", "max($SAME)$FILTER", "floor(avg($SAME)$FILTER)"),
    Type.DATE: ("min($SAME)$FILTER", "max($SAME)$FILTER"),
    Type.TIMESTAMP: ("min($SAME)$FILTER", "max($SAME)$FILTER"),
    Type.TIMESTAMPTZ: ("min($SAME)$FILTER", "max($SAME)$FILTER"),
    Type.BOOLEAN: ("bool_and($SAME)$FILTER", "bool_or($SAME)$FILTER"),
}
# Each direction and its opposite have indexes that differ only in the lowest bit.
DIRECTIONS = ("", " DESC", " NULLS FIRST", " DESC NULLS LAST")


def join_sql(expressions: Scope) -> str:
    return ", ".join(expression.sql for expression in expressions)


class ExpressionGenerator:
    """Generates expressions over the columns of `scope`, which must not be empty."""

    literals = _LITERALS
    functions = _FUNCTIONS
    generic_functions: Sequence[str] = _GENERIC_FUNCTIONS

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
            return self.generate_null(type_)
        return self._chooser.choose(self.literals[type_])

    def generate_null(self, type_: Type) -> str:
        return f"NULL::{type_.value}"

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
                templates = [*self.functions[type_], *self.generic_functions]
                # PostgreSQL does not match a subquery's expression with a computed grouping key.
                if not all(column.is_column for column in self._scope):
                    templates = [it for it in templates if "FROM (SELECT" not in it]
                template = self._chooser.choose(templates)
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
        # PostgreSQL allows no aggregate in the filter of a window function.
        has_filter = self._chooser.choose_bool(0.12) and all(it.is_column for it in self._scope)
        condition = " FILTER (WHERE $BOOLEAN)" if has_filter else ""
        return self._fill_template(template.replace("$FILTER", condition + window), type_, 1)

    def generate_concatenation(self, value: str, ordering: str = "", window: str = "") -> str:
        """Return the digest of an aggregate of `value` that depends on the order of its rows."""
        calls = (
            f"string_agg(({value})::text, ','{ordering}){window}",
            f"array_to_string(array_agg(({value})::text{ordering}){window}, ',', '?')",
        )
        return f"md5({self._chooser.choose(calls)})"

    def generate_ordered_aggregate(self) -> Expression:
        value = self.generate_column(self._chooser.choose((Type.INTEGER, Type.TEXT)))
        template = self._chooser.choose(("{}", "ARRAY[{}]", "ROW({}, 0)"), (4, 1, 1))
        keys = [template.format(key.sql) for key in self._chooser.repeat(0, 2, self.generate_key)]
        ordering = self.generate_ordering([*keys, f"({value})::text"])
        return Expression(self.generate_concatenation(value, f" {ordering}"), Type.TEXT)

    def _fill_template(self, template: str, result_type: Type, depth: int) -> str:
        types = {"SAME": result_type, "ANY": self.choose_type(), **Type.__members__}

        def generate_operand(placeholder: re.Match[str]) -> str:
            if placeholder[1] == "COMPARE":
                return self._chooser.choose(COMPARISONS)
            if placeholder[1] == "LITERAL":
                return self.generate_literal(types["ANY"])
            return self.generate_scalar(types[placeholder[1]], depth)

        return _PLACEHOLDER.sub(generate_operand, template)
