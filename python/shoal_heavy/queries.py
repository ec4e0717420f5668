"""Queries with a hot key, and queries that exceed memory."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Query:
    """`reference_sql` has the result of `sql`, and needs little memory in DuckDB.

    Both are templates, in which each run replaces `$namespace` and `$min_charge`.
    """

    name: str
    sql: str
    reference_sql: str | None = None


CHARGES = "s.freight_charge BETWEEN $min_charge AND 5000"

# The analyst templates of `shoal-bench` over all days, and a join whose key alone is skewed.
SKEW_QUERIES = [
    Query(
        "group_by",
        f"""SELECT s.shipper_id, s.origin_id, s.destination_id, count(*), sum(s.freight_charge) r
        FROM $namespace.shipments s WHERE {CHARGES}
        GROUP BY 1, 2, 3 ORDER BY r DESC, 1, 2, 3 LIMIT 100""",
    ),
    Query(
        "count_distinct",
        f"""SELECT s.shipper_id, count(DISTINCT s.consignee_id) n
        FROM $namespace.shipments s WHERE {CHARGES} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 50""",
    ),
    Query(
        "two_distinct",
        f"""SELECT s.shipper_id, count(DISTINCT s.shipment_id) n, count(DISTINCT s.origin_id)
        FROM $namespace.shipments s WHERE {CHARGES} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 50""",
    ),
    Query(
        "fact_join",
        f"""SELECT s.transport_mode, i.payment_status, count(*), sum(i.amount - s.freight_charge)
        FROM $namespace.shipments s JOIN $namespace.invoices i ON i.shipment_id = s.shipment_id
        WHERE {CHARGES} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    Query(
        "hot_key_join",
        f"""SELECT s.service_level, count(*), count(*) FILTER (WHERE s.freight_charge > i.amount)
        FROM $namespace.shipments s LEFT JOIN $namespace.invoices i ON i.shipment_id = s.shipper_id
        WHERE {CHARGES} GROUP BY 1 ORDER BY 1""",
    ),
    Query(
        "aggregate_join",
        f"""WITH b AS (SELECT shipper_id, max(amount) largest FROM $namespace.invoices GROUP BY 1)
        SELECT s.service_level, count(*), count(*) FILTER (WHERE s.freight_charge > b.largest)
        FROM $namespace.shipments s LEFT JOIN b ON b.shipper_id = s.shipper_id
        WHERE {CHARGES} GROUP BY 1 ORDER BY 1""",
    ),
    Query(
        "window",
        f"""SELECT shipper_id, count(*) n, max(freight_charge - previous_charge)
        FROM (SELECT s.shipper_id, s.freight_charge, lag(s.freight_charge) OVER
            (PARTITION BY s.shipper_id ORDER BY s.created_at, s.shipment_id) previous_charge
          FROM $namespace.shipments s WHERE {CHARGES}) t
        WHERE freight_charge > previous_charge GROUP BY 1 ORDER BY n DESC, 1 LIMIT 50""",
    ),
    Query(
        "percentile",
        f"""SELECT s.shipper_id, count(*) n,
          percentile_cont(0.5) WITHIN GROUP (ORDER BY s.weight_kg),
          percentile_cont(0.75) WITHIN GROUP (ORDER BY s.weight_kg)
        FROM $namespace.shipments s WHERE {CHARGES} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 50""",
    ),
    Query(
        "top_per_key",
        f"""SELECT * FROM (SELECT s.shipper_id, s.shipment_id, s.tracking_number, s.freight_charge,
            row_number() OVER
              (PARTITION BY s.shipper_id ORDER BY s.freight_charge DESC, s.shipment_id) n
          FROM $namespace.shipments s WHERE {CHARGES}) t
        WHERE n <= 3 ORDER BY freight_charge DESC, shipment_id LIMIT 200""",
    ),
]

# All columns of `shipments` that have an order, which is about 180 bytes for each row in memory.
COLUMNS = [
    *("shipment_id", "created_at", "shipper_id", "carrier_id", "consignee_id", "origin_id"),
    *("destination_id", "transport_mode", "service_level", "status", "weight_kg", "piece_count"),
    *("freight_charge", "fuel_surcharge", "promised_date", "delivered_at", "transit_hours"),
    "tracking_number",
]


def summarize_columns(alias: str) -> str:
    """Return a select list that depends on every row and every column of `alias`."""
    extrema = (f"count({alias}.{name}), max({alias}.{name})::text" for name in COLUMNS)
    others = (item for item in extrema if "_at)" not in item)
    times = f"count({alias}.delivered_at), max(extract(epoch FROM {alias}.created_at))::bigint"
    return f"count(*), sum({alias}.shipment_id), {times}, {', '.join(others)}"


# `shipment_id` and `tracking_number` are unique, which gives the references.
MEMORY_QUERIES = [
    Query(
        "join",
        f"""SELECT {summarize_columns("a")}, {summarize_columns("b")}
        FROM $namespace.shipments a JOIN $namespace.shipments b USING (shipment_id)""",
        f"SELECT {summarize_columns('a')}, {summarize_columns('a')} FROM $namespace.shipments a",
    ),
    Query(
        "group_by",
        f"""SELECT {summarize_columns("a")}, max(n)
        FROM (SELECT {", ".join(COLUMNS)}, count(*) n FROM $namespace.shipments
          GROUP BY {", ".join(COLUMNS)}) a""",
        f"SELECT {summarize_columns('a')}, 1 FROM $namespace.shipments a",
    ),
]

# The result is summarised by whether it is sorted, its row count and a checksum.
SORT_QUERY = Query(
    "sort",
    "SELECT * FROM $namespace.shipments ORDER BY freight_charge, shipment_id",
    "SELECT true, count(*), sum(shipment_id) FROM $namespace.shipments",
)
