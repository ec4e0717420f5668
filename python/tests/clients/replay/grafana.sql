-- ping;
SELECT current_setting('server_version_num')::int / 100 >= 1500 AS is_recent;
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';
SET search_path = "$user", freight;

-- The table picker omits the namespace of a table on the search path.
SELECT CASE WHEN quote_ident(table_schema) IN (
           SELECT CASE WHEN trim(path[n]) = '"$user"' THEN user ELSE trim(path[n]) END
           FROM generate_series(
                    array_lower(string_to_array(current_setting('search_path'), ','), 1),
                    array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS n,
                string_to_array(current_setting('search_path'), ',') path)
       THEN quote_ident(table_name)
       ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
FROM information_schema.tables
WHERE quote_ident(table_schema) IN ('billing', 'freight')
ORDER BY CASE WHEN table_schema IN (SELECT unnest(current_schemas(false))) THEN 0 ELSE 1 END, 1;

-- The column picker accepts a qualified or an unqualified name.
SELECT quote_ident(column_name) AS "column", data_type AS "type"
FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('billing.samples'), 1) = 2
      THEN quote_ident(table_schema) = (parse_ident('billing.samples'))[1]
           AND quote_ident(table_name) = (parse_ident('billing.samples'))[2]
      ELSE quote_ident(table_name) = 'billing.samples' END
ORDER BY ordinal_position;

-- $__timeGroupAlias and $__timeFilter.
SELECT floor(extract(epoch from shipped_at) / 300) * 300 AS "time", city AS metric, sum(weight)
FROM shipments
WHERE shipped_at BETWEEN '2025-03-01T02:00:00Z' AND '2025-03-01T04:30:00.123Z'
GROUP BY 1, 2 ORDER BY 1, 2;

-- $__timeEpoch with a multi-value variable, and the query that fills that variable.
SELECT extract(epoch from shipped_at) AS "time", weight FROM shipments
WHERE city IN ('Oslo', 'Lagos') AND shipped_at < '2025-03-01T01:00:00Z' ORDER BY 1;
SELECT DISTINCT city AS __text, city AS __value FROM shipments ORDER BY 1
