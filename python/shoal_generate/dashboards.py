"""Queries as dashboards send them: one fact table, filters, dimension joins and aggregates.

Constants come from the columns' own values, so that filters select some rows and hit their bounds.
Averages may be inexact, because no operator consumes them.
"""

from collections.abc import Mapping
from datetime import date, datetime
from functools import partial
from typing import Any

from shoal_generate.decisions import Chooser
from shoal_generate.expressions import DIRECTIONS
from shoal_generate.tables import COMMON_COLUMNS, FACT_COLUMNS, FACT_TABLES, Column, Type

# Starts the name of a result column whose last digits are not defined.
INEXACT_PREFIX = "inexact"

_NUMBER_TYPES = (Type.INTEGER, Type.DECIMAL, Type.FLOAT)
# Each template is a dimension table and the condition on it, whose alias is `{0}`.
_JOINS = {
    "medium {0} ON {0}.id = f.customer": 6,
    "small {0} ON f.k = {0}.id": 4,
    "tiny {0} ON {0}.id = f.g": 2,
    "small {0} ON {0}.k = f.k": 2,
    "medium {0} ON {0}.id = f.edge_long": 1,
    "tiny {0} ON {0}.s = f.s": 1,
    "small {0} ON {0}.e = f.ship_date": 1,
    "small {0} ON {0}.g = f.g AND {0}.s = f.s": 1,
    "nothing {0} ON {0}.id = f.k": 0.3,
}
_MEASURES = (
    *("f.charge * f.pieces", "f.charge * (1 - f.d)", "f.charge + f.d", "f.pieces + f.k"),
    *("f.pieces * f.g", "coalesce(f.rare, 0)", "f.e - f.ship_date", "f.weight * f.pieces"),
    *("f.pieces::float8", "f.edge_int::float8"),
)
_COMPUTED_KEYS = (
    *(f"date_trunc('{unit}', f.created_at)" for unit in ("day", "hour", "month")),
    *(f"date_trunc('{unit}', f.t)" for unit in ("day", "week", "second")),
    *("f.t::date", "f.created_at::date", "extract(hour FROM f.t)::integer"),
    *("f.pieces / 50", "f.k % 3", "coalesce(f.s, 'none')"),
)
_COLUMN_COMPARISONS = (
    *("f.t::date > f.ship_date", "f.e <= f.ship_date", "f.k = f.g", "f.edge_int < f.edge_long"),
    *("f.d < f.charge", "f.f >= f.edge_float", "f.t < f.created_at", "f.s <> f.status"),
    *("f.pieces > f.charge", "f.pieces < 2.5", "f.charge >= 100.005", "f.weight > 7"),
    *("f.edge_int < 5000000000", "f.ship_date < TIMESTAMP '2023-12-28 12:00'"),
)


def format_literal(value: Any) -> str:
    if isinstance(value, datetime):
        return f"TIMESTAMP{'TZ' if value.tzinfo else ''} '{value}'"
    if isinstance(value, date):
        return f"DATE '{value}'"
    if isinstance(value, float):
        return f"'{value}'::float8"
    return f"'{value}'" if isinstance(value, str) else f"({value})"


class DashboardGenerator:
    def __init__(self, chooser: Chooser) -> None:
        self._chooser = chooser
        self._columns = _qualify_columns("f", FACT_COLUMNS)

    def generate_query(self) -> tuple[str, bool]:
        """Return the query, and whether its rows are ordered."""
        chooser = self._chooser
        table = chooser.choose(FACT_TABLES, (4, 2, 1))
        joins = chooser.repeat(0, chooser.choose_weighted({0: 5, 1: 3, 3: 2}), self._generate_join)
        clauses = [f"FROM {table.name} f", *joins]
        if conditions := chooser.repeat(0, 3, self._generate_condition):
            clauses.append("WHERE " + " AND ".join(conditions))
        keys = chooser.repeat(0, chooser.choose((2, 3), (5, 1)), self._generate_key)
        keys = list(dict.fromkeys(keys))
        aggregates = chooser.repeat(1, 5, self._generate_aggregate)
        if keys:
            clauses.append("GROUP BY " + ", ".join(keys))
        if chooser.choose_bool(0.1):
            clauses.append(f"HAVING count(*) > {chooser.choose((1, 20))}")
        items = [*keys, *aggregates]
        names = [
            f"{INEXACT_PREFIX if item.startswith('avg') else 'c'}{index}"
            for index, item in enumerate(items)
        ]
        is_ordered = bool(keys) and chooser.choose_bool(0.5)
        if is_ordered:
            is_top_n = "avg" not in aggregates[0] and chooser.choose_bool(0.5)
            indexes = [len(keys)] * is_top_n + list(range(len(keys)))
            sort_keys = [f"c{index}{chooser.choose(DIRECTIONS)}" for index in indexes]
            clauses += ["ORDER BY " + ", ".join(sort_keys), chooser.choose(("", "LIMIT 15"))]
        select_list = ", ".join(map("{} AS {}".format, items, names))
        return f"SELECT {select_list} {' '.join(clauses)}".strip(), is_ordered

    def _generate_join(self) -> str:
        alias = f"d{len(self._columns)}"
        self._columns |= _qualify_columns(alias, COMMON_COLUMNS)
        operator = self._chooser.choose(("JOIN", "LEFT JOIN"), (4, 1))
        return f"{operator} {self._chooser.choose_weighted(_JOINS).format(alias)}"

    def _choose_column(self, *types: Type) -> str:
        names = [name for name, it in self._columns.items() if not types or it.type in types]
        return self._chooser.choose(names)

    def _generate_literal(self, name: str) -> str:
        return format_literal(self._chooser.choose(self._columns[name].values or range(150)))

    def _generate_condition(self) -> str:
        chooser = self._chooser
        kind = chooser.choose_weighted({"test": 10, "range": 4, "columns": 2, "or": 1.5, "not": 1})
        if kind == "columns":
            return chooser.choose(_COLUMN_COMPARISONS)
        if kind == "or":
            return f"({' OR '.join(chooser.repeat(2, 2, self._generate_test))})"
        if kind == "not":
            return f"NOT ({' AND '.join(chooser.repeat(1, 2, self._generate_test))})"
        if kind == "range":
            name = chooser.choose(("f.ship_date", "f.created_at", "f.charge", "f.weight"))
            bounds = sorted(chooser.choose(self._columns[name].values) for _ in range(2))
            template = chooser.choose(("{0} BETWEEN {1} AND {2}", "{0} >= {1} AND {0} < {2}"))
            return f"({template.format(name, *map(format_literal, bounds))})"
        return self._generate_test()

    def _generate_test(self) -> str:
        """Return a condition on one column."""
        name = self._choose_column()
        weights = {"<": 2, "<=": 2, ">": 2, ">=": 2, "=": 2, "<>": 2, "IN": 2, "NOT IN": 1}
        weights |= {"IS NULL": 1, "IS NOT NULL": 1, "IS DISTINCT FROM": 1}
        if self._columns[name].type == Type.TEXT:
            weights |= {"LIKE 'a%'": 2, "NOT LIKE '%e%'": 1}
        if self._columns[name].type == Type.BOOLEAN:
            weights |= {"": 6, "IS NOT TRUE": 2}
        operator = self._chooser.choose_weighted(weights)
        if operator.endswith("IN"):
            literals = self._chooser.repeat(1, 6, partial(self._generate_literal, name))
            literals += ["NULL"] * self._chooser.choose_bool(0.1)
            return f"{name} {operator} ({', '.join(literals)})"
        if operator.endswith(("<", "=", ">", "FROM")):
            return f"{name} {operator} {self._generate_literal(name)}"
        return f"{name} {operator}".strip()

    def _generate_key(self) -> str:
        kind = self._chooser.choose_weighted({"column": 8, "computed": 2, "case": 0.5})
        if kind == "computed":
            return self._chooser.choose(_COMPUTED_KEYS)
        if kind == "case":
            return f"CASE WHEN {self._generate_test()} THEN 'yes' ELSE 'no' END"
        return self._choose_column()

    def _generate_aggregate(self) -> str:
        chooser = self._chooser
        weights = {"count": 2, "sum": 6, "avg": 3, "min": 2, "max": 2, "distinct": 2}
        function = chooser.choose_weighted({"count(*)": 4, **weights})
        condition = f" FILTER (WHERE {self._generate_condition()})" * chooser.choose_bool(0.2)
        if function == "count(*)":
            return function + condition
        if function in ("sum", "avg"):
            measure = self._generate_measure()
            # An average has 18 fractional digits, which leaves too few for these values.
            return f"{'sum' if 'wide_decimal' in measure else function}({measure}){condition}"
        if function in ("min", "max"):
            types = [type_ for type_ in Type if type_ != Type.BOOLEAN]
            return f"{function}({self._choose_column(*types)}){condition}"
        return f"count({'DISTINCT ' * (function == 'distinct')}{self._choose_column()}){condition}"

    def _generate_measure(self) -> str:
        chooser = self._chooser
        kind = chooser.choose_weighted({"column": 6, "computed": 2, "flag": 1, "case": 1})
        if kind == "computed":
            return chooser.choose(_MEASURES)
        if kind == "column":
            return self._choose_column(*_NUMBER_TYPES)
        value = "1" if kind == "flag" else self._choose_column(*_NUMBER_TYPES)
        default = chooser.choose((" ELSE 0", ""))
        return f"CASE WHEN {self._generate_condition()} THEN {value}{default} END"


def _qualify_columns(alias: str, columns: Mapping[str, Column]) -> dict[str, Column]:
    return {f"{alias}.{name}": column for name, column in columns.items()}
