SET extra_float_digits = 3;
SET application_name = 'DBeaver - Main';
SHOW search_path;
SET search_path = freight;
SELECT current_schema(), session_user;
SELECT count(*) FROM (SELECT db.oid, db.* FROM pg_catalog.pg_database db WHERE datname = current_database()) d;
SELECT name, setting FROM (SELECT * FROM pg_catalog.pg_settings) s WHERE name = 'standard_conforming_strings';
SELECT string_agg(word, ',' ORDER BY word) FROM pg_catalog.pg_get_keywords()
WHERE word <> ALL ('{a,abs,"null",select}'::text[]) AND word IN ('ilike', 'select', 'vacuum');
SELECT * FROM pg_catalog.pg_enum WHERE 1 <> 1 LIMIT 1;
SELECT reltype FROM pg_catalog.pg_class WHERE 1 <> 1 LIMIT 1;

-- The navigator reads `*` of each table. The outer queries keep the columns that a lake has.
SELECT nspname, description FROM (
    SELECT n.oid, n.*, d.description FROM pg_catalog.pg_namespace n
    LEFT OUTER JOIN pg_catalog.pg_description d
        ON d.objoid = n.oid AND d.objsubid = 0 AND d.classoid = 'pg_namespace'::regclass
    ORDER BY nspname) s
WHERE nspname IN ('billing', 'freight');

SELECT typname, typlen, typcategory, typelem, typarray, relkind, base_type_name FROM (
    SELECT t.oid, t.*, c.relkind, format_type(nullif(t.typbasetype, 0), t.typtypmod) AS base_type_name
    FROM pg_catalog.pg_type t
    LEFT OUTER JOIN pg_catalog.pg_type et ON et.oid = t.typelem
    LEFT OUTER JOIN pg_catalog.pg_class c ON c.oid = t.typrelid
    WHERE t.typname IS NOT NULL AND (c.relkind IS NULL OR c.relkind = 'c')
      AND (et.typcategory IS NULL OR et.typcategory <> 'C')) s
WHERE typname ~ '^_?(bool|int[248]|float[48]|numeric|text|uuid|bytea|json|date|time|timestamp(tz)?)$'
ORDER BY typname;

SELECT relname, relkind, relispartition, description, partition_expr, partition_key FROM (
    SELECT c.oid, c.*, d.description, pg_catalog.pg_get_expr(c.relpartbound, c.oid) AS partition_expr,
           pg_catalog.pg_get_partkeydef(c.oid) AS partition_key
    FROM pg_catalog.pg_class c
    LEFT OUTER JOIN pg_catalog.pg_description d
        ON d.objoid = c.oid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass
    WHERE c.relnamespace = 'freight'::regnamespace AND c.relkind NOT IN ('i', 'I', 'c')) s
ORDER BY relname;

SELECT relname, attname, atttypid, atttypmod, attlen, attndims, attnotnull, def_value, objid FROM (
    SELECT c.relname, a.*, pg_catalog.pg_get_expr(ad.adbin, ad.adrelid, true) AS def_value, dep.objid
    FROM pg_catalog.pg_attribute a
    INNER JOIN pg_catalog.pg_class c ON (a.attrelid = c.oid)
    LEFT OUTER JOIN pg_catalog.pg_attrdef ad ON (a.attrelid = ad.adrelid AND a.attnum = ad.adnum)
    LEFT OUTER JOIN pg_depend dep
        ON dep.refobjid = a.attrelid AND dep.deptype = 'i' AND dep.refobjsubid = a.attnum
           AND dep.classid = dep.refclassid
    WHERE NOT a.attisdropped AND c.oid = 'billing.samples'::regclass) s
WHERE attnum > 0 ORDER BY attnum;

SELECT i.*, i.indkey AS keys, c.relname, pg_catalog.pg_get_expr(i.indpred, i.indrelid) AS pred_expr,
       pg_catalog.pg_relation_size(i.indexrelid) AS index_rel_size,
       pg_catalog.pg_stat_get_numscans(i.indexrelid) AS index_num_scans
FROM pg_catalog.pg_index i INNER JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid
WHERE i.indrelid = 'shipments'::regclass ORDER BY c.relname;

SELECT c.conname, t.relname AS tabrelname,
       CASE WHEN c.contype = 'c' THEN "substring"(pg_get_constraintdef(c.oid), 7) ELSE null END consrc_copy
FROM pg_catalog.pg_constraint c INNER JOIN pg_catalog.pg_class t ON t.oid = c.conrelid
WHERE c.conrelid = 'billing.samples'::regclass ORDER BY c.oid;

-- The data editor.
SELECT s.* FROM freight.shipments AS s WHERE id < 3 ORDER BY s.id DESC;
SELECT COUNT(*) FROM freight."Route Plans"
