"""Random `SELECT` statements that have exactly one right answer.

A `LIMIT` sorts by every output column, so rows that tie are indistinguishable. Each generator takes
a `Budget`, which bounds the nesting and, by a rough estimate, the size of intermediate results.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import count
from random import Random

from shoal_generate.dashboards import DashboardGenerator
from shoal_generate.decisions import Chooser, Decisions
from shoal_generate.expressions import COMPARISONS, Expression, ExpressionGenerator, Scope, join_sql
from shoal_generate.tables import COMMON_TABLES, Type

DASHBOARD_SHARE = 0.4
MIN_ROW_BUDGET = 40
# The assumed ratio of the size of a cross join to that of an equi-join.
EQUI_JOIN_REDUCTION = 8

_EQUALITY_OPERATORS = (*["="] * 12, "IS NOT DISTINCT FROM")
_JOIN_WEIGHTS = {"JOIN": 4, "LEFT JOIN": 4, "RIGHT JOIN": 2, "FULL JOIN": 3, "CROSS JOIN": 1}
_SET_OPERATOR_WEIGHTS = {
    **{"UNION ALL": 6, "UNION": 3, "INTERSECT": 2, "EXCEPT": 2},
    **{"INTERSECT ALL": 1, "EXCEPT ALL": 1},
}


@dataclass(frozen=True)
class Query:
    sql: str
    is_ordered: bool
    decisions: Decisions


@dataclass(frozen=True)
class Budget:
    depth: int
    row_count: int

    def descend(self, row_divisor: float = 1) -> "Budget":
        row_count = min(self.row_count, int(self.row_count / max(row_divisor, 1)))
        return Budget(self.depth - 1, max(row_count, MIN_ROW_BUDGET))


@dataclass(frozen=True)
class Relation:
    """A query, whose columns are named `c0`, `c1` and so on, or a `FROM` item."""

    sql: str
    columns: Scope
    row_estimate: int
    is_ordered: bool = False


def generate_query(source: Random | Decisions) -> Query:
    chooser = Chooser(source)
    if chooser.choose_bool(DASHBOARD_SHARE):
        return Query(*DashboardGenerator(chooser).generate_query(), chooser.recorded)
    depth = chooser.choose_weighted({3: 2, 2: 4, 1: 3})
    row_count = chooser.choose_weighted({2_000: 12, 20_000: 1})
    relation = _QueryGenerator(chooser).generate_query(Budget(depth, row_count))
    return Query(relation.sql, relation.is_ordered, chooser.recorded)


def _name_columns(types: Sequence[Type]) -> list[Expression]:
    return [Expression(f"c{index}", type_) for index, type_ in enumerate(types)]


def _create_select(prefix: str, items: Scope, clauses: str, row_estimate: int) -> Relation:
    select_list = ", ".join(f"{item.sql} AS c{index}" for index, item in enumerate(items))
    columns = _name_columns([item.type for item in items])
    return Relation(f"{prefix} {select_list} {clauses}", columns, row_estimate)


class _QueryGenerator:
    def __init__(self, chooser: Chooser) -> None:
        self._chooser = chooser
        self._name_numbers = count(1)
        self._visible_ctes: list[Relation] = []

    def generate_query(self, budget: Budget, types: Sequence[Type] | None = None) -> Relation:
        """Return a query, with columns of `types` if they are given."""

        def generate() -> Relation:
            weights = {self._generate_select: 10.0}
            if budget.depth > 0:
                weights |= {self._generate_set_operation: 2, self._generate_with: 1.5}
            return self._chooser.choose_weighted(weights)(budget, types)

        return self._chooser.nest("query", generate)

    def _generate_with(self, budget: Budget, types: Sequence[Type] | None) -> Relation:
        name = f"w{next(self._name_numbers)}"
        body = self.generate_query(budget.descend(10))
        modifier = self._chooser.choose(("", "", "MATERIALIZED ", "NOT MATERIALIZED "))
        self._visible_ctes.append(replace(body, sql=name))
        query = self._generate_select(budget, types)
        self._visible_ctes.pop()
        return replace(query, sql=f"WITH {name} AS {modifier}({body.sql}) {query.sql}")

    def _generate_set_operation(self, budget: Budget, types: Sequence[Type] | None) -> Relation:
        operator = self._chooser.choose_weighted(_SET_OPERATOR_WEIGHTS)
        left = self.generate_query(budget.descend(), types)
        right = self.generate_query(budget.descend(), [column.type for column in left.columns])
        sql = f"({left.sql}) {operator} ({right.sql})"
        return self._add_ordering(
            Relation(sql, left.columns, left.row_estimate + right.row_estimate)
        )

    def _generate_select(self, budget: Budget, types: Sequence[Type] | None) -> Relation:
        kind = self._chooser.choose_weighted({"plain": 5, "grouped": 3, "window": 2, "first": 0.4})
        source = self._generate_from_item(budget)
        inner_budget = budget.descend(source.row_estimate / 100)
        clauses = f"FROM {source.sql}"
        scope = source.columns
        expressions = self._create_generator(scope, inner_budget, outer=scope)
        if self._chooser.choose_bool(0.4):
            clauses += f" WHERE {expressions.generate_scalar(Type.BOOLEAN)}"
        if kind == "grouped":
            grouping, scope = self._generate_grouping(scope, inner_budget)
            clauses += grouping
            expressions = self._create_generator(scope, inner_budget, outer=())
        if kind == "window" or (kind == "grouped" and self._chooser.choose_bool(0.15)):
            scope = self._generate_windows(scope)
            expressions = ExpressionGenerator(self._chooser, scope)

        def generate_item(type_: Type | None = None) -> Expression:
            type_ = type_ or expressions.choose_type()
            return Expression(expressions.generate_scalar(type_), type_)

        if types:
            items = [generate_item(type_) for type_ in types]
        elif scope is not source.columns and self._chooser.choose_bool(0.7):
            items = list(scope)
        else:
            items = self._chooser.repeat(1, 4, generate_item)
        if kind == "first":
            query = _create_select("SELECT DISTINCT ON (c0)", items, clauses, source.row_estimate)
            ordering = expressions.generate_ordering([column.sql for column in query.columns])
            return replace(query, sql=f"{query.sql} {ordering}", is_ordered=True)
        is_distinct = self._chooser.choose_bool(0.15)
        prefix = "SELECT DISTINCT" if is_distinct else "SELECT"
        query = _create_select(prefix, items, clauses, source.row_estimate)
        return self._add_ordering(
            query, source.columns if kind == "plain" and not is_distinct else ()
        )

    def _add_ordering(self, query: Relation, input_columns: Scope = ()) -> Relation:
        """Possibly sort `query` by one of `input_columns`, then by all its output columns."""
        if not self._chooser.choose_bool(0.3):
            return query
        keys = self._chooser.choose_permutation([column.sql for column in query.columns])
        if input_columns and self._chooser.choose_bool(0.4):
            keys.insert(0, self._chooser.choose(input_columns).sql)
        ordering = ExpressionGenerator(self._chooser, query.columns).generate_ordering(keys)
        limit = self._chooser.choose_weighted({None: 8, 1: 2, 5: 5, 30: 5, 0: 0.3})
        offset = self._chooser.choose_weighted({"": 6, " OFFSET 1": 1, " OFFSET 7": 1})
        sql = f"{query.sql} {ordering}{'' if limit is None else f' LIMIT {limit}'}{offset}"
        return Relation(sql, query.columns, limit or query.row_estimate, is_ordered=True)

    def _generate_grouping(self, scope: Scope, budget: Budget) -> tuple[str, Scope]:
        """Return the `GROUP BY` and `HAVING` clauses, and the values that they make available."""
        inputs = ExpressionGenerator(self._chooser, scope)

        def generate_aggregate() -> Expression:
            type_ = inputs.choose_type()
            return Expression(inputs.generate_aggregate(type_), type_)

        keys = list(dict.fromkeys(self._chooser.repeat(0, 3, inputs.generate_key)))
        outputs = keys + self._chooser.repeat(0 if keys else 1, 3, generate_aggregate)
        # Without this clause, a select list that uses no aggregate would not be grouped.
        clauses = " HAVING count(*) >= 0"
        if keys:
            key_list, first, last = join_sql(keys), keys[0].sql, keys[-1].sql
            sets = f"GROUPING SETS (({key_list}), ({first}), ({last}), ())"
            groupings = (key_list, f"ROLLUP ({key_list})", f"CUBE ({key_list})", sets)
            grouping = self._chooser.choose(groupings, (9, 2, 1, 1))
            clauses = f" GROUP BY {grouping}"
            if grouping != key_list and self._chooser.choose_bool(0.5):
                outputs.append(Expression(f"grouping({key_list})", Type.INTEGER))
        if self._chooser.choose_bool(0.25):
            generator = self._create_generator(outputs, budget, outer=())
            clauses += f" {'HAVING' if keys else 'AND'} {generator.generate_scalar(Type.BOOLEAN)}"
        return clauses, outputs

    def _generate_windows(self, scope: Scope) -> Scope:
        """Return some columns of `scope`, and window functions of only those.

        At most one function depends on row positions, because two could number equal rows
        differently.
        """
        columns = list(
            dict.fromkeys(self._chooser.repeat(1, 4, lambda: self._chooser.choose(scope)))
        )
        generator = ExpressionGenerator(self._chooser, columns)
        functions = self._chooser.repeat(0, 1, generator.generate_row_window)
        functions += self._chooser.repeat(1 - len(functions), 2, generator.generate_peer_window)
        return functions + columns

    def _generate_from_item(self, budget: Budget) -> Relation:
        def generate() -> Relation:
            weights = {self._generate_table: 6.0, self._generate_constant_rows: 0.4}
            if budget.depth > 0:
                weights |= {self._generate_derived_table: 6, self._generate_join: 7}
            return self._chooser.choose_weighted(weights)(budget)

        return self._chooser.nest("from", generate)

    def _add_alias(self, sql: str, columns: Scope, row_estimate: int) -> Relation:
        alias = f"t{next(self._name_numbers)}"
        qualified = [replace(column, sql=f"{alias}.{column.sql}") for column in columns]
        return Relation(f"{sql} {alias}", qualified, row_estimate)

    def _generate_table(self, budget: Budget) -> Relation:
        if self._visible_ctes and self._chooser.choose_bool(0.7):
            cte = self._chooser.choose(self._visible_ctes)
            return self._add_alias(cte.sql, cte.columns, cte.row_estimate)
        tables = [table for table in COMMON_TABLES if table.row_count <= budget.row_count]
        table = self._chooser.choose(tables, [1 + min(table.row_count, 20) for table in tables])
        columns = [Expression(name, column.type) for name, column in table.columns.items()]
        return self._add_alias(table.name, columns, table.row_count)

    def _generate_constant_rows(self, _budget: Budget) -> Relation:
        queries = (
            "SELECT 1 AS c0, 2 AS c1",
            "SELECT * FROM (VALUES (1, 2), (1, 2), (NULL, 0), (3, NULL)) v (c0, c1)",
            "SELECT n AS c0, n % 3 AS c1 FROM generate_series(0, 9) v (n)",
            "WITH RECURSIVE r (c0, c1) AS (SELECT id, k FROM tiny WHERE id < 2"
            " UNION ALL SELECT c0 + 3, c1 FROM r WHERE c0 < 9) SELECT * FROM r",
        )
        columns = _name_columns([Type.INTEGER] * 2)
        return self._add_alias(f"({self._chooser.choose(queries)})", columns, 10)

    def _generate_derived_table(self, budget: Budget) -> Relation:
        query = self.generate_query(budget.descend())
        return self._add_alias(f"({query.sql})", query.columns, query.row_estimate)

    def _generate_join(self, budget: Budget) -> Relation:
        operator = self._chooser.choose_weighted(_JOIN_WEIGHTS)
        is_equi_join = operator != "CROSS JOIN" and not self._chooser.choose_bool(0.12)
        reduction = EQUI_JOIN_REDUCTION if is_equi_join else 1
        left = self._generate_from_item(budget.descend())
        right = self._generate_from_item(budget.descend(left.row_estimate / reduction))
        columns = [*left.columns, *right.columns]
        sql = f"{left.sql} {operator} {right.sql}"
        if operator != "CROSS JOIN":
            operators = _EQUALITY_OPERATORS if is_equi_join else COMPARISONS
            compare = partial(self._generate_comparison, left.columns, right.columns, operators)
            generator = ExpressionGenerator(self._chooser, columns)
            conditions = self._chooser.repeat(1, 1 + self._chooser.choose_bool(0.3), compare)
            if self._chooser.choose_bool(0.3):
                conditions.append(generator.generate_scalar(Type.BOOLEAN))
            sql += " ON " + " AND ".join(conditions)
        sizes = (left.row_estimate, right.row_estimate)
        return Relation(f"({sql})", columns, max(*sizes, sizes[0] * sizes[1] // reduction))

    def _generate_comparison(self, left: Scope, right: Scope, operators: Sequence[str]) -> str:
        right_types = {column.type for column in right}
        comparable = [column for column in left if column.type in right_types] or left
        key = ExpressionGenerator(self._chooser, comparable).generate_key()
        operand = ExpressionGenerator(self._chooser, right).generate_column(key.type)
        return f"({key.sql} {self._chooser.choose(operators)} {operand})"

    def _create_generator(self, scope: Scope, budget: Budget, outer: Scope) -> ExpressionGenerator:
        """Return a generator whose subqueries may refer to the columns of `outer`."""
        generate_subquery = partial(self._generate_subquery, scope, budget, outer)
        return ExpressionGenerator(
            self._chooser, scope, generate_subquery if budget.depth >= 0 else None
        )

    def _generate_subquery(self, scope: Scope, budget: Budget, outer: Scope, type_: Type) -> str:
        """Return a scalar subquery of `type_`, or for a boolean, a test of a subquery's rows."""
        source = self._generate_from_item(budget)
        inner = ExpressionGenerator(self._chooser, source.columns)
        conditions = self._chooser.repeat(0, 1, lambda: inner.generate_scalar(Type.BOOLEAN, 1))
        inner_types = {column.type for column in source.columns}
        if any(it.type in inner_types for it in outer) and self._chooser.choose_bool(0.6):
            # Shoal refuses an aggregate that is correlated by anything but `=` of two columns.
            conditions.append(self._generate_comparison(outer, source.columns, ("=",)))
            if type_ == Type.BOOLEAN and self._chooser.choose_bool(0.25):
                conditions.append(self._generate_comparison(outer, source.columns, COMPARISONS))
        clauses = f"FROM {source.sql}" + (" WHERE " if conditions else "")
        clauses += " AND ".join(conditions)
        if type_ != Type.BOOLEAN:
            return f"(SELECT {inner.generate_aggregate(type_)} {clauses})"
        test = self._chooser.choose_weighted(
            {"EXISTS": 3, "NOT EXISTS": 3, "IN": 3, "NOT IN": 3, "> ALL": 0.5, "<= ANY": 0.5}
        )
        if test.endswith("EXISTS"):
            return f"({test} (SELECT 1 {clauses}))"
        operand = ExpressionGenerator(self._chooser, scope).generate_key()
        return f"({operand.sql} {test} (SELECT {inner.generate_scalar(operand.type, 1)} {clauses}))"
