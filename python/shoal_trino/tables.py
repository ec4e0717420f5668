"""The tables of the schema `freight`. Their rows depend only on fixed seeds."""

import datetime
import decimal
import json
import random
from pathlib import Path
from typing import Any

import pyarrow as pa

from shoal_tpch.warehouse import create_catalog, publish_table, write_rows

SAMPLE_COUNT = 40
FILE_COUNT = 2
SHIPPER_COUNT = 20
SHIPMENT_COUNT = 2000
PORTS = [
    ("NLRTM", "Rotterdam", "NL", 51.95, 4.14, "Europe/Amsterdam"),
    ("DEHAM", "Hamburg", "DE", 53.54, 9.98, "Europe/Berlin"),
    ("CNSHA", "Shanghai", "CN", 31.23, 121.49, "Asia/Shanghai"),
    ("SGSIN", "Singapore", "SG", 1.26, 103.84, "Asia/Singapore"),
    ("USLAX", "Los Angeles", "US", 33.74, -118.27, "America/Los_Angeles"),
    ("USNYC", "New York", "US", 40.68, -74.04, "America/New_York"),
]
TIMESTAMP_TYPE = pa.timestamp("us", "UTC")
ITEM_TYPE = pa.struct(
    [("sku", pa.string()), ("quantity", pa.int32()), ("unit_price", pa.float64())]
)
SCHEMAS = {
    "ports": pa.schema(
        [
            ("code", pa.string()),
            ("name", pa.string()),
            ("country", pa.string()),
            ("latitude", pa.float64()),
            ("longitude", pa.float64()),
            ("time_zone", pa.string()),
        ]
    ),
    "shippers": pa.schema(
        [
            ("shipper_id", pa.int64()),
            ("name", pa.string()),
            ("tier", pa.string()),
            ("email", pa.string()),
            ("phone", pa.string()),
            ("website", pa.string()),
        ]
    ),
    "shipments": pa.schema(
        [
            ("shipment_id", pa.int64()),
            ("shipper_id", pa.int64()),
            ("tracking_number", pa.string()),
            ("origin", pa.string()),
            ("destination", pa.string()),
            ("mode", pa.string()),
            ("status", pa.string()),
            ("ship_date", pa.date32()),
            ("created_at", TIMESTAMP_TYPE),
            ("promised_at", TIMESTAMP_TYPE),
            ("delivered_at", TIMESTAMP_TYPE),
            ("weight_kg", pa.float64()),
            ("pieces", pa.int32()),
            ("revenue", pa.decimal128(12, 2)),
            ("declared_value", pa.string()),
            ("tags", pa.list_(pa.string())),
            ("charges", pa.map_(pa.string(), pa.float64())),
            ("items", pa.list_(ITEM_TYPE)),
            ("payload", pa.string()),
        ]
    ),
    "events": pa.schema(
        [
            ("shipment_id", pa.int64()),
            ("event_time", TIMESTAMP_TYPE),
            ("event_type", pa.string()),
            ("latitude", pa.float64()),
            ("longitude", pa.float64()),
        ]
    ),
}


def generate_freight_tables() -> dict[str, pa.Table]:
    """Return each table by name. The rows depend only on the fixed seed."""
    generator = random.Random(7)
    rows: dict[str, list[Any]] = {"ports": PORTS, "shippers": [], "shipments": [], "events": []}
    for shipper_id in range(1, SHIPPER_COUNT + 1):
        rows["shippers"].append(
            (
                shipper_id,
                f"Shipper {shipper_id:02}",
                ["gold", "silver", "bronze"][shipper_id % 3],
                f"billing@shipper{shipper_id}.example.com",
                f"+31 (10) 555-01{shipper_id:02}",
                f"https://shipper{shipper_id}.example.com/quote?utm_source="
                + ["mail", "search"][shipper_id % 2],
            )
        )
    start_time = datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)
    for shipment_id in range(1, SHIPMENT_COUNT + 1):
        origin, destination = generator.sample(PORTS, 2)
        created_at = start_time + datetime.timedelta(seconds=generator.randrange(120 * 86400))
        status = generator.choices(
            ["delivered", "in_transit", "held", "cancelled"], [70, 20, 6, 4]
        )[0]
        arrival_time = created_at + datetime.timedelta(
            seconds=generator.randrange(86400, 20 * 86400)
        )
        payload = {
            "incoterm": generator.choice(["FOB", "CIF", "DAP"]),
            "customs": {
                "cleared": generator.random() < 0.8,
                "duty": generator.randrange(50000) / 100,
            },
            "stops": [port[0] for port in generator.sample(PORTS, generator.randrange(4))],
        }
        rows["shipments"].append(
            (
                shipment_id,
                1 if generator.random() < 0.3 else generator.randint(2, SHIPPER_COUNT),
                f"VF-{origin[2]}-{shipment_id:07}",
                origin[0],
                destination[0],
                generator.choice(["air", "sea", "road"]),
                status,
                created_at.date(),
                created_at,
                created_at + datetime.timedelta(days=14),
                arrival_time if status == "delivered" else None,
                None if generator.random() < 0.03 else generator.randrange(10, 200000) / 10,
                generator.randint(1, 40),
                decimal.Decimal(generator.randrange(5000, 900000)).scaleb(-2),
                "n/a" if generator.random() < 0.1 else str(generator.randrange(100, 99999)),
                generator.sample(
                    ["hazmat", "reefer", "fragile", "svc:express", "svc:insured"],
                    generator.randrange(4),
                ),
                [
                    (name, generator.randrange(4, 2000) / 4)
                    for name in generator.sample(
                        ["fuel", "customs", "storage"], generator.randint(1, 3)
                    )
                ],
                [
                    {
                        "sku": f"SKU-{generator.randrange(12):02}",
                        "quantity": generator.randint(1, 9),
                        "unit_price": generator.randrange(4, 400) / 4,
                    }
                    for _ in range(generator.randint(1, 3))
                ],
                json.dumps(payload),
            )
        )
        event_types = ["booked", "picked_up", "departed", "delivered"][
            : 4 if status == "delivered" else generator.randint(1, 3)
        ]
        for index, event_type in enumerate(event_types):
            port = destination if event_type == "delivered" else origin
            offset = datetime.timedelta(
                seconds=int((arrival_time - created_at).total_seconds()) * index // 3
            )
            rows["events"].append(
                (
                    shipment_id,
                    created_at + offset,
                    event_type,
                    port[3] + generator.uniform(-0.5, 0.5),
                    port[4] + generator.uniform(-0.5, 0.5),
                )
            )
    return {
        name: pa.Table.from_pylist(
            [dict(zip(schema.names, row, strict=True)) for row in rows[name]], schema
        )
        for name, schema in SCHEMAS.items()
    }


def generate_samples() -> pa.Table:
    """Return rows of every type, with NULL, limits, and times around changes of the clock."""
    generator = random.Random(11)
    starts = [
        "2026-03-08 09:00",
        "2026-11-01 07:30",
        "2026-10-25 00:10",
        "2024-02-29 23:00",
        "2026-01-31 00:00",
        "2025-12-31 22:00",
        "2026-03-07 10:30",
        "2026-10-31 08:30",
        "2026-03-08 01:40",
    ]
    times = [
        datetime.datetime.fromisoformat(start)
        + datetime.timedelta(seconds=generator.choice([0, 1800, 3599.9996, 5400.123456, 45296.5]))
        for start in starts * 4
    ]
    texts = [
        "",
        "a",
        "Rotterdam",
        " padded\t",
        "a,b,,c",
        "straße",
        "VF-NL-0042",
        "50%_off\\",
        "日本語 text",
        "k=1&j=2",
    ]
    inputs = [
        "12",
        "-7",
        "1.5",
        "n/a",
        " 3",
        "1e3",
        "true",
        "2026-03-01",
        "2026-03-08 02:30:00",
        "2026-11-01 01:30:00.1239 Europe/Amsterdam",
        "2026-03-01T10:15:30+02:00",
        "2026-11-01T01:30:00",
        "99999999999",
    ]
    urls = [
        "https://a.example.com:8080/p/q%20r?x=1&y=a+b#top",
        "http://example.com",
        "/path?x",
        "not a url",
        "mailto:a@example.com",
        "https://a_b.example.com/?y=%C3%A9",
    ]
    documents = [
        '{"a": 1, "b": {"c": [1, 2.50, "x"]}, "d": null}',
        '{"b": "text", "a": true}',
        "[1, 2, 3]",
        '{"a": "7", "b": {"c": []}}',
        '"text"',
        "{",
        '{"a": 1.5e1}',
    ]
    choices: dict[str, tuple[pa.DataType, list[Any]]] = {
        "k": (pa.int32(), [1, 2, 3]),
        "i": (pa.int32(), [0, 1, -1, 2, 3, 7, -15, 25, 100, 1234]),
        "n": (pa.int64(), [0, 1, -4, 5, 12, 999, 86400, -123456, 3_000_000_000]),
        "price": (
            pa.decimal128(9, 2),
            [
                decimal.Decimal(it)
                for it in ["0", "0.5", "-2.5", "1.25", "19.99", "-0.05", "12345.67"]
            ],
        ),
        "rate": (
            pa.decimal128(20, 6),
            [decimal.Decimal(it) for it in ["1", "0.333333", "-7.0005", "1234567.891234"]],
        ),
        "f": (pa.float64(), [0.0, 0.5, -2.5, 1.005, 3.0, 1e-4, 123456.789, 2.5e7]),
        "r": (pa.float32(), [0.0, 0.25, -1.5, 0.1, 1024.0]),
        "flag": (pa.bool_(), [True, False]),
        "s": (pa.string(), texts),
        "input": (pa.string(), inputs),
        "url": (pa.string(), urls),
        "document": (pa.string(), documents),
        "zone": (pa.string(), ["UTC", "Europe/Amsterdam", "America/Los_Angeles", "+05:30"]),
        "day": (pa.date32(), [it.date() for it in times]),
        "local_at": (pa.timestamp("us"), times),
        "created_at": (TIMESTAMP_TYPE, [it.replace(tzinfo=datetime.UTC) for it in times]),
        "counts": (pa.list_(pa.int32()), [[], [1], [3, 1, 2], [2, None, 2], [5, 5, -1, 0]]),
        "tags": (pa.list_(pa.string()), [[], ["a"], ["b", "a", "b"], ["x", None]]),
        "charges": (
            pa.map_(pa.string(), pa.float64()),
            [[], [("a", 1.5)], [("b", 2.0), ("a", None)]],
        ),
        "item": (
            ITEM_TYPE,
            [
                {"sku": "a", "quantity": 2, "unit_price": 0.5},
                {"sku": None, "quantity": 7, "unit_price": None},
            ],
        ),
    }
    columns = {"id": pa.array(range(SAMPLE_COUNT), pa.int64())}
    for name, (data_type, values) in choices.items():
        cells = [
            None if generator.random() < 0.12 else generator.choice(values)
            for _ in range(SAMPLE_COUNT)
        ]
        columns[name] = pa.array(cells, data_type)
    return pa.table(columns)


def write_warehouse(directory: Path) -> None:
    """Write the tables as Iceberg in the Hadoop layout."""
    catalog = create_catalog(directory.as_uri())
    for name, rows in {**generate_freight_tables(), "samples": generate_samples()}.items():
        publish_table(
            write_rows(catalog, ("freight", name), rows, 1 if name == "samples" else FILE_COUNT)
        )
