"""The answer of a query through Trino's protocol, and the comparison of two."""

import json
import math
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

import trino
from trino.exceptions import TrinoQueryError

CATALOG = "lake"
MAX_MESSAGE_LENGTH = 200
# Sums of floats depend on the order of the rows.
DOUBLE_TOLERANCE = 1e-9
REAL_TOLERANCE = 1e-5
APPROXIMATE_TOLERANCE = 0.1


@dataclass(frozen=True)
class Case:
    sql: str
    schema: str = "freight"
    time_zone: str = "UTC"
    is_ordered: bool = True

    def get_key(self) -> str:
        return f"{self.time_zone} {self.schema} {self.sql}"


@dataclass(frozen=True)
class Answer:
    #: The name and the type of each column.
    columns: list[list[str]] = field(default_factory=list)
    #: The values as the protocol has them.
    rows: list[list[Any]] = field(default_factory=list)
    error: str | None = None


def fetch_answer(url: str, case: Case) -> Answer:
    address = urlsplit(url)
    with trino.dbapi.connect(  # type: ignore[no-untyped-call]
        host=address.hostname,
        port=address.port,
        user="analyst",
        catalog=CATALOG,
        schema=case.schema,
        timezone=case.time_zone,
        legacy_primitive_types=True,
    ) as connection:
        cursor = connection.cursor()
        try:
            rows = cursor.execute(case.sql).fetchall()
        except TrinoQueryError as error:
            return Answer(error=" ".join(error.message.split())[:MAX_MESSAGE_LENGTH])
        return Answer(
            [[column.name, column.type_code] for column in cursor.description or []], rows
        )


def compare_answers(case: Case, expected: Answer, actual: Answer) -> tuple[str, str]:
    """Return the outcome and its details. Only the outcome `differs` is silent."""
    if expected.error is not None:
        return (
            ("both fail", "") if actual.error is not None else ("only Trino fails", expected.error)
        )
    if actual.error is not None:
        return "refused", actual.error
    for expected_column, column in zip(expected.columns, actual.columns, strict=False):
        if expected_column != column:
            return "differs", f"expected the column {expected_column}, got {column}"
    if (len(expected.columns), len(expected.rows)) != (len(actual.columns), len(actual.rows)):
        return "differs", f"expected {len(expected.rows)} rows, got {len(actual.rows)}"
    tolerances = [_select_tolerance(case, type_name) for _, type_name in expected.columns]
    for expected_row, row in zip(
        _order_rows(case, expected), _order_rows(case, actual), strict=True
    ):
        for values in zip(expected_row, row, tolerances, strict=True):
            if not _is_same_value(*values):
                return "differs", f"expected {values[0]!r}, got {values[1]!r} in the row {row[0]!r}"
    return "agrees", ""


def _select_tolerance(case: Case, type_name: str) -> float:
    if "approx_" in case.sql:
        return APPROXIMATE_TOLERANCE
    return REAL_TOLERANCE if "real" in type_name else DOUBLE_TOLERANCE * ("double" in type_name)


def _order_rows(case: Case, answer: Answer) -> list[list[Any]]:
    def format_row(row: list[Any]) -> str:
        return json.dumps([f"{it + 0:.6g}" if isinstance(it, float) else it for it in row])

    return answer.rows if case.is_ordered else sorted(answer.rows, key=format_row)


def _is_same_value(expected: Any, actual: Any, tolerance: float) -> bool:
    if isinstance(expected, dict) and isinstance(actual, dict):
        expected, actual = (sorted(map(list, it.items())) for it in (expected, actual))
    if isinstance(expected, list) and isinstance(actual, list):
        pairs = zip(expected, actual, strict=False)
        return len(expected) == len(actual) and all(_is_same_value(*it, tolerance) for it in pairs)
    if tolerance and isinstance(expected, int | float) and isinstance(actual, int | float):
        return math.isclose(
            expected, actual, rel_tol=tolerance, abs_tol=min(tolerance, REAL_TOLERANCE)
        )
    return bool(expected == actual)
