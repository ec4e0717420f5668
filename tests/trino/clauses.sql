-- Names, clauses and literals.
SELECT x AS Ab, "X", t.X, (x), CAST(x AS int), r.A, r, "count"(*) OVER () FROM (VALUES (1, CAST(ROW(1) AS ROW(a int)))) t (x, r);
SELECT * FROM (VALUES (1, 'a'), ROW(2.5, 'bc'));
SELECT * FROM (VALUES 1, 2 + 3, (4) * 2) AS t (Quantity) ORDER BY quantity DESC OFFSET 1 LIMIT 1;
VALUES 'a', NULL;
WITH Lanes (Code) AS (SELECT origin FROM "LAKE"."Freight".SHIPMENTS) SELECT * FROM lanes ORDER BY 1 FETCH FIRST 2 ROWS ONLY;
SELECT 1, -2147483648, 2147483648, 1.50, .5, 00.10, 1e3, DECIMAL '-1.5', REAL '0.1', DOUBLE '1', BIGINT '1', VARCHAR 'a', 'it''s', U&'\00e9', NULL, X'0A ff', UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59';
SELECT TIME '1:02', TIMESTAMP '2026-01-01', TIMESTAMP '2026-01-01 00:00:00.120 GMT', TIMESTAMP '2026-01-01 00:00 -08:00', INTERVAL '3' YEAR, INTERVAL -'1' DAY, INTERVAL '1:02' HOUR TO MINUTE;
SELECT 7 / 2, -7 % 3, 1.0 / 3, 100.0 * 2 / 3, 1 / 3e0, 1 / 0e0, REAL '1' + 1.5, 1.5 * BIGINT '2', 1 + NULL, 2 * -1, 1<-1;
SELECT CAST(2.5e0 AS integer), CAST(-2.5 AS bigint), CAST(1e0 / 3 AS varchar), CAST(REAL '0.333333333' AS varchar), CAST(0e0 AS varchar), CAST('1.5' AS decimal), CAST('abc' AS varchar(2)), CAST(true AS integer), CAST(1 AS DOUBLE PRECISION), CAST(ARRAY[1] AS ARRAY<varchar>);
SELECT nan() = nan(), nan() <> nan(), nan() > 1, nan() IN (nan()), nan() IS DISTINCT FROM nan(), ARRAY[1, NULL] = ARRAY[1, NULL], ARRAY[1] < ARRAY[1, 2], (1, 2) < (1, 3), ROW(NULL, NULL) IS NULL, 'a\b' LIKE 'a\b';
SELECT try(1 / 0), try(ARRAY[1][2]), try(MAP(ARRAY['a'], ARRAY[1])['b']), try(coalesce(CAST('x' AS integer), 1)), try_cast(' 1' AS integer), try_cast('2026-01-02 03:04' AS date), try(json_parse('{'));
SELECT k, try(sum(i) / min(i)), transform(ARRAY[1, 2], x -> x * k) FROM samples GROUP BY k ORDER BY k;
SELECT -id AS id FROM samples ORDER BY id + 0 LIMIT 2;
SELECT k, sum(i) AS total FROM samples GROUP BY k ORDER BY max(i) + total DESC;
SELECT weight_kg FROM shipments ORDER BY weight_kg DESC LIMIT 2;
SELECT k, flag, grouping(k, flag), count(*) FROM samples GROUP BY ROLLUP (k, flag) ORDER BY 1, 2, 3;
SELECT year(day), upper(zone), count(*) FROM samples WHERE k = 1 GROUP BY GROUPING SETS ((day), (zone)) ORDER BY 1, 2, 3;
SELECT s.shipment_id, t.* FROM shipments s CROSS JOIN UNNEST(items) WITH ORDINALITY AS t (code, quantity, price, position) WHERE shipment_id < 3 ORDER BY 1, position;
SELECT sku, sum(quantity * unit_price) FROM shipments, UNNEST(items) GROUP BY 1 ORDER BY 1 LIMIT 2;
SELECT * FROM UNNEST(ARRAY[1, 2], MAP(ARRAY['a'], ARRAY[ROW(1, 2)]), ARRAY[ARRAY[3]]) AS t (a, b, c, d);
SELECT d, count(id) FROM UNNEST(sequence(DATE '2026-03-07', DATE '2026-03-09', INTERVAL '1' DAY)) AS t (d) LEFT JOIN samples ON day = d GROUP BY d ORDER BY d;
SELECT id, n FROM samples t, LATERAL (SELECT count(*) AS m FROM samples WHERE k = t.k) WHERE id < 3 AND price > ALL (SELECT -3.5) AND EXISTS (SELECT 1 FROM ports WHERE length(code) > t.k) ORDER BY 1;
WITH RECURSIVE t (n, d) AS (VALUES (1, DATE '2026-01-01') UNION ALL SELECT n + 1, d + INTERVAL '1' DAY FROM t WHERE n < 3) SELECT * FROM t ORDER BY n;
SELECT 'a' UNION SELECT 'bcd' EXCEPT SELECT NULL ORDER BY 1;
SELECT id, item.sku, item, charges, tags, (SELECT max(s) FROM samples), filter(ARRAY[item], x -> x.quantity > 2)[1].sku FROM samples WHERE item.quantity > 2 ORDER BY id LIMIT 2;
SELECT count(*) FROM samples FOR TIMESTAMP AS OF TIMESTAMP '2020-01-01 00:00:00 UTC';
-- Errors.
SELECT CAST(' 1' AS integer);
SELECT CAST(123 AS varchar(2));
SELECT ARRAY[1][0];
SELECT 2147483647 + 1;
SELECT 1.0 / 0;
SELECT DATE '2026-01-01' + INTERVAL '1' HOUR;
SELECT day = '2026-01-01' FROM samples;
SELECT 'a' || 1;
SELECT s::integer FROM samples;
SELECT to_char(1, '9') || string_agg(s, ',') FROM samples;
SELECT TIMESTAMP '2026-13-01 00:00';
-- zone: America/Los_Angeles
SELECT count(*) FROM shipments WHERE date(created_at) = DATE '2026-03-01';
SELECT sum(revenue) FROM shipments WHERE created_at >= TIMESTAMP '2026-03-01 00:00:00' AND created_at < DATE '2026-03-02' AND ship_date < now();
SELECT hour(coalesce(delivered_at, TIMESTAMP '2026-05-01 12:00:00')) AS h, count(*) FROM shipments GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3;
SELECT date_trunc('day', at_timezone(created_at, zone)) AS d, count(*), max(at_timezone(created_at, zone)) FROM samples WHERE zone <> 'UTC' AND id < 12 GROUP BY 1 ORDER BY 1;
-- zone: Asia/Kolkata
SELECT CAST(TIMESTAMP '2026-01-01 00:00' AS timestamp with time zone), hour(from_unixtime(0)), current_timezone();
