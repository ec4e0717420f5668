"""Comparison of a result in PostgreSQL's text format with DuckDB's.

DuckDB's column type decides how a value is parsed and compared. Only floating-point columns have
a tolerance.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from typing import Any

import duckdb

RELATIVE_TOLERANCE = 1e-9

Row = tuple[Any, ...]
TextRow = Sequence[str | None]

_PARSERS: dict[str, Callable[[str], Any]] = {
    **dict.fromkeys(("tinyint", "smallint", "integer", "bigint", "hugeint", "decimal"), Decimal),
    "double": float,
    "varchar": str,
    "boolean": {"t": True, "f": False}.__getitem__,
    "date": date.fromisoformat,
    "timestamp": datetime.fromisoformat,
}


@dataclass(frozen=True)
class ExpectedResult:
    """DuckDB's rows, and its type ID for each column."""

    types: list[str]
    rows: list[Row]


def fetch_expected_result(connection: duckdb.DuckDBPyConnection, sql: str) -> ExpectedResult:
    rows = connection.execute(sql).fetchall()
    return ExpectedResult([column[1].id for column in connection.description], rows)


def find_difference(
    expected: ExpectedResult,
    column_count: int,
    text_rows: Sequence[TextRow],
    *,
    is_ordered: bool,
    relative_tolerance: float = RELATIVE_TOLERANCE,
) -> str | None:
    """Describe the first difference between `text_rows` and `expected`, if there is one."""
    if column_count != len(expected.types):
        return f"{column_count} columns, expected {len(expected.types)}"
    if len(text_rows) != len(expected.rows):
        return f"{len(text_rows)} rows, expected {len(expected.rows)}"
    try:
        actual_rows = [parse_row(row, expected.types) for row in text_rows]
    except ValueError as error:
        return str(error)
    expected_rows = expected.rows
    if not is_ordered:
        actual_rows = _sort_rows(actual_rows, expected.types)
        expected_rows = _sort_rows(expected_rows, expected.types)
    for index, (actual, reference) in enumerate(zip(actual_rows, expected_rows, strict=True)):
        pairs = zip(actual, reference, strict=True)
        if not all(_is_equal(left, right, relative_tolerance) for left, right in pairs):
            return f"row {index} is {_format_row(actual)}, expected {_format_row(reference)}"
    return None


def parse_row(row: TextRow, types: Sequence[str]) -> Row:
    if len(row) != len(types):
        raise ValueError(f"row {row} has {len(row)} values, expected {len(types)}")
    return tuple(map(_parse_value, row, types))


def _parse_value(text: str | None, type_id: str) -> Any:
    if type_id not in _PARSERS:
        raise ValueError(f"cannot compare values of type {type_id}")
    if text is None:
        return None
    try:
        value = _PARSERS[type_id](text)
    except (ArithmeticError, KeyError, ValueError):
        value = None
    # DuckDB has no such values, and they cannot be sorted among those that it has.
    is_decimal_nan = isinstance(value, Decimal) and value.is_nan()
    has_time_zone = isinstance(value, datetime) and value.tzinfo is not None
    if value is None or is_decimal_nan or has_time_zone:
        raise ValueError(f"{text!r} is not a valid {type_id}")
    return value


def _sort_rows(rows: Sequence[Row], types: Sequence[str]) -> list[Row]:
    """Sort by the exact columns first, so that rounding errors do not change the pairing."""
    indexes = sorted(range(len(types)), key=lambda index: types[index] == "double")
    return sorted(rows, key=lambda row: [_get_sort_key(row[index]) for index in indexes])


def _get_sort_key(value: Any) -> tuple[Any, ...]:
    if value is None:
        return (2,)
    return (1,) if _is_nan(value) else (0, value)


def _is_nan(value: Any) -> bool:
    return isinstance(value, float) and math.isnan(value)


def _is_equal(actual: Any, expected: Any, relative_tolerance: float) -> bool:
    if isinstance(actual, float) and isinstance(expected, float):
        is_close = math.isclose(actual, expected, rel_tol=relative_tolerance)
        return is_close or (_is_nan(actual) and _is_nan(expected))
    return bool(actual == expected)


def _format_row(row: Row) -> str:
    return "(" + ", ".join("NULL" if value is None else str(value) for value in row) + ")"
