"""Random `INSERT`, `UPDATE`, `DELETE` and `MERGE` statements that have exactly one right outcome.

They change a target table and read `SOURCE_NAME`, which has the same columns. An `UPDATE` joins
on the source's unique `id`, because the row that it takes among several is arbitrary.
"""

from collections.abc import Sequence
from random import Random

import pyarrow as pa

from shoal_generate.decisions import Chooser
from shoal_generate.expressions import Expression, ExpressionGenerator, Scope
from shoal_generate.tables import COMMON_COLUMNS, Table, Type, generate_rows
from shoal_generate.trino_expressions import TYPE_NAMES, TrinoExpressionGenerator

NAMESPACE = "writes"
SOURCE_NAME = "source"
ROW_COUNT = 24

_COLUMN_NAMES = list(COMMON_COLUMNS)
# A column accepts the values of each type in its group.
_TYPE_GROUPS = (
    (Type.INTEGER, Type.DECIMAL, Type.FLOAT),
    (Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ),
)


def generate_table(name: str, seed: int) -> list[str]:
    """Return the statements that create and fill the table `name`, in either dialect."""
    types = [
        "integer" if column.arrow_type == pa.int32() else TYPE_NAMES[column.type]
        for column in COMMON_COLUMNS.values()
    ]

    def format_row(row: dict[str, object]) -> str:
        # NaN fits in no other number's column, so most assignments of a float would fail.
        texts = ("NULL" if it is None or it != it else f"'{it}'" for it in row.values())
        return ", ".join(f"CAST({it} AS {type_})" for it, type_ in zip(texts, types, strict=True))

    rows = generate_rows(Table(name, ROW_COUNT, 1, COMMON_COLUMNS), seed).to_pylist()
    columns = ", ".join(f"{it} {type_}" for it, type_ in zip(_COLUMN_NAMES, types, strict=True))
    values = ", ".join(f"({format_row(row)})" for row in rows)
    return [f"CREATE TABLE {name} ({columns})", f"INSERT INTO {name} VALUES {values}"]


def generate_write(random: Random, target_name: str, is_trino: bool) -> str:
    """Return one statement, or in PostgreSQL's dialect also a transaction of insertions."""
    return _WriteGenerator(Chooser(random), target_name, is_trino).generate_write()


def _create_scope(qualifier: str) -> list[Expression]:
    prefix = f"{qualifier}." if qualifier else ""
    return [Expression(prefix + name, column.type) for name, column in COMMON_COLUMNS.items()]


class _WriteGenerator:
    def __init__(self, chooser: Chooser, target_name: str, is_trino: bool) -> None:
        self._chooser, self._target_name, self._is_trino = chooser, target_name, is_trino
        self._source_name = SOURCE_NAME
        self._has_subqueries = True

    def _choose_extension(self, probability: float) -> bool:
        """Decide on a form that only PostgreSQL's dialect has."""
        return not self._is_trino and self._chooser.choose_bool(probability)

    def generate_write(self) -> str:
        if self._choose_extension(0.08):
            insertions = self._chooser.repeat(1, 3, self._generate_insert)
            return "; ".join(["BEGIN", *insertions, self._chooser.choose(("COMMIT", "ROLLBACK"))])
        prefix = ""
        if self._choose_extension(0.15):
            condition = self._generate_condition(_create_scope(""))
            prefix = f"WITH selected AS (SELECT * FROM {SOURCE_NAME} WHERE {condition}) "
            self._source_name = "selected"
        generators = {
            self._generate_insert: 2,
            self._generate_update: 3,
            self._generate_delete: 1.5,
            self._generate_merge: 4,
        }
        return prefix + self._chooser.choose_weighted(generators)()

    def _create_generator(self, scope: Scope, has_subqueries: bool = True) -> ExpressionGenerator:
        def generate_subquery(type_: Type) -> str:
            inner = self._create_generator(_create_scope("q"), has_subqueries=False)
            key = self._create_generator(scope).generate_column(Type.INTEGER)
            # An unqualified name would resolve to the subquery's column.
            key = key if "." in key else "3"
            source = f"FROM {self._source_name} AS q WHERE"
            if type_ == Type.BOOLEAN:
                negation = self._chooser.choose(("", "NOT "))
                condition = inner.generate_scalar(Type.BOOLEAN, 1)
                return self._chooser.choose(
                    (
                        f"({negation}EXISTS (SELECT 1 {source} q.k = {key} AND {condition}))",
                        f"({key} {negation}IN (SELECT q.k {source} {condition}))",
                    )
                )
            return f"(SELECT max({inner.generate_column(type_)}) {source} q.g = {key})"

        generator = TrinoExpressionGenerator if self._is_trino else ExpressionGenerator
        is_allowed = has_subqueries and self._has_subqueries
        return generator(self._chooser, scope, generate_subquery if is_allowed else None)

    def _generate_condition(self, scope: Scope) -> str:
        return self._create_generator(scope).generate_scalar(Type.BOOLEAN)

    def _generate_value(self, name: str, scope: Scope, allows_default: bool = True) -> str:
        if allows_default and self._choose_extension(0.05):
            return "DEFAULT"
        if self._chooser.choose_bool(0.05):
            return "NULL"
        type_ = COMMON_COLUMNS[name].type
        types: Sequence[Type] = next((it for it in _TYPE_GROUPS if type_ in it), (type_,))
        if type_ == Type.TEXT and not self._is_trino:
            types = (Type.INTEGER, Type.DATE, Type.BOOLEAN, Type.TIMESTAMP)
        if self._chooser.choose_bool(0.4):
            type_ = self._chooser.choose(types)
        if not scope:
            return self._create_generator(_create_scope("")).generate_literal(type_)
        return self._create_generator(scope).generate_scalar(type_)

    def _choose_columns(self) -> list[str]:
        return self._chooser.choose_permutation(_COLUMN_NAMES)[: self._chooser.choose(range(1, 5))]

    def _choose_inserted_columns(self) -> tuple[str, list[str]]:
        """Return the statement's column list, which may be empty, and the columns that it fills."""
        if self._chooser.choose_bool(0.25):
            return "", _COLUMN_NAMES[: 3 if self._choose_extension(0.5) else None]
        names = self._choose_columns()
        return f" ({', '.join(names)})", names

    def _choose_target(self, allows_alias: bool) -> tuple[str, str]:
        """Return the target's clause, and the qualifier of its columns."""
        name = self._chooser.choose((self._target_name, f"{NAMESPACE}.{self._target_name}"))
        clause = f"ONLY {name}" if self._choose_extension(0.1) else name
        if allows_alias and self._chooser.choose_bool(0.5):
            return f"{clause} {self._chooser.choose(('AS a', 'a'))}", "a"
        return clause, self._chooser.choose((self._target_name, name))

    def _generate_insert(self) -> str:
        column_list, names = self._choose_inserted_columns()
        prefix = f"INSERT INTO {self._target_name}{column_list}"
        if self._chooser.choose_bool(0.4):
            rows = self._chooser.repeat(
                1, 3, lambda: ", ".join(self._generate_value(name, []) for name in names)
            )
            return f"{prefix} VALUES {', '.join(f'({row})' for row in rows)}"
        scope = _create_scope("r")
        values = ", ".join(self._generate_value(it, scope, allows_default=False) for it in names)
        condition = self._generate_condition(scope)
        return f"{prefix} SELECT {values} FROM {self._source_name} AS r WHERE {condition}"

    def _generate_assignments(self, scope: Scope) -> str:
        names = self._choose_columns()
        if self._choose_extension(0.1):
            inner_scope = [*_create_scope("p"), *(it for it in scope if "." in it.sql)]
            # An untyped NULL would be text in a subquery.
            generator = self._create_generator(inner_scope, has_subqueries=False)
            values = [generator.generate_scalar(COMMON_COLUMNS[it].type) for it in names]
            condition = f"p.id = {generator.generate_column(Type.INTEGER)} AND p.id = 3"
            query = f"SELECT {', '.join(values)} FROM {self._source_name} AS p WHERE {condition}"
            return f"({', '.join(names)}) = ({query})"
        values = [self._generate_value(name, scope) for name in names]
        if self._choose_extension(0.15):
            return f"({', '.join(names)}) = ROW({', '.join(values)})"
        return ", ".join(f"{name} = {value}" for name, value in zip(names, values, strict=True))

    def _generate_source(self) -> tuple[str, list[Expression]]:
        """Return a `FROM` item in which `r.id` is unique, and its columns."""
        scope, name = _create_scope("r"), self._source_name
        kind = self._chooser.choose(("table", "subquery", "join"))
        if kind == "subquery":
            condition = self._generate_condition(_create_scope(""))
            return f"(SELECT * FROM {name} WHERE {condition}) AS r", scope
        if kind == "join":
            join = self._chooser.choose(("JOIN", "LEFT JOIN"))
            return f"{name} AS r {join} {name} AS j ON j.id = r.k", [*scope, *_create_scope("j")]
        return f"{name} AS r", scope

    def _generate_selection(self, keyword: str) -> tuple[str, Scope, str]:
        """Return the target, the scope and the last clauses of an `UPDATE` or a `DELETE`."""
        target, qualifier = self._choose_target(allows_alias=not self._is_trino)
        if self._choose_extension(0.35):
            source, source_scope = self._generate_source()
            scope = [*_create_scope(qualifier), *source_scope]
            condition = f"{qualifier}.k = r.id AND {self._generate_condition(scope)}"
            return target, scope, f" {keyword} {source} WHERE {condition}"
        scope = _create_scope(self._chooser.choose(("", qualifier)))
        condition = self._generate_condition(scope)
        if self._choose_extension(0.15):
            row = f"ROW({qualifier}.*)" if "." in qualifier else qualifier
            condition = f"length({row}::text) % 3 = 0"
        return target, scope, f" WHERE {condition}"

    def _generate_update(self) -> str:
        target, scope, clauses = self._generate_selection("FROM")
        return f"UPDATE {target} SET {self._generate_assignments(scope)}{clauses}"

    def _generate_delete(self) -> str:
        target, _, clauses = self._generate_selection("USING")
        return f"DELETE FROM {target}{clauses}"

    def _generate_merge(self) -> str:
        target, qualifier = self._choose_target(allows_alias=True)
        source, source_scope = self._generate_source()
        # Trino 434 cannot plan most subqueries in the clauses of a MERGE.
        self._has_subqueries = not self._is_trino
        scope = [*_create_scope(qualifier), *source_scope]
        kinds = self._chooser.repeat(1, 4, lambda: self._chooser.choose_bool(0.6))
        # `r.k` repeats, so that the statement may change a row twice and fail. Trino 434 does not
        # notice that if the changes are of different clauses.
        may_repeat = not self._is_trino or kinds.count(True) < 2
        key = self._chooser.choose_weighted({"r.id": 9, "r.k": int(may_repeat)})
        condition = f"{qualifier}.{self._chooser.choose(('k', 'id', 'g'))} = {key}"
        if self._chooser.choose_bool(0.3):
            condition += f" AND {self._generate_condition(scope)}"
        if " JOIN " not in source and self._choose_extension(0.4):
            source_scope = _create_scope("")
        clauses = []
        for index, is_matched in enumerate(kinds):
            clause_scope = scope if is_matched else source_scope
            clause = "WHEN MATCHED" if is_matched else "WHEN NOT MATCHED"
            if is_matched in kinds[index + 1 :] or self._chooser.choose_bool(0.4):
                clause += f" AND {self._generate_condition(clause_scope)}"
            clauses.append(f"{clause} THEN {self._generate_action(is_matched, clause_scope)}")
        return f"MERGE INTO {target} USING {source} ON {condition} {' '.join(clauses)}"

    def _generate_action(self, is_matched: bool, scope: Scope) -> str:
        if self._choose_extension(0.1):
            return "DO NOTHING"
        if not is_matched:
            column_list, names = self._choose_inserted_columns()
            values = ", ".join(self._generate_value(name, scope) for name in names)
            return f"INSERT{column_list} VALUES ({values})"
        if self._chooser.choose_bool(0.2):
            return "DELETE"
        return f"UPDATE SET {self._generate_assignments(scope)}"
