"""The tables of the client tests, as Arrow data and as PostgreSQL's DDL."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import UUID

import pyarrow as pa

SHIPMENT_COUNT = 1000
CITIES = ["Oslo", "Zürich", "Lagos", None]
START_TIME = datetime(2025, 3, 1, tzinfo=UTC)
ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"

SHIPMENTS = pa.Table.from_pylist(
    [
        {
            "id": index,
            "city": CITIES[index % 4],
            "weight": Decimal(index) / 4,
            "shipped_at": START_TIME + timedelta(minutes=index * 7),
        }
        for index in range(SHIPMENT_COUNT)
    ],
    pa.schema(
        [
            pa.field("id", pa.int64(), nullable=False),
            ("city", pa.string()),
            ("weight", pa.decimal128(9, 2)),
            ("shipped_at", pa.timestamp("us", "UTC")),
        ]
    ),
)

# The name, Arrow type, PostgreSQL type and only value of each column of `billing.samples`.
SAMPLE_COLUMNS = [
    ("is_paid", pa.bool_(), "boolean", True),
    ("quantity", pa.int32(), "integer", -7),
    ("ratio", pa.float32(), "real", 0.5),
    ("rate", pa.float64(), "double precision", 1e-3),
    ("due_on", pa.date32(), "date", date(2025, 2, 28)),
    ("due_time", pa.time64("us"), "time", time(12, 30, 1, 500)),
    ("created_at", pa.timestamp("us"), "timestamp", datetime(2025, 1, 2, 3, 4, 5)),
    ("token", pa.uuid(), "uuid", UUID(int=42)),
    ("payload", pa.binary(), "bytea", b"\x00\xff"),
    ("tags", pa.list_(pa.string()), "text[]", ["a b", None]),
    ("stops", pa.list_(pa.int32()), "integer[]", [3, 1]),
    ("Total Due", pa.decimal128(38, 10), "numeric(38,10)", Decimal("12.5000000000")),
]
SAMPLE_ROW = tuple(value for *_, value in SAMPLE_COLUMNS)

TABLES = {
    ("freight", "shipments"): SHIPMENTS,
    ("freight", "Route Plans"): pa.table({"route": ["north"]}),
    ("billing", "samples"): pa.table(
        {name: pa.array([value], arrow_type) for name, arrow_type, _, value in SAMPLE_COLUMNS}
    ),
}

POSTGRES_DDL = f"""
CREATE SCHEMA freight;
CREATE SCHEMA billing;
CREATE TABLE freight.shipments (
    id bigint NOT NULL, city text, weight numeric(9,2), shipped_at timestamptz);
CREATE TABLE freight."Route Plans" (route text);
CREATE TABLE billing.samples (
    {", ".join(f'"{name}" {sql_type}' for name, _, sql_type, _ in SAMPLE_COLUMNS)});
"""
