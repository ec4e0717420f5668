"""Random `SELECT` statements that have exactly one right answer.

A `LIMIT` sorts by every output column, so rows that tie are indistinguishable. Each generator takes
a `Budget`, which bounds the nesting and, by a rough estimate, the size of intermediate results.
"""

import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from itertools import count, permutations
from random import Random

from shoal_generate.dashboards import DashboardGenerator
from shoal_generate.decisions import Chooser, Decisions
from shoal_generate.expressions import (
    COMPARISONS,
    DIRECTIONS,
    VOLATILE_CONSTANTS,
    Expression,
    ExpressionGenerator,
    Scope,
    join_sql,
)
from shoal_generate.nested import generate_nested_query
from shoal_generate.tables import COMMON_TABLES, NESTED_TABLE, TIME_ZONES, Type
from shoal_generate.windows import WindowGenerator

DASHBOARD_SHARE = 0.4
# The other subqueries are a filtered source, with one aggregate if they are scalar.
GENERAL_SUBQUERY_SHARE = 0.4
MIN_ROW_BUDGET = 40
VIEW_COUNT = 40
# The assumed ratio of the size of a cross join to that of an equi-join.
EQUI_JOIN_REDUCTION = 8

# Encloses a condition that is always true, and that only PostgreSQL gets.
_REFERENCE_ONLY = re.compile(r"\{(.*?)\}")
_CONSTANT_QUERIES = (
    "SELECT 1 AS c0, 2 AS c1",
    "SELECT * FROM (VALUES (1, 2), (1, 2), (NULL, 0), (3, NULL)) v (c0, c1)",
    "SELECT n AS c0, n % 3 AS c1 FROM generate_series(0, 9) v (n)",
    "WITH RECURSIVE r (c0, c1) AS (SELECT id, k FROM tiny WHERE id < 2"
    " UNION ALL SELECT c0 + 3, c1 FROM r WHERE c0 < 9) SELECT * FROM r",
    "WITH RECURSIVE r (c0, c1) AS (SELECT id, g FROM tiny WHERE id < 2"
    " UNION SELECT id, g FROM r JOIN tiny ON id = c1) SELECT * FROM r",
)
_SERIES_ARGUMENTS = {
    **dict.fromkeys(("0, 5", "5, -2, -1", "1, 20::bigint, 3", "1, 1", "1, 0"), Type.INTEGER),
    "TIMESTAMP '2024-03-12', TIMESTAMP '2024-03-08', INTERVAL '-12 hours'": Type.TIMESTAMP,
    "DATE '2024-03-08', DATE '2024-03-12', INTERVAL '1 day'": Type.TIMESTAMPTZ,
    "TIMESTAMPTZ '2024-09-06', TIMESTAMPTZ '2024-09-10', INTERVAL '1 day'": Type.TIMESTAMPTZ,
}
_EQUALITY_OPERATORS = (*["="] * 12, "IS NOT DISTINCT FROM")
_JOIN_WEIGHTS = {"JOIN": 4, "LEFT JOIN": 4, "RIGHT JOIN": 2, "FULL JOIN": 3, "CROSS JOIN": 1}
_SUBQUERY_TEST_WEIGHTS = {
    **dict.fromkeys(("EXISTS", "NOT EXISTS", "IN", "NOT IN"), 3),
    **dict.fromkeys(("> ALL", "<= ANY", "= ALL", "<> ANY"), 0.5),
}
_SET_OPERATOR_WEIGHTS = {
    **{"UNION ALL": 6, "UNION": 3, "INTERSECT": 2, "EXCEPT": 2},
    **{"INTERSECT ALL": 1, "EXCEPT ALL": 1},
}


@dataclass(frozen=True)
class Query:
    """`reference_sql` has the same answer as `sql`, in a form that PostgreSQL can plan."""

    sql: str
    reference_sql: str
    is_ordered: bool
    time_zone: str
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


@dataclass(frozen=True)
class View:
    """`reference_sql` is as in `Query`."""

    name: str
    sql: str
    reference_sql: str
    columns: Scope
    row_estimate: int
    is_volatile: bool


def generate_views(seed: int) -> list[View]:
    """Return views on the tables. Each may also read earlier ones."""
    views: list[View] = []
    for index in range(VIEW_COUNT):
        generator = _QueryGenerator(Chooser(Random(f"{seed} view {index}")), views)
        query = generator.generate_query(Budget(1, MIN_ROW_BUDGET * 4))
        volatile_names = {"random", *(view.name for view in views if view.is_volatile)}
        is_volatile = not volatile_names.isdisjoint(re.findall(r"\w+", query.sql))
        texts = _split_texts(query.sql)
        views.append(View(f"v{index}", *texts, query.columns, query.row_estimate, is_volatile))
    return views


def _split_texts(sql: str) -> tuple[str, str]:
    """Return Shoal's form of `sql`, and PostgreSQL's."""
    return _REFERENCE_ONLY.sub("", sql), _REFERENCE_ONLY.sub(r"\1", sql)


def generate_query(source: Random | Decisions, views: Sequence[View] = ()) -> Query:
    chooser = Chooser(source)
    time_zone = chooser.choose(TIME_ZONES)
    if chooser.choose_bool(DASHBOARD_SHARE):
        sql, is_ordered = DashboardGenerator(chooser).generate_query()
    else:
        depth = chooser.choose_weighted({3: 2, 2: 4, 1: 3})
        row_count = chooser.choose_weighted({2_000: 12, 20_000: 1})
        relation = _QueryGenerator(chooser, views).generate_query(Budget(depth, row_count))
        sql, is_ordered = relation.sql, relation.is_ordered
    return Query(*_split_texts(sql), is_ordered, time_zone, chooser.recorded)


def _name_columns(types: Sequence[Type]) -> list[Expression]:
    return [Expression(f"c{index}", type_) for index, type_ in enumerate(types)]


def _create_select(prefix: str, items: Scope, clauses: str, row_estimate: int) -> Relation:
    select_list = ", ".join(f"{item.sql} AS c{index}" for index, item in enumerate(items))
    columns = _name_columns([item.type for item in items])
    return Relation(f"{prefix} {select_list} {clauses}", columns, row_estimate)


class _QueryGenerator:
    def __init__(self, chooser: Chooser, views: Sequence[View]) -> None:
        self._views = views
        self._chooser = chooser
        self._name_numbers = count(1)
        self._visible_ctes: list[Relation] = []
        #: The columns of all enclosing queries and lateral joins.
        self._outer_columns: Scope = ()

    @contextmanager
    def _expose_columns(self, columns: Scope) -> Iterator[None]:
        """Let the queries that are generated in the block refer to `columns`."""
        previous, self._outer_columns = self._outer_columns, [*columns, *self._outer_columns]
        yield
        self._outer_columns = previous

    def generate_query(self, budget: Budget, types: Sequence[Type] | None = None) -> Relation:
        """Return a query, with columns of `types` if they are given."""

        def generate() -> Relation:
            weights = {self._generate_select: 10.0}
            if budget.depth > 0:
                weights |= {self._generate_set_operation: 2, self._generate_with: 1.5}
            return self._chooser.choose_weighted(weights)(budget, types)

        return self._chooser.nest("query", generate)

    def _generate_with(self, budget: Budget, types: Sequence[Type] | None) -> Relation:
        def define_cte() -> str:
            name = f"w{next(self._name_numbers)}"
            body = self.generate_query(budget.descend(10))
            modifier = self._chooser.choose(("", "", "MATERIALIZED ", "NOT MATERIALIZED "))
            self._visible_ctes.append(replace(body, sql=name))
            sql = body.sql
            # Shoal refuses a volatile `WITH` query that reads an outer column.
            for constant in VOLATILE_CONSTANTS if self._outer_columns else ():
                sql = sql.replace(constant, "1")
            return f"{name} AS {modifier}({sql})"

        definitions = self._chooser.repeat(1, 2, define_cte)
        query = self._generate_select(budget, types)
        del self._visible_ctes[-len(definitions) :]
        return replace(query, sql=f"WITH {', '.join(definitions)} {query.sql}")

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
        expressions = self._create_generator(scope, inner_budget)
        clauses += self._generate_where(scope, expressions)
        if kind == "grouped":
            grouping, scope = self._generate_grouping(scope, inner_budget)
            clauses += grouping
            expressions = self._create_generator(scope, inner_budget)
        if kind == "window" or (kind == "grouped" and self._chooser.choose_bool(0.15)):
            scope = WindowGenerator(self._chooser, scope, source.row_estimate).generate_scope()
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

    def _generate_where(self, scope: Scope, expressions: ExpressionGenerator) -> str:
        """Return a clause that may be empty. In a subquery, it is often correlated."""
        conditions = self._chooser.repeat(0, 1, lambda: expressions.generate_scalar(Type.BOOLEAN))
        for probability, operators in ((0.5, _EQUALITY_OPERATORS), (0.2, COMPARISONS)):
            if self._outer_columns and self._chooser.choose_bool(probability):
                conditions.append(self._generate_comparison(self._outer_columns, scope, operators))
        return f" WHERE {' AND '.join(conditions)}" if conditions else ""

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
            if self._chooser.choose_bool(0.08):
                return inputs.generate_ordered_aggregate()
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
            # With the keys `k` and `k % 4` in grouping sets, PostgreSQL 18 reads a subquery's
            # `k % 4` as the second key or computes it from the first, depending on the plan.
            if any(a.sql in b.sql for a, b in permutations(keys, 2)):
                grouping = key_list
            clauses = f" GROUP BY {grouping}"
            if grouping != key_list and self._chooser.choose_bool(0.5):
                outputs.append(Expression(f"grouping({key_list})", Type.INTEGER))
        if self._chooser.choose_bool(0.35):
            unselected = self._chooser.repeat(0, 2, generate_aggregate)
            generator = self._create_generator(outputs + unselected, budget)
            clauses += f" {'HAVING' if keys else 'AND'} {generator.generate_scalar(Type.BOOLEAN)}"
        return clauses, outputs

    def _generate_from_item(self, budget: Budget) -> Relation:
        def generate() -> Relation:
            weights = {self._generate_table: 6.0, self._generate_constant_rows: 0.5}
            weights |= {self._generate_sorted_table: 1, self._generate_series: 0.7}
            weights |= {self._generate_nested_table: 1}
            if self._list_views(budget):
                weights |= {self._generate_view: 1.5}
            if budget.depth > 0:
                weights |= {self._generate_derived_table: 6, self._generate_join: 7}
                weights |= {self._generate_lateral_join: 1.5, self._generate_order_reader: 0.3}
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

    def _list_views(self, budget: Budget) -> list[View]:
        views = [view for view in self._views if view.row_estimate <= budget.row_count]
        # Shoal refuses a volatile `WITH` query that reads an outer column.
        return [view for view in views if not (view.is_volatile and self._outer_columns)]

    def _generate_view(self, budget: Budget) -> Relation:
        view = self._chooser.choose(self._list_views(budget))
        return self._add_alias(view.name, view.columns, view.row_estimate)

    def _generate_sorted_table(self, budget: Budget) -> Relation:
        """Return a few columns in order. Operators above are likely to use those as their keys."""
        table = self._generate_table(budget)
        items = self._chooser.repeat(1, 3, lambda: self._chooser.choose(table.columns[:4]))
        query = _create_select("SELECT", items, f"FROM {table.sql}", table.row_estimate)
        keys = [column.sql for column in query.columns]
        ordering = ExpressionGenerator(self._chooser, items).generate_ordering(keys)
        sql = f"({query.sql} {ordering}{self._chooser.choose(('', ' LIMIT 30'))})"
        return self._add_alias(sql, query.columns, query.row_estimate)

    def _generate_nested_table(self, _budget: Budget) -> Relation:
        items, clauses = generate_nested_query(self._chooser)
        query = _create_select("SELECT", items, clauses, 2 * NESTED_TABLE.row_count)
        return self._add_alias(f"({query.sql})", query.columns, query.row_estimate)

    def _generate_order_reader(self, budget: Budget) -> Relation:
        """Return an aggregate or a window that observes the order of a subquery."""
        query = self.generate_query(budget.descend(), [Type.INTEGER])
        expressions = ExpressionGenerator(self._chooser, query.columns)
        clauses = f"FROM (SELECT c0 FROM ({query.sql}) u {expressions.generate_ordering(['c0'])}) o"
        items = [*query.columns, Expression("row_number() OVER ()", Type.INTEGER)]
        if self._chooser.choose_bool(0.5):
            items = [Expression(expressions.generate_concatenation("c0"), Type.TEXT)]
        query = _create_select("SELECT", items, clauses, query.row_estimate)
        return self._add_alias(f"({query.sql})", query.columns, query.row_estimate)

    def _generate_constant_rows(self, _budget: Budget) -> Relation:
        columns = _name_columns([Type.INTEGER] * 2)
        return self._add_alias(f"({self._chooser.choose(_CONSTANT_QUERIES)})", columns, 10)

    def _generate_series(self, _budget: Budget) -> Relation:
        arguments, type_ = self._chooser.choose(list(_SERIES_ARGUMENTS.items()))
        if self._outer_columns and self._chooser.choose_bool(0.3):
            outer = ExpressionGenerator(self._chooser, self._outer_columns)
            arguments, type_ = f"1, {outer.generate_column(Type.INTEGER)} % 5", Type.INTEGER
        series = self._add_alias(f"generate_series({arguments})", _name_columns([type_]), 8)
        return replace(series, sql=f"{series.sql} (c0)")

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
            conditions = self._chooser.repeat(1, 1 + self._chooser.choose_bool(0.3), compare)
            if self._chooser.choose_bool(0.3):
                generator = ExpressionGenerator(self._chooser, columns)
                if self._chooser.choose_bool(0.3):
                    # Shoal refuses a subquery that reads both sides of a full join.
                    scope = right.columns if operator == "FULL JOIN" else columns
                    generator = self._create_generator(scope, Budget(0, MIN_ROW_BUDGET))
                conditions.append(generator.generate_scalar(Type.BOOLEAN))
            sql += " ON " + " AND ".join(conditions)
        if operator == "FULL JOIN":
            # PostgreSQL requires an equality between the two sides.
            zeros = (f"num_nulls({side.columns[0].sql}) * 0" for side in (left, right))
            sql += f"{{ AND {' = '.join(zeros)}}}"
        sizes = (left.row_estimate, right.row_estimate)
        return Relation(f"({sql})", columns, max(*sizes, sizes[0] * sizes[1] // reduction))

    def _generate_lateral_join(self, budget: Budget) -> Relation:
        operator = self._chooser.choose(("CROSS JOIN", "LEFT JOIN", "JOIN"), (2, 3, 1))
        left = self._generate_from_item(budget.descend(EQUI_JOIN_REDUCTION))
        generate = self._chooser.choose_weighted(
            {self._generate_derived_table: 6, self._generate_series: 1}
        )
        with self._expose_columns(left.columns):
            right = generate(budget.descend(left.row_estimate))
        columns = [*left.columns, *right.columns]
        sql = f"{left.sql} {operator} LATERAL {right.sql}"
        if operator != "CROSS JOIN":
            generator = ExpressionGenerator(self._chooser, columns)
            has_condition = self._chooser.choose_bool(0.4)
            sql += f" ON {generator.generate_scalar(Type.BOOLEAN) if has_condition else 'true'}"
        row_estimate = left.row_estimate * max(right.row_estimate // 2, 1)
        return Relation(f"({sql})", columns, row_estimate)

    def _generate_comparison(self, left: Scope, right: Scope, operators: Sequence[str]) -> str:
        right_types = {column.type for column in right}
        comparable = [column for column in left if column.type in right_types] or left
        key = ExpressionGenerator(self._chooser, comparable).generate_key()
        operand = ExpressionGenerator(self._chooser, right).generate_column(key.type)
        return f"({key.sql} {self._chooser.choose(operators)} {operand})"

    def _create_generator(self, scope: Scope, budget: Budget) -> ExpressionGenerator:
        """Return a generator over `scope` and a few outer columns, with subqueries."""
        generate_subquery = partial(self._generate_subquery, scope, budget)
        if self._outer_columns and self._chooser.choose_bool(0.4):
            choose_column = partial(self._chooser.choose, self._outer_columns)
            scope = [*scope, *self._chooser.repeat(1, 3, choose_column)]
        return ExpressionGenerator(
            self._chooser, scope, generate_subquery if budget.depth >= 0 else None
        )

    def _generate_subquery(self, scope: Scope, budget: Budget, type_: Type) -> str:
        """Return a scalar subquery of `type_`, or for a boolean, a test of a subquery's rows."""
        # In a grouped query, the scope also has aggregates and computed keys.
        with self._expose_columns([column for column in scope if column.is_column]):
            if type_ != Type.BOOLEAN:
                return f"({self._generate_scalar_query(budget, type_)})"
            test = self._chooser.choose_weighted(_SUBQUERY_TEST_WEIGHTS)
            width = 1 + (test.endswith("IN") and self._chooser.choose_bool(0.2))
            generate_key = ExpressionGenerator(self._chooser, scope).generate_key
            operands = self._chooser.repeat(width, width, generate_key)
            types = [operand.type for operand in operands]
            if self._chooser.choose_bool(GENERAL_SUBQUERY_SHARE):
                rows = self.generate_query(budget, types).sql
            else:
                clauses, inner = self._generate_filtered_source(budget)
                rows = f"SELECT {', '.join(inner.generate_scalar(it, 1) for it in types)} {clauses}"
        operand = "" if "EXISTS" in test else f"({join_sql(operands)}) "
        return f"({operand}{test} ({rows}))"

    def _generate_scalar_query(self, budget: Budget, type_: Type) -> str:
        """Return a query of at most one row."""
        if self._chooser.choose_bool(GENERAL_SUBQUERY_SHARE):
            query = self.generate_query(budget, [type_])
            sql = f"SELECT c0 FROM ({query.sql}) u" if query.is_ordered else query.sql
            return f"{sql} ORDER BY c0{self._chooser.choose(DIRECTIONS)} LIMIT 1"
        clauses, inner = self._generate_filtered_source(budget)
        having = self._chooser.choose(
            ("", " HAVING count(*) > 1", " HAVING count(*) < 2"), (6, 1, 1)
        )
        return f"SELECT {inner.generate_aggregate(type_)} {clauses}{having}"

    def _generate_filtered_source(self, budget: Budget) -> tuple[str, ExpressionGenerator]:
        """Return `FROM` and `WHERE` clauses, and a generator over only their own columns."""
        source = self._generate_from_item(budget)
        conditions = self._create_generator(source.columns, budget.descend(source.row_estimate))
        clauses = f"FROM {source.sql}{self._generate_where(source.columns, conditions)}"
        return clauses, ExpressionGenerator(self._chooser, source.columns)
