SET extra_float_digits = 2;
SET application_name = 'Metabase';
SHOW TRANSACTION ISOLATION LEVEL;
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ UNCOMMITTED;
SET SESSION TIMEZONE TO 'America/New_York';
show timezone;

-- Sync: readable tables.
WITH privileges AS (
    SELECT NULL AS role, t.schemaname AS schema, t.objectname AS table,
           pg_catalog.has_any_column_privilege(current_user,
               '"' || replace(t.schemaname, '"', '""') || '"."' || replace(t.objectname, '"', '""') || '"',
               'select') AS select
    FROM (SELECT schemaname, tablename AS objectname FROM pg_catalog.pg_tables
          UNION SELECT schemaname, viewname FROM pg_catalog.pg_views
          UNION SELECT schemaname, matviewname FROM pg_catalog.pg_matviews) t
    WHERE t.schemaname ~ '^(billing|freight)$'
      AND pg_catalog.has_schema_privilege(current_user, t.schemaname, 'usage'))
SELECT p.* FROM privileges p ORDER BY 2, 3;

-- Sync: tables.
SELECT "n"."nspname" AS "schema", "c"."relname" AS "name",
       CASE "c"."relkind" WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' ELSE NULL END AS "type",
       "d"."description" AS "description", "stat"."relid" = "c"."oid" AS "has_statistics"
FROM "pg_catalog"."pg_class" AS "c"
INNER JOIN "pg_catalog"."pg_namespace" AS "n" ON "c"."relnamespace" = "n"."oid"
LEFT JOIN "pg_catalog"."pg_description" AS "d"
    ON ("c"."oid" = "d"."objoid") AND ("d"."objsubid" = '0') AND ("d"."classoid" = 'pg_class'::regclass)
LEFT JOIN "pg_stat_user_tables" AS "stat"
    ON ("n"."nspname" = "stat"."schemaname") AND ("c"."relname" = "stat"."relname")
WHERE ("n"."nspname" !~ '^pg_') AND c.relkind IN ('r', 'p', 'v', 'f', 'm')
  AND ("n"."nspname" IN ('billing', 'freight'))
ORDER BY "type" ASC, "schema" ASC, "name" ASC;

-- Sync: the fields of tables, then those of materialised views.
SELECT c.column_name AS name,
       CASE WHEN c.udt_schema IN ('public', 'pg_catalog') THEN FORMAT('%s', c.udt_name)
            ELSE FORMAT('"%s"."%s"', c.udt_schema, c.udt_name) END AS "database-type",
       c.ordinal_position - 1 AS "database-position", c.table_name AS "table-name",
       pk.column_name IS NOT NULL AS "pk?",
       COL_DESCRIPTION(CAST(CAST(FORMAT('%I.%I', CAST(c.table_schema AS text),
           CAST(c.table_name AS text)) AS regclass) AS oid), c.ordinal_position) AS "field-comment",
       (column_default IS NULL OR LOWER(column_default) = 'null') AND is_nullable = 'NO'
           AND NOT (column_default IS NOT NULL AND column_default LIKE '%nextval(%'
                    OR is_identity <> 'NO') AS "database-required"
FROM information_schema.columns AS c
LEFT JOIN (SELECT tc.table_schema, tc.table_name, kc.column_name
           FROM information_schema.table_constraints AS tc
           INNER JOIN information_schema.key_column_usage AS kc
               ON tc.constraint_name = kc.constraint_name AND tc.table_name = kc.table_name
           WHERE tc.constraint_type = 'PRIMARY KEY') AS pk
    ON c.table_schema = pk.table_schema AND c.table_name = pk.table_name
       AND c.column_name = pk.column_name
WHERE c.table_schema !~ '^information_schema|catalog_history|pg_'
  AND c.table_schema IN ('billing', 'freight')
UNION ALL
SELECT pa.attname, FORMAT('%s', pt.typname), pa.attnum - 1, pc.relname, FALSE, NULL, FALSE
FROM pg_catalog.pg_class AS pc
INNER JOIN pg_catalog.pg_attribute AS pa ON pa.attrelid = pc.oid
INNER JOIN pg_catalog.pg_type AS pt ON pt.oid = pa.atttypid
WHERE pc.relkind = 'm' AND pa.attnum >= 1
ORDER BY "table-name" ASC, "database-position" ASC;

-- Sync: foreign keys, enumerations and indexes.
SELECT fk_table.relname, fk_column.attname
FROM pg_constraint AS c
INNER JOIN pg_class AS fk_table ON c.conrelid = fk_table.oid
INNER JOIN pg_attribute AS fk_column ON c.conrelid = fk_column.attrelid
WHERE c.contype = 'f'::char AND fk_column.attnum = ANY(c.conkey);
SELECT nspname, typname FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
WHERE t.oid IN (SELECT DISTINCT enumtypid FROM pg_enum e);
SELECT tmp.name, TRIM(BOTH '"' FROM PG_CATALOG.PG_GET_INDEXDEF(tmp.index_oid, tmp.pos, FALSE)) AS field
FROM (SELECT ct.relname AS name, i.indexrelid AS index_oid,
             (INFORMATION_SCHEMA._PG_EXPANDARRAY(i.indkey)).n AS pos
      FROM pg_catalog.pg_class AS ct INNER JOIN pg_catalog.pg_index AS i ON ct.oid = i.indrelid
      WHERE PG_CATALOG.PG_GET_EXPR(i.indpred, i.indrelid) IS NULL
        AND ct.relnamespace = 'freight'::regnamespace) AS tmp
WHERE tmp.pos = 1;

-- The permission probe, a fingerprint sample, and questions.
SELECT TRUE AS "_" FROM "freight"."shipments" WHERE 1 <> 1 LIMIT 0;
SELECT "source"."substring1" AS "substring1"
FROM (SELECT "freight"."shipments"."id" AS "id",
             SUBSTRING("freight"."shipments"."city", 1, 1234) AS "substring1"
      FROM "freight"."shipments") AS "source"
ORDER BY "source"."id" LIMIT 5;
SELECT CAST("freight"."shipments"."shipped_at" AS date) AS "shipped_at", COUNT(*) AS "count"
FROM "freight"."shipments"
GROUP BY CAST("freight"."shipments"."shipped_at" AS date)
ORDER BY CAST("freight"."shipments"."shipped_at" AS date) ASC;
SELECT (DATE_TRUNC('week', (s.shipped_at + INTERVAL '1 day')) + INTERVAL '-1 day') AS "week",
       CAST(extract(hour from TIMEZONE('Asia/Tokyo', s.shipped_at)) AS integer) AS "hour",
       SUM(CASE WHEN LOWER(s.city) LIKE '%os%' THEN 1 ELSE 0.0 END) AS "matches",
       MAX(substring(s.city FROM '^[A-Z].')) AS "prefix"
FROM freight.shipments AS s
WHERE s.shipped_at < DATE_TRUNC('month', (NOW() + INTERVAL '1 month'))
GROUP BY 1, 2 ORDER BY 1, 2
