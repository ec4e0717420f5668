"""The window functions of one select list."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from shoal_generate.decisions import Chooser
from shoal_generate.expressions import DIRECTIONS, Expression, ExpressionGenerator, Scope, join_sql
from shoal_generate.tables import Type

# The size of a running concatenation is quadratic in the number of rows.
MAX_CONCATENATED_ROW_COUNT = 200

_PEER_FRAMES = (
    "",
    " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    " RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    " GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW",
)
_INTERVAL_FRAMES = (
    " RANGE INTERVAL '1 day' PRECEDING",
    " RANGE BETWEEN INTERVAL '24 hours' PRECEDING AND INTERVAL '1 month' FOLLOWING",
)
_OFFSET_FRAMES = {
    Type.INTEGER: (
        " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING",
        " RANGE BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
    ),
    **dict.fromkeys((Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ), _INTERVAL_FRAMES),
}
_EXCLUSION_WEIGHTS = {"": 12, " EXCLUDE CURRENT ROW": 1, " EXCLUDE GROUP": 1, " EXCLUDE TIES": 1}
_ROW_FRAMES = (
    " ROWS UNBOUNDED PRECEDING",
    " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
    " ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING",
    " ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
)


@dataclass(frozen=True)
class _Window:
    partition_keys: Scope
    sort_keys: Scope
    direction_indexes: Sequence[int]

    def reverse_order(self) -> "_Window":
        return replace(self, direction_indexes=[index ^ 1 for index in self.direction_indexes])

    def format_clause(self, frame: str = "") -> str:
        clauses = [f"PARTITION BY {join_sql(self.partition_keys)}"] if self.partition_keys else []
        if self.sort_keys:
            pairs = zip(self.sort_keys, self.direction_indexes, strict=True)
            ordering = ", ".join(key.sql + DIRECTIONS[index] for key, index in pairs)
            clauses.append(f"ORDER BY {ordering}{frame}")
        return f" OVER ({' '.join(clauses)})"


class WindowGenerator:
    """Generates functions of a few columns of `scope`, often over the same or opposite windows."""

    def __init__(self, chooser: Chooser, scope: Scope, row_estimate: int) -> None:
        self._chooser = chooser
        self._columns = list(dict.fromkeys(chooser.repeat(1, 4, lambda: chooser.choose(scope))))
        self._expressions = ExpressionGenerator(chooser, self._columns)
        self._can_concatenate = row_estimate <= MAX_CONCATENATED_ROW_COUNT
        self._last_window: _Window | None = None

    def generate_scope(self) -> Scope:
        """Return the functions and the columns that they read.

        At most one function depends on row positions, because two could number equal rows
        differently.
        """
        functions = self._chooser.repeat(0, 1, self._generate_row_function)
        functions += self._chooser.repeat(1 - len(functions), 2, self._generate_peer_function)
        return functions + self._columns

    def _generate_peer_function(self) -> Expression:
        """Return a function that gives rows that tie the same value."""
        chooser, expressions = self._chooser, self._expressions
        if self._last_window and chooser.choose_bool(0.4):
            window = chooser.choose((self._last_window, self._last_window.reverse_order()), (1, 3))
        else:
            window = self._generate_window(chooser.repeat(0, 2, expressions.generate_key))
        if chooser.choose_bool(0.3):
            function = chooser.choose(("rank", "dense_rank"))
            return Expression(f"{function}(){window.format_clause()}", Type.INTEGER)
        frames = list(_PEER_FRAMES)
        if len(window.sort_keys) == 1:
            frames += _OFFSET_FRAMES.get(window.sort_keys[0].type, ())
        clause, type_ = window.format_clause(self._choose_frame(frames)), expressions.choose_type()
        return Expression(expressions.generate_aggregate(type_, clause), type_)

    def _generate_row_function(self) -> Expression:
        """Return a function of row positions. It sorts by all columns."""
        chooser, expressions = self._chooser, self._expressions
        window = self._generate_window(chooser.choose_permutation(self._columns))
        clause, framed = (
            window.format_clause(),
            window.format_clause(self._choose_frame(_ROW_FRAMES)),
        )
        if self._can_concatenate and chooser.choose_bool(0.2):
            value = expressions.generate_column(Type.INTEGER)
            return Expression(expressions.generate_concatenation(value, window=framed), Type.TEXT)
        type_ = expressions.choose_type()
        if chooser.choose_bool(0.3):
            return Expression(expressions.generate_aggregate(type_, framed), type_)
        argument = expressions.generate_column(type_)
        offset = expressions.generate_column(Type.INTEGER)
        functions = (
            Expression(f"row_number(){clause}", Type.INTEGER),
            Expression(f"ntile(3){clause}", Type.INTEGER),
            Expression(f"lag({argument}){clause}", type_),
            Expression(f"lead({argument}, 2){clause}", type_),
            Expression(f"first_value({argument}){framed}", type_),
            Expression(f"last_value({argument}){framed}", type_),
            Expression(f"nth_value({argument}, 2){framed}", type_),
            Expression(f"lag({argument}, ({offset} % 3)::integer, {argument}){clause}", type_),
        )
        return chooser.choose(functions, (3, 1, 1, 1, 1, 1, 1, 1))

    def _choose_frame(self, frames: Sequence[str]) -> str:
        frame = self._chooser.choose(frames)
        exclusion = self._chooser.choose_weighted(_EXCLUSION_WEIGHTS)
        # PostgreSQL's `first_value` can then return the current row, which these frames lack.
        if not frame or ("TIES" in exclusion and frame in _ROW_FRAMES[2:]):
            return frame
        return frame + exclusion

    def _generate_window(self, sort_keys: Scope) -> _Window:
        partition_keys = self._chooser.repeat(0, 2, self._expressions.generate_key)
        indexes = self._chooser.nest(
            "ordering", lambda: [self._chooser.choose(range(len(DIRECTIONS))) for _ in sort_keys]
        )
        self._last_window = _Window(partition_keys, sort_keys, indexes)
        return self._last_window
