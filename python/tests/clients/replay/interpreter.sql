-- The constructs of catalog queries, and the standard description of every type.
SELECT table_name, column_name, ordinal_position, is_nullable, data_type, udt_name, numeric_precision,
       numeric_precision_radix, numeric_scale, datetime_precision, character_maximum_length
FROM information_schema.columns WHERE table_schema IN ('billing', 'freight') ORDER BY 1, 3;
SELECT table_schema, table_name, table_type FROM information_schema.tables
WHERE (table_schema, table_name) IN (('freight', 'shipments'), ('billing', 'shipments'));

-- OID aliases.
SET search_path = freight;
SELECT 'freight.shipments'::regclass, '"Route Plans"'::regclass::text, 'billing.samples'::regclass,
       to_regclass('samples'), 'int'::regtype, 'timestamp[]'::regtype::oid, 1700::regtype || '!',
       'billing'::regnamespace, pg_table_is_visible('billing.samples'::regclass),
       format_type(1700, 655366), format_type(0, NULL), format_type(NULL, 1);

-- Grouping, DISTINCT, windows, sorting and limits.
SELECT table_name, count(*), count(numeric_scale), count(DISTINCT is_nullable), min(column_name),
       max(numeric_precision), sum(ordinal_position) FILTER (WHERE data_type <> 'text'),
       bool_and(is_nullable = 'YES'), string_agg(column_name, ', ' ORDER BY ordinal_position DESC),
       array_agg(numeric_scale::int ORDER BY numeric_scale NULLS FIRST)
FROM information_schema.columns WHERE table_schema IN ('billing', 'freight')
GROUP BY table_name HAVING count(*) > 1 ORDER BY count(*) DESC;
SELECT count(*), max(relname), array_agg(relname), sum(relchecks) FROM pg_class WHERE false;
SELECT DISTINCT ON (table_name) table_name, column_name FROM information_schema.columns
WHERE table_schema = 'freight' ORDER BY table_name, ordinal_position DESC;
SELECT column_name, row_number() OVER (PARTITION BY is_nullable ORDER BY column_name DESC)
FROM information_schema.columns WHERE table_name = 'shipments' AND table_schema = 'freight'
ORDER BY numeric_precision DESC, 1 LIMIT 3 OFFSET 1;

-- Joins and correlated subqueries.
SELECT n.nspname, c.relname, a.attname
FROM pg_namespace n
LEFT JOIN (pg_class c JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnotnull AND a.attnum > 0)
    ON c.relnamespace = n.oid
WHERE n.nspname IN ('billing', 'freight') ORDER BY 1;
SELECT name, tablename FROM pg_tables t
RIGHT JOIN (VALUES ('samples'), ('missing'), (NULL)) v (name) ON t.tablename = v.name ORDER BY 1;
SELECT table_name, column_name FROM information_schema.tables
JOIN information_schema.columns USING (table_schema, table_name)
WHERE table_schema = 'freight' ORDER BY 1, 2;
SELECT c.relname, last.attname,
       (SELECT count(*) FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0 AND EXISTS (
            SELECT 1 FROM pg_type t WHERE t.oid = a.atttypid AND t.typlen < length(c.relname) - 3)),
       ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum BETWEEN 1 AND 2 ORDER BY attnum)
FROM pg_class c, LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum DESC LIMIT 1) last
WHERE c.relnamespace::regnamespace::text IN ('billing', 'freight') ORDER BY 1;

-- Three-valued logic.
SELECT 1 NOT IN (2, NULL), 1 IN (1, NULL), NULL::int IN (SELECT 1 WHERE false), 1 <> ALL ('{2,NULL}'),
       1 < ALL (SELECT 2), 1 = ANY (NULL::int[]), NULL AND false, NULL OR false, NULL AND true,
       true OR NULL, NULL IS DISTINCT FROM 1, nullif(1, 1), coalesce(NULL, 2, 1.5), (NULL = 1) IS NOT TRUE
FROM pg_namespace WHERE nspname = 'freight';

-- Set operations, recursion and set-returning functions.
(SELECT tablename FROM pg_tables WHERE schemaname = 'freight' UNION SELECT 'x' EXCEPT SELECT 'shipments')
INTERSECT SELECT unnest(ARRAY['x', 'Route Plans', 'y']) ORDER BY 1 DESC;
WITH RECURSIVE chain (oid, depth) AS (
    SELECT oid, 0 FROM pg_type WHERE typname = '_int4'
    UNION SELECT t.typelem, depth + 1 FROM chain JOIN pg_type t ON t.oid = chain.oid WHERE t.typelem <> 0)
SELECT oid::regtype, depth FROM chain ORDER BY depth;
SELECT unnest(ARRAY[5, 6, 7]), generate_subscripts(ARRAY['a'], 1), generate_subscripts(ARRAY[1], 2), part, number
FROM pg_namespace, unnest(string_to_array(nspname, 'i')) WITH ORDINALITY AS parts (part, number)
WHERE nspname = 'freight' ORDER BY number, 1;

-- Scalar functions are the dialect's.
SELECT upper(nspname) || 7 / 2, nspname ILIKE 'FRE%', position('e' IN nspname), 2.50 * length(nspname),
       to_char(DATE '2025-03-01' + length(nspname), 'YYYY-MM-DD'), '12'::int2, 3::text, 'yes'::boolean,
       array_to_string(ARRAY[1, 2], '+'), ARRAY['a b', 'c']::text, (ARRAY[4, 5])[3]
FROM pg_namespace WHERE nspname OPERATOR(pg_catalog.~) '^(freight)$' COLLATE pg_catalog.default;

SELECT set_config('TimeZone', 'asia/tokyo', false), set_config('application_name', 'local', true);
SELECT current_setting('TimeZone'), current_setting('application_name');

SELECT nspname, ARRAY[nspname], ARRAY[1] FROM pg_namespace WHERE nspname = 'freight'
UNION ALL SELECT 'other', NULL, NULL ORDER BY 1
