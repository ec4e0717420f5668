SELECT t.typname, receiver.proname, CASE WHEN receiver.proname = 'array_recv' THEN t.typelem END
FROM pg_type t JOIN pg_proc receiver ON receiver.oid = t.typreceive
LEFT JOIN pg_class c ON c.oid = t.typrelid LEFT JOIN pg_range r ON r.rngtypid = t.oid
WHERE t.typname IN ('int4', '_int4', 'text', 'numeric', 'uuid', 'bytea', 'timestamptz') ORDER BY 1;
SELECT character_set_name FROM INFORMATION_SCHEMA.character_sets;
SELECT supported_value FROM information_schema.sql_sizing WHERE sizing_id IN (34, 10005);
SELECT character_value FROM information_schema.sql_implementation_info
WHERE implementation_info_id = '17';
SELECT slot_name FROM pg_replication_slots;
SELECT a.attname, information_schema._pg_truetypid(a.*, t.*) AS type_id,
  information_schema._pg_numeric_precision(information_schema._pg_truetypid(a .*, t.*),
    information_schema._pg_truetypmod(a.*, t.*))::information_schema.cardinal_number AS digits,
  information_schema._pg_numeric_scale(a.atttypid, a.atttypmod) AS scale,
  information_schema._pg_datetime_precision(a.atttypid, a.atttypmod) AS fraction,
  information_schema._pg_char_max_length(a.atttypid, a.atttypmod) AS length
FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
WHERE a.attrelid = 'billing.samples'::regclass AND a.attnum > 0 ORDER BY a.attnum;
PREPARE heavy (numeric(5, 1), int) AS
SELECT id, $3 || city AS label FROM freight.shipments WHERE weight > $1 ORDER BY id LIMIT $2;
EXECUTE heavy (1 + 1.01, 2.5, 'to ');
EXECUTE heavy (NULL, 1, upper('x'));
DEALLOCATE heavy;
PREPARE constant AS SELECT count(*) FROM freight.shipments WHERE id IN ($1, $1) OR id = $2;
EXECUTE constant (floor(random() * 100), 500.4);
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
SHOW transaction_isolation;
COMMIT AND CHAIN;
SHOW transaction_isolation;
COMMIT;
SHOW transaction_isolation;
SELECT city FROM freight.shipments WHERE id < 9 ORDER BY city FETCH FIRST 1 ROW WITH TIES
