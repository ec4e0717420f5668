"""Tables with NULLs, duplicates and skew. All have the same columns."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date, timedelta
from decimal import Decimal
from enum import Enum
from random import Random

import pyarrow as pa


class Type(Enum):
    """The types of expressions. `INTEGER` stands for both widths."""

    INTEGER = "bigint"
    TEXT = "text"
    DECIMAL = "numeric(12, 2)"
    FLOAT = "float8"
    DATE = "date"
    BOOLEAN = "boolean"


@dataclass(frozen=True)
class Table:
    name: str
    row_count: int
    file_count: int


# A join reads a table of up to 32 files in every task, and gives a larger one a stage of its own.
TABLES = (
    Table("tiny", 8, 3),
    Table("nothing", 0, 0),
    Table("small", 40, 5),
    Table("medium", 150, 36),
    Table("large", 10_000, 8),
)

COLUMN_TYPES = {
    "k": Type.INTEGER,
    "id": Type.INTEGER,
    "g": Type.INTEGER,
    "s": Type.TEXT,
    "d": Type.DECIMAL,
    "f": Type.FLOAT,
    "e": Type.DATE,
    "b": Type.BOOLEAN,
}

# Arrow stores up to 12 bytes inline, and Iceberg truncates bounds to 16 characters.
TEXTS = ("a", "", "ab", "B", "b", "a longer prefix in common 1", "a longer prefix in common 2", "é")
# Multiples of a power of two, whose sums are exact in any order.
FLOATS = (1.0, 0.0, 0.25, -1.5, 2.0, 7.75, -0.0, 100.5, math.nan)
FIRST_DATE = date(2023, 12, 25)
NULL_PROBABILITY = 0.12


def generate_rows(table: Table, seed: int) -> pa.Table:
    random = Random(f"{seed} {table.name}")

    def generate_column(value_count: int, convert: Callable[[int], object]) -> list[object]:
        return [
            None
            if random.random() < NULL_PROBABILITY
            else convert(int(value_count * random.random() ** 2))
            for _ in range(table.row_count)
        ]

    columns = {
        "k": (pa.int64(), generate_column(40, lambda value: value - 2)),
        "id": (pa.int64(), list(range(table.row_count))),
        "g": (pa.int32(), generate_column(6, int)),
        "s": (pa.string(), generate_column(len(TEXTS), TEXTS.__getitem__)),
        "d": (pa.decimal128(12, 2), generate_column(60, lambda value: Decimal(value - 8) / 4)),
        "f": (pa.float64(), generate_column(len(FLOATS), FLOATS.__getitem__)),
        "e": (pa.date32(), generate_column(70, lambda value: FIRST_DATE + timedelta(value))),
        "b": (pa.bool_(), generate_column(2, bool)),
    }
    schema = pa.schema(pa.field(name, type_, name != "id") for name, (type_, _) in columns.items())
    return pa.table([values for _, values in columns.values()], schema=schema)
