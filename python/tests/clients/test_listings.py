"""Trino's `SHOW` and `DESCRIBE` statements."""

import pytest
from psycopg import errors

SHIPMENT_COLUMNS = [
    ("id", "bigint", "", ""),
    ("city", "text", "", ""),
    ("weight", "numeric(9,2)", "", ""),
    ("shipped_at", "timestamp with time zone", "", ""),
]


@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        ("SHOW SCHEMAS LIKE '%i%g%'", [("billing",), ("freight",)]),
        ("SHOW TABLES", [("samples",)]),
        ("SHOW TABLES FROM Freight", [("Route Plans",), ("shipments",)]),
        ("SHOW TABLES IN freight LIKE 'Route_P%'", [("Route Plans",)]),
        ("SHOW TABLES IN freight LIKE 'Route!_P%' ESCAPE '!'", []),
        ("SHOW TABLES LIKE 'x'' OR ''a'' = ''a'", []),
        ("DESCRIBE freight.shipments", SHIPMENT_COLUMNS),
        ("SHOW COLUMNS FROM freight.shipments LIKE 'c%'", SHIPMENT_COLUMNS[1:2]),
        (
            'SHOW CREATE TABLE freight."Route Plans"',
            [('CREATE TABLE freight."Route Plans" (\n   route text\n)',)],
        ),
    ],
)
def test_statement_lists_objects(connection, sql, expected_rows):
    connection.execute("SET search_path = billing")
    assert connection.execute(sql).fetchall() == expected_rows


def test_name_may_start_with_the_only_catalog(connection):
    [(catalog,)] = connection.execute("SHOW CATALOGS")
    assert connection.execute(f"SHOW TABLES FROM {catalog}.billing").fetchall() == [("samples",)]
    assert connection.execute(f"DESC {catalog}.freight.shipments").fetchall() == SHIPMENT_COLUMNS


@pytest.mark.parametrize(
    "sql",
    [
        "SHOW TABLES FROM missing",
        "SHOW TABLES FROM missing.freight",
        "DESCRIBE freight.missing",
        "DESCRIBE missing.freight.shipments",
        'SHOW CREATE TABLE "it\'s missing"',
    ],
)
def test_missing_object_is_an_error(connection, sql):
    with pytest.raises(errors.ProgrammingError, match=r"missing.* does not exist"):
        connection.execute(sql)
