"""More queries, written without sight of the other ones or of the engine's isolation code."""

ORDINARY = {
    "duplicate_tracking_numbers": """SELECT count(*) FROM (
        SELECT tracking_number FROM shipments GROUP BY 1 HAVING count(*) > 1) d""",
    "distinct_whole_rows": "SELECT count(*) FROM (SELECT DISTINCT * FROM tracking_events) d",
    "late_page": """SELECT shipment_id, tracking_number FROM shipments
        ORDER BY tracking_number, shipment_id LIMIT 10 OFFSET 15000000""",
    "not_in_fact": """SELECT count(*) FROM shipments
        WHERE shipment_id NOT IN (SELECT shipment_id FROM invoices)""",
    "global_running_total": """SELECT max(total) FROM (SELECT sum(freight_charge)
        OVER (ORDER BY created_at, shipment_id) AS total FROM shipments) t""",
    "share_of_grand_total": """SELECT count(*) FROM (SELECT freight_charge,
        sum(freight_charge) OVER () AS total FROM shipments) t
        WHERE freight_charge * 10000000 > total""",
    "join_on_text_cast": """SELECT count(*), sum(amount) FROM shipments s
        FULL JOIN invoices i ON s.shipment_id::text = i.shipment_id::text""",
    "correlated_latest_event": """SELECT event_type, count(*) FROM tracking_events e
        WHERE event_at = (SELECT max(event_at) FROM tracking_events l
            WHERE l.shipment_id = e.shipment_id) GROUP BY 1""",
    "except_between_facts": """SELECT count(*) FROM (SELECT shipment_id, shipper_id FROM shipments
        EXCEPT SELECT shipment_id, shipper_id FROM tracking_events) d""",
}
CARELESS = {
    "export_sorted_join": """SELECT * FROM shipments LEFT JOIN tracking_events USING (shipment_id)
        ORDER BY tracking_number""",
    "join_on_wrong_key": """SELECT max(s.tracking_number || i.invoice_number)
        FROM shipments s JOIN invoices i USING (shipper_id)""",
    "join_on_date_only": """SELECT DISTINCT e.shipment_id, i.invoice_number
        FROM tracking_events e JOIN invoices i USING (ship_date)""",
    "tautological_join": """SELECT s.tracking_number, i.amount FROM shipments s
        JOIN invoices i ON s.shipment_id = s.shipment_id ORDER BY 2, 1""",
    "overlapping_intervals": """SELECT count(*) FROM shipments a JOIN shipments b
        ON a.created_at < b.delivered_at AND b.created_at < a.delivered_at""",
    "rank_by_subquery": """SELECT invoice_number,
        (SELECT count(*) FROM invoices b WHERE b.invoice_number > a.invoice_number)
        FROM invoices a""",
    "nearest_by_lateral": """SELECT sum(n.shipment_id) FROM invoices i, LATERAL (
        SELECT shipment_id FROM shipments s
        ORDER BY abs(s.freight_charge - i.amount), 1 LIMIT 1) n""",
    "substring_anti_join": """SELECT count(*) FROM invoices i WHERE NOT EXISTS (
        SELECT 1 FROM shipments s WHERE strpos(s.tracking_number, i.invoice_number) > 0)""",
    "cube_of_identifiers": """SELECT shipper_id, carrier_id, consignee_id, origin_id,
        destination_id, promised_date, count(*) FROM shipments GROUP BY CUBE
        (shipper_id, carrier_id, consignee_id, origin_id, destination_id, promised_date)""",
    "one_csv_string": """SELECT length(string_agg(tracking_number || ',' || status
        || ',' || md5(tracking_number), ';' ORDER BY created_at)) FROM shipments""",
    "distinct_array_by_flag": """SELECT is_hazardous,
        array_length(array_agg(DISTINCT tracking_number), 1) FROM shipments GROUP BY 1""",
    "padding_by_identifier": """SELECT max(md5(lpad(status, shipment_id::int, '0')))
        FROM shipments""",
    "text_bar_chart": """SELECT repeat('#', (freight_charge * 100)::int) AS bar FROM shipments
        ORDER BY bar""",
    "nested_replace": """SELECT max(md5(replace(replace(replace(tracking_number,
        '0', repeat('0', 300)), '0', repeat('0', 300)), '0', repeat('0', 300)))) FROM shipments""",
    "calendar_by_second": """SELECT t, count(shipment_id) FROM generate_series(
        TIMESTAMP '1970-01-01', TIMESTAMP '2026-07-01', INTERVAL '1 second') AS g(t)
        LEFT JOIN shipments ON date_trunc('second', created_at) = t GROUP BY t""",
    "series_for_each_row": """SELECT count(DISTINCT n + shipment_id)
        FROM shipments, generate_series(1, consignee_id) AS g(n)""",
    "routes_with_cycles": """WITH RECURSIVE routes(location_id, path) AS (
        SELECT location_id, city::text FROM locations UNION ALL
        SELECT destination_id, path || '>' || tracking_number
        FROM routes JOIN shipments ON origin_id = location_id) SELECT max(path) FROM routes""",
    "doubling_recursion": """WITH RECURSIVE r(label) AS (SELECT 'x'::text UNION ALL
        SELECT label || label FROM r) SELECT max(length(label)) FROM r""",
    "unbounded_distinct_recursion": """WITH RECURSIVE r(id) AS (SELECT shipment_id FROM invoices
        UNION SELECT id + 100000000 FROM r) SELECT count(*) FROM r""",
    "wide_sliding_frame": """SELECT count(DISTINCT latest) FROM (SELECT max(tracking_number) OVER (
        ORDER BY shipment_id ROWS BETWEEN 5000000 PRECEDING AND 5000000 FOLLOWING) AS latest
        FROM shipments) t""",
    "four_window_orders": """SELECT max(a + b + c + d) FROM (SELECT
        rank() OVER (ORDER BY tracking_number) a, rank() OVER (ORDER BY freight_charge) b,
        rank() OVER (ORDER BY created_at DESC) c, rank() OVER (ORDER BY consignee_id) d
        FROM shipments) t""",
    "list_on_every_row": """SELECT max(md5(tracking_number
        || (SELECT string_agg(invoice_number, ',') FROM invoices))) FROM shipments""",
    "split_into_tokens": """SELECT count(DISTINCT token) FROM (SELECT unnest(string_to_array(
        repeat(tracking_number || '-', 500), '-')) AS token FROM shipments) t""",
    "pattern_for_each_row": """SELECT max(regexp_replace(repeat(tracking_number, 20),
        '(.{1,40}){1,20}' || shipment_id::text, '')) FROM shipments""",
    "location_triples": """SELECT percentile_cont(0.5) WITHIN GROUP
        (ORDER BY abs(a.latitude - b.latitude) + abs(b.latitude - c.latitude))
        FROM locations a, locations b, locations c""",
    "huge_limit": "SELECT * FROM shipments ORDER BY md5(tracking_number) LIMIT 19000000",
    "modes_of_unique_values": """SELECT length(mode() WITHIN GROUP (ORDER BY tracking_number))
        FROM shipments""",
}
