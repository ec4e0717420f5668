"""Careless queries on the freight lake and on the tables of `tables.py`."""

from dataclasses import dataclass

from shoal_careless import clients, independent_queries


@dataclass(frozen=True)
class Query:
    """An ordinary query must finish when it runs alone. Any other may fail or be cancelled.

    `reference` is an equivalent query that DuckDB can finish, if `sql` is not.
    """

    name: str
    sql: str
    is_ordinary: bool = False
    reference: str | None = None
    client: clients.Client = clients.Session.run_query


def _join_columns(template: str, columns: str) -> str:
    return ", ".join(template.format(column) for column in columns.split())


RECENT = "(SELECT * FROM shipments WHERE created_at >= '2026-06-27 12:00') s"
IDS = f"(SELECT shipper_id, array_agg(shipment_id) ids FROM {RECENT} GROUP BY 1) a"
TEN_COLUMNS = (
    "tracking_number shipment_id consignee_id shipper_id carrier_id origin_id destination_id "
    "status promised_date created_at"
)
BY_SHIPPER = "PARTITION BY shipper_id ORDER BY created_at, shipment_id"

ORDINARY = {
    "distinct_beside_avg": "SELECT count(DISTINCT tracking_number), avg(weight_kg) FROM shipments",
    "two_distincts_beside_avg": """SELECT count(DISTINCT tracking_number),
        count(DISTINCT consignee_id), avg(weight_kg) FROM shipments""",
    "distinct_beside_stddev": """SELECT status, count(DISTINCT tracking_number),
        count(DISTINCT consignee_id), stddev(weight_kg), bool_or(is_hazardous)
        FROM shipments GROUP BY 1""",
    "distinct_many": f"SELECT {_join_columns('count(DISTINCT {})', TEN_COLUMNS)} FROM shipments",
    "any_series": """SELECT count(*) FROM generate_series(1, 10000) t (g)
        WHERE g = ANY(ARRAY(SELECT h FROM generate_series(1, 50000) u (h)))""",
    "any_array": """SELECT count(*) FROM invoices
        WHERE shipment_id = ANY(ARRAY(SELECT shipment_id FROM shipments WHERE origin_id < 4))""",
    "percentile": "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY weight_kg) FROM shipments",
    "percentiles_by_key": """SELECT shipper_id,
        percentile_cont(0.9) WITHIN GROUP (ORDER BY weight_kg),
        percentile_disc(0.5) WITHIN GROUP (ORDER BY freight_charge) FROM shipments GROUP BY 1""",
    "ntile": """SELECT tile, count(*), max(weight_kg) FROM
        (SELECT weight_kg, ntile(10) OVER (ORDER BY weight_kg) tile FROM shipments) t GROUP BY 1""",
    "ntile_wide": f"""SELECT tile, count(*), max(tracking_number), sum(freight_charge) FROM
        (SELECT *, ntile(4) OVER ({BY_SHIPPER}) tile FROM shipments) t GROUP BY 1""",
    "relative_ranks": """SELECT sum(p), sum(c) FROM (SELECT percent_rank() OVER w p,
        cume_dist() OVER w c FROM shipments WINDOW w AS (ORDER BY freight_charge)) t""",
    "unique_groups": """SELECT count(*) FROM (SELECT tracking_number, consignee_id, created_at
        FROM shipments GROUP BY 1, 2, 3 HAVING count(*) = 1) t""",
    "not_in": """SELECT count(*) FROM invoices
        WHERE shipment_id + 1 NOT IN (SELECT shipment_id FROM shipments WHERE carrier_id < 50)""",
    "large_peer_groups": """SELECT min(total), max(total) FROM
        (SELECT sum(piece_count) OVER (ORDER BY shipment_id / 2000000) total FROM shipments) t""",
    "null_column_by_day": """SELECT count(*), avg(transit_hours) FROM shipments
        WHERE created_at >= '2026-06-30'""",
    "null_column_by_id": "SELECT transit_hours, status FROM shipments WHERE shipment_id = 19999000",
    "null_column_in_file": "SELECT * FROM shapes.all_null WHERE id = 1",
    "huge_row_groups": "SELECT * FROM shapes.huge_row_groups ORDER BY c0 LIMIT 10",
    "huge_row_groups_sample": f"""SELECT count({" + ".join(f"c{it}" for it in range(32))})
        FROM (SELECT * FROM shapes.huge_row_groups LIMIT 10) t""",
    "large_row_groups": "SELECT * FROM shapes.large_row_groups WHERE c1 % 1000000 = 7",
    "wide_files": "SELECT sum(c0) FROM shapes.wide_files",
    "wide_row_groups": "SELECT * FROM shapes.wide_row_groups ORDER BY c0 LIMIT 10",
    "tiny_files": "SELECT count(*), sum(c0) FROM shapes.tiny_files",
    "long_strings": "SELECT count(DISTINCT md5(body)) FROM shapes.long_strings",
    "equality_deletes": "SELECT count(*), sum(id) FROM shapes.equality_deletes",
}

CARELESS = {
    "cross_join": "SELECT s.status, sum(i.amount) FROM shipments s, invoices i GROUP BY 1",
    "triple_cross_join": """SELECT max(weight_kg * latitude * fleet_size)
        FROM shipments, locations, carriers""",
    "hot_join": """SELECT status, sum(amount) FROM shipments JOIN invoices USING (shipper_id)
        GROUP BY 1""",
    "huge_peer_group": """SELECT min(total), max(total) FROM
        (SELECT sum(piece_count) OVER (ORDER BY status) total FROM shipments) t""",
    "hot_join_filter": """SELECT count(*) FROM shipments s JOIN invoices i
        ON s.shipper_id = i.shipper_id AND s.freight_charge + i.amount = 0.01""",
    "or_chain": f"""SELECT count(*) FROM generate_series(1, 10000) t (g)
        WHERE {" OR ".join(f"g % {it + 2} = {it + 1}" for it in range(4096))}""",
    "string_by_status": """SELECT status, length(string_agg(tracking_number, ','))
        FROM shipments GROUP BY 1""",
    "window_array_of_series": """SELECT max(cardinality(a))
        FROM (SELECT array_agg(g) OVER () a FROM generate_series(1, 20000) t (g)) u""",
    "costly_constant": """SELECT levenshtein(repeat('ab', 15000), repeat('ba', 15000))
        + levenshtein(repeat('cd', 15000), repeat('dc', 15000))""",
    "or_join": """SELECT count(*) FROM shipments s JOIN invoices i
        ON s.shipment_id = i.shipment_id OR s.tracking_number = i.invoice_number""",
    "latest_per_key": """SELECT count(*) FROM shipments a WHERE NOT EXISTS (SELECT 1
        FROM shipments b WHERE a.shipper_id = b.shipper_id AND b.created_at > a.created_at)""",
    "like_join": """SELECT count(*) FROM tracking_events t JOIN shippers p
        ON t.remark ILIKE '%' || p.shipper_name || '%'""",
    "fuzzy_join": """SELECT count(*) FROM shipments a JOIN shipments b
        ON a.origin_id = b.origin_id AND a.shipment_id < b.shipment_id
        WHERE levenshtein(a.tracking_number, b.tracking_number) <= 2""",
    "range_join": """SELECT count(*) FROM invoices i JOIN tracking_events t
        ON t.event_at BETWEEN i.ship_date AND i.due_date AND t.temperature_celsius > i.amount""",
    "correlated_rank": """SELECT max((SELECT count(*) FROM invoices b
        WHERE b.shipper_id = a.shipper_id AND b.amount > a.amount)) FROM invoices a""",
    "costly_function": """SELECT min(levenshtein(repeat(tracking_number, 20), repeat('ab', 900)))
        FROM shipments""",
    "costly_filter": """SELECT shipment_id FROM shipments
        WHERE levenshtein(repeat(tracking_number, 20), repeat('ab', 900)) < 3""",
    "costly_sort_key": """SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY
        levenshtein(repeat(tracking_number, 20), repeat('ab', 900))) n FROM shipments) t""",
    "cube": f"""SELECT count(*) FROM (SELECT count(*) FROM shipments
        GROUP BY CUBE ({_join_columns("{}", TEN_COLUMNS)})) t""",
    "array_join_back": f"""SELECT sum(cardinality(ids) * amount)
        FROM invoices JOIN {IDS} USING (shipper_id)""",
    "string_join_back": f"""SELECT count(*) FROM invoices JOIN (SELECT shipper_id,
        string_agg(tracking_number, ',') numbers FROM {RECENT} GROUP BY 1) a USING (shipper_id)
        WHERE strpos(numbers, invoice_number) > 0""",
    "array_join_result": f"SELECT invoice_number, ids FROM invoices JOIN {IDS} USING (shipper_id)",
    "array_join_sort": f"""SELECT max(ids[n::int]) FROM (SELECT ids,
        row_number() OVER (ORDER BY amount) n FROM invoices JOIN {IDS} USING (shipper_id)) t""",
    "array_subquery": f"""SELECT count(*) FROM invoices
        WHERE array_position((SELECT array_agg(shipment_id) FROM {RECENT}), shipment_id) > 0""",
    "window_array": f"""SELECT max(cardinality(ids)) FROM
        (SELECT array_agg(shipment_id) OVER (PARTITION BY shipper_id) ids FROM {RECENT}) t""",
    "window_running_string": f"""SELECT max(length(path)) FROM
        (SELECT string_agg(status, '>') OVER ({BY_SHIPPER}) path FROM {RECENT}) t""",
    "window_running_array": f"""SELECT max(cardinality(ids)), max(n) FROM
        (SELECT array_agg(shipment_id) OVER w ids, count(*) OVER (w ROWS BETWEEN CURRENT ROW
        AND UNBOUNDED FOLLOWING) n FROM {RECENT} WINDOW w AS ({BY_SHIPPER})) t""",
    "window_median": f"""SELECT max(m) FROM
        (SELECT median(weight_kg) OVER ({BY_SHIPPER}) m FROM shipments) t""",
    "window_first_array": f"""SELECT sum(cardinality(largest)) FROM
        (SELECT first_value(ids) OVER (ORDER BY cardinality(ids) DESC) largest FROM {IDS}) t""",
    "unnest_keep": f"SELECT max(id + ids[1]) FROM (SELECT unnest(ids) id, ids FROM {IDS}) t",
    "unnest_square": f"""SELECT count(*) FROM (SELECT generate_series(1, 100000) n,
        tracking_number FROM {RECENT}) t WHERE n + length(tracking_number) = 0""",
    "one_array": "SELECT cardinality(array_agg(tracking_number || status)) FROM shipments",
    "sorted_strings": """SELECT status, length(string_agg(tracking_number, ',' ORDER BY created_at))
        FROM shipments GROUP BY 1""",
    "distinct_array": "SELECT cardinality(array_agg(DISTINCT tracking_number)) FROM shipments",
    "array_per_row": """SELECT max(cardinality(a)) FROM (SELECT array_agg(DISTINCT status) a
        FROM shipments GROUP BY shipment_id) t""",
    "max_by_per_row": """SELECT max(t) FROM (SELECT max_by(tracking_number, created_at) t
        FROM shipments GROUP BY shipment_id) t""",
    "wide_distinct": "SELECT count(DISTINCT repeat(tracking_number, 1000)) FROM shipments",
    "wide_top_rows": """SELECT max(t) FROM (SELECT repeat(tracking_number, 200) t FROM shipments
        ORDER BY 1 DESC LIMIT 5000000) t""",
    "deep_offset": "SELECT * FROM shipments ORDER BY tracking_number, 1 OFFSET 15000000 LIMIT 1",
    "large_top_rows": """SELECT count(*), sum(shipment_id) FROM (SELECT shipment_id FROM shipments
        ORDER BY weight_kg, 1 OFFSET 200000 LIMIT 100000) t""",
    "huge_result": "SELECT * FROM shipments s, carriers c",
    "endless_series": "SELECT max(g % 7) FROM generate_series(1, 1000000000000) t (g)",
    "endless_recursion": """WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT n + 1 FROM r)
        SELECT max(n) FROM r""",
    "growing_recursion": """WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL
        SELECT location_id FROM r, locations) SELECT max(n) FROM r""",
    "doubling_string": """WITH RECURSIVE r (t) AS (SELECT 'x'::text UNION ALL SELECT t || t FROM r)
        SELECT max(length(t)) FROM r""",
}

CLIENTS: dict[str, tuple[clients.Client, str]] = {
    "abandoned_cross_join": (clients.abandon_query, CARELESS["triple_cross_join"]),
    "stalled_readers": (
        clients.stall_readers,
        f"SELECT shipment_id, repeat(tracking_number, 12) FROM {RECENT}",
    ),
    "idle_connections": (clients.hold_idle_connections, "SELECT count(*) FROM carriers"),
    "concurrent_ntiles": (clients.send_six_copies, ORDINARY["ntile"]),
    "large_array_parameters": (
        clients.bind_large_arrays,
        "SELECT count(*) FROM invoices WHERE shipment_id = ANY(%s::bigint[])",
    ),
    "oversized_parameter": (clients.bind_oversized_text, "SELECT length(%s)"),
    "lookup_after_pressure": (
        clients.follow_memory_pressure,
        "SELECT * FROM shapes.customers WHERE id IN (42, 999999)",
    ),
}

RECENT_COUNTS = f"(SELECT shipper_id, count(*) n FROM {RECENT} GROUP BY 1) a"
REFERENCES = {
    "cross_join": """SELECT status, count(*) * (SELECT sum(amount) FROM invoices)
        FROM shipments GROUP BY 1""",
    "hot_join": """SELECT status, sum(total) FROM shipments JOIN (SELECT shipper_id,
        sum(amount) total FROM invoices GROUP BY 1) i USING (shipper_id) GROUP BY 1""",
    "any_series": "SELECT 10000",
    "any_array": """SELECT count(*) FROM invoices
        WHERE shipment_id IN (SELECT shipment_id FROM shipments WHERE origin_id < 4)""",
    "array_join_back": f"""SELECT sum(n * amount)
        FROM invoices JOIN {RECENT_COUNTS} USING (shipper_id)""",
    "window_array": f"SELECT max(n) FROM {RECENT_COUNTS}",
    "window_running_string": f"""SELECT max(n) FROM
        (SELECT sum(length(status) + 1) - 1 n FROM {RECENT} GROUP BY shipper_id) t""",
    "window_first_array": f"SELECT max(n) * count(*) FROM {RECENT_COUNTS}",
    "array_per_row": "SELECT 1",
    "window_array_of_series": "SELECT 20000",
    "costly_constant": "SELECT 4",
    "or_chain": """SELECT count(DISTINCT g) FROM generate_series(1, 10000) t (g),
        range(4096) u (n) WHERE g % (n + 2) = n + 1""",
    "null_column_in_file": "SELECT 1, NULL::int",
    "equality_deletes": "SELECT count(*), sum(id) FROM range(30000000, 31000000) t (id)",
    "large_array_parameters": """SELECT count(*) FROM invoices
        WHERE shipment_id % 7 = 0 AND shipment_id < 7000000""",
}

ORDINARY |= independent_queries.ORDINARY
CARELESS |= independent_queries.CARELESS
QUERIES = [
    Query(name, sql, name in ORDINARY, REFERENCES.get(name))
    for name, sql in (ORDINARY | CARELESS).items()
]
QUERIES += [
    Query(name, sql, False, REFERENCES.get(name), it) for name, (it, sql) in CLIENTS.items()
]
