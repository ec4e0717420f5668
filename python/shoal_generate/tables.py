"""Tables with NULLs, duplicates, skew and boundary values."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from enum import Enum
from itertools import product
from random import Random
from typing import Any

import pyarrow as pa


class Type(Enum):
    """The types of expressions. `INTEGER` stands for both widths."""

    INTEGER = "bigint"
    TEXT = "text"
    DECIMAL = "numeric(12, 2)"
    FLOAT = "float8"
    DATE = "date"
    BOOLEAN = "boolean"
    TIMESTAMP = "timestamp"
    TIMESTAMPTZ = "timestamptz"


@dataclass(frozen=True)
class Column:
    """Earlier `values` are more frequent. Without any, the column holds the row number.

    An ascending column has disjoint bounds in the table's files, which lets filters prune them.
    An array or a struct has a `nested_sql_type`, and its `type` is that of its first scalar.
    """

    type: Type
    arrow_type: pa.DataType
    values: Sequence[Any] = ()
    null_probability: float = 0.12
    is_ascending: bool = False
    nested_sql_type: str | None = None


@dataclass(frozen=True)
class Table:
    """In each partition of a partitioned table, some nullable columns hold only NULL."""

    name: str
    row_count: int
    append_count: int
    columns: Mapping[str, Column]
    max_row_group_size: int = 1_000_000
    partition_column: str | None = None


ALL_NULL_PROBABILITY = 0.3
# Arrow stores up to 12 bytes inline, and Iceberg truncates bounds to 16 characters.
TEXTS = ("a", "", "ab", "B", "b", "a longer prefix in common 1", "a longer prefix in common 2", "é")
# Multiples of a power of two, whose sums are exact in any order.
FLOATS = (1.0, 0.0, 0.25, -1.5, 2.0, 7.75, -0.0, 100.5, math.nan)
DATES = [date(2023, 12, 25) + timedelta(days) for days in range(70)]
TIMESTAMPS = [
    datetime(2023, 12, 31) + timedelta(hours=6 * step, microseconds=-(step % 3))
    for step in range(250)
]
# Santiago changes its clocks at midnight, and Lord Howe by 30 minutes.
TIME_ZONES = ("UTC", "America/New_York", "America/Santiago", "Australia/Lord_Howe", "Asia/Kolkata")
# The days on which one of those zones changes its clocks.
TRANSITION_DAYS = [datetime(2024, *day) for day in ((3, 10), (9, 8), (11, 3), (4, 7), (10, 6))]
TRANSITION_TIMES = [
    day + timedelta(hours=hours)
    for day in TRANSITION_DAYS
    for hours in (0, 2.5, 1.5, 4, 5, 6.5, -0.5, -9, -17, -24, 28)
]


def _list_boundaries(limit: int) -> list[int]:
    """Return the limits of a two's complement type, and values near narrower types' limits."""
    powers = [sign * 2**bits for bits in (7, 8, 15, 16, 31, 32, 53, 62) for sign in (1, -1)]
    values = [0, 1, -1, limit - 1, -limit, *(power + step for power in powers for step in (-1, 0))]
    return [value for value in values if -limit <= value < limit]


def _list_decimals(values: Sequence[int], scale: int = 2) -> list[Decimal]:
    return [Decimal(f"{value}e-{scale}") for value in values]


COMMON_COLUMNS = {
    "k": Column(Type.INTEGER, pa.int64(), range(-2, 38)),
    "id": Column(Type.INTEGER, pa.int64(), null_probability=0),
    "g": Column(Type.INTEGER, pa.int32(), range(6)),
    "s": Column(Type.TEXT, pa.string(), TEXTS),
    "d": Column(Type.DECIMAL, pa.decimal128(12, 2), _list_decimals(range(-200, 1300, 25))),
    "f": Column(Type.FLOAT, pa.float64(), FLOATS),
    "e": Column(Type.DATE, pa.date32(), [*DATES, *(it.date() for it in TRANSITION_TIMES)]),
    "b": Column(Type.BOOLEAN, pa.bool_(), (False, True)),
    "t": Column(Type.TIMESTAMP, pa.timestamp("us"), TRANSITION_TIMES + TIMESTAMPS),
    "z": Column(
        Type.TIMESTAMPTZ,
        pa.timestamp("us", "UTC"),
        [value.replace(tzinfo=UTC) for value in TRANSITION_TIMES],
    ),
}

FACT_COLUMNS = COMMON_COLUMNS | {
    "ship_date": Column(Type.DATE, pa.date32(), DATES[:14], 0, is_ascending=True),
    "created_at": Column(
        Type.TIMESTAMPTZ,
        pa.timestamp("us", "UTC"),
        [value.replace(tzinfo=UTC) for value in TIMESTAMPS[:40]],
        0,
        is_ascending=True,
    ),
    "status": Column(Type.TEXT, pa.string(), ("delivered", "in transit", "twelve bytes!"), 0),
    "label": Column(Type.TEXT, pa.string(), [f"{'x' * (n % 17)}{n}" for n in range(700)], 0.02),
    "customer": Column(Type.INTEGER, pa.int32(), range(160), 0),
    "pieces": Column(Type.INTEGER, pa.int32(), range(1, 300), 0),
    "rare": Column(Type.INTEGER, pa.int64(), range(5), 0.995),
    "charge": Column(Type.DECIMAL, pa.decimal128(9, 2), _list_decimals(range(1, 90_000, 37)), 0),
    "weight": Column(Type.FLOAT, pa.float64(), [n / 8 for n in range(1, 4000, 3)], 0),
    "edge_int": Column(Type.INTEGER, pa.int32(), _list_boundaries(2**31)),
    "edge_long": Column(Type.INTEGER, pa.int64(), _list_boundaries(2**63)),
    "edge_decimal": Column(
        Type.DECIMAL, pa.decimal128(18, 2), _list_decimals([0, 1, -1, 10**18 - 1, 1 - 10**18])
    ),
    "wide_decimal": Column(
        Type.DECIMAL,
        pa.decimal128(30, 2),
        _list_decimals([*_list_boundaries(2**63), 2**63, 2**64, 10**30 - 1, 1 - 10**30]),
    ),
    "edge_float": Column(Type.FLOAT, pa.float64(), (0.0, -0.0, 0.5, -3.0, math.inf, -math.inf)),
    "edge_date": Column(
        Type.DATE,
        pa.date32(),
        (date(1970, 1, 1), date(1969, 12, 31), date(1, 1, 2), date(9999, 12, 30)),
    ),
}

# A join reads a table of up to 32 files in every task, and gives a larger one a stage of its own.
COMMON_TABLES = (
    Table("tiny", 8, 3, COMMON_COLUMNS),
    Table("nothing", 0, 0, COMMON_COLUMNS),
    Table("small", 40, 5, COMMON_COLUMNS, max_row_group_size=3),
    Table("sparse", 36, 2, COMMON_COLUMNS, partition_column="g"),
    Table("medium", 150, 36, COMMON_COLUMNS),
    Table("large", 10_000, 8, COMMON_COLUMNS, max_row_group_size=700),
)
# A row group of `bulk_facts` is longer than a record batch.
FACT_TABLES = (
    Table("facts", 3_000, 24, FACT_COLUMNS, max_row_group_size=70),
    Table("daily_facts", 2_000, 2, FACT_COLUMNS, partition_column="ship_date"),
    Table("bulk_facts", 20_000, 2, FACT_COLUMNS),
)

ARRAYS: Sequence[list[int | None]] = (
    [1, 2],
    [],
    [1],
    [None],
    [2, 1, None],
    [1, 2, 3],
    [0, 0],
    [1, None],
)
ARRAY_TYPE = pa.list_(pa.int64())
STRUCTS = [
    {"k": number, "s": text, "a": ARRAYS[index % len(ARRAYS)] if index % 3 else None}
    for index, (number, text) in enumerate(product((None, 1, 0, 2), (None, "a", TEXTS[5])))
]
STRUCT_TYPE = pa.struct({"k": pa.int64(), "s": pa.string(), "a": ARRAY_TYPE})
STRUCT_DEFINITION = "item AS (k bigint, s text, a bigint[])"
STRUCT_ARRAYS = [[], [None, STRUCTS[4]], *(STRUCTS[index:][: 1 + index % 3] for index in range(12))]
NESTED_TABLE = Table(
    "nested",
    row_count=40,
    append_count=3,
    columns={
        "id": COMMON_COLUMNS["id"],
        "k": Column(Type.INTEGER, pa.int64(), range(5)),
        "a": Column(Type.INTEGER, ARRAY_TYPE, ARRAYS, nested_sql_type="bigint[]"),
        "r": Column(Type.INTEGER, STRUCT_TYPE, STRUCTS, nested_sql_type="item"),
        # pyiceberg writes an empty list for a NULL list of structs.
        "l": Column(
            Type.INTEGER, pa.list_(STRUCT_TYPE), STRUCT_ARRAYS, 0, nested_sql_type="item[]"
        ),
    },
    max_row_group_size=5,
)
TABLES = (*COMMON_TABLES, *FACT_TABLES, NESTED_TABLE)


def generate_rows(table: Table, seed: int) -> pa.Table:
    random = Random(f"{seed} {table.name}")

    def generate_values(column: Column) -> list[Any]:
        if not column.values:
            return list(range(table.row_count))
        values = [
            None
            if random.random() < column.null_probability
            else column.values[int(len(column.values) * random.random() ** 2)]
            for _ in range(table.row_count)
        ]
        return sorted(values) if column.is_ascending else values

    values = {name: generate_values(column) for name, column in table.columns.items()}
    for name, column in table.columns.items():
        if table.partition_column and table.partition_column != name and column.null_probability:
            keys = values[table.partition_column]
            is_null = {key: random.random() < ALL_NULL_PROBABILITY for key in dict.fromkeys(keys)}
            rows = zip(keys, values[name], strict=True)
            values[name] = [None if is_null[key] else value for key, value in rows]
    schema = pa.schema(
        pa.field(name, column.arrow_type, name != "id") for name, column in table.columns.items()
    )
    return pa.table(values, schema=schema)
