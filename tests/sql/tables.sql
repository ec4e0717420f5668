-- The tables that the records read. PostgreSQL and DuckDB both run this script, and DuckDB's rows
-- are written as Iceberg, in up to six files for each table.

CREATE TABLE orders (
    id bigint, customer_id integer, status text, price numeric(12, 2), weight float8,
    ship_date date, created_at timestamptz
);
INSERT INTO orders VALUES
    (1, 1, 'open', 10.50, 1.5, '2024-03-09', '2024-03-09 23:30:00+00'),
    (2, 1, 'closed', 20.00, 0, '2024-03-10', '2024-03-10 04:30:00+00'),
    (3, 2, 'open', NULL, 'NaN', '2024-03-10', '2024-03-10 07:30:00+00'),
    (4, NULL, 'lost', 5.25, '-0', NULL, NULL),
    (5, 3, 'open', 10.50, 2.5, '2024-03-11', '2024-03-11 03:59:59.999999+00'),
    (6, 9, NULL, -3.00, NULL, '2024-03-11', '2024-03-11 04:00:00+00'),
    (7, 2, 'closed', 7.75, 1.5, '2024-03-12', '2024-03-12 12:00:00+00'),
    (8, 1, 'open', 100.00, -4, '2024-03-12', '2024-03-12 13:00:00+00'),
    (9, 3, 'closed', 0.01, 8, '2024-03-13', '2024-03-13 00:00:00+00'),
    (10, 1, 'open', 20.00, 0, '2024-03-13', '2024-03-13 01:00:00+00'),
    (11, NULL, 'open', 1.00, 1, '2024-03-14', '2024-03-14 02:00:00+00'),
    (12, 2, 'closed', 42.00, 3, '2024-03-14', '2024-03-14 03:00:00+00');

CREATE TABLE customers (id integer, name text, region text);
INSERT INTO customers VALUES
    (1, 'Ada', 'north'), (2, 'Bo', 'north'), (3, 'Cy', 'south'), (4, 'Di', NULL),
    (5, 'Ed', 'west'), (NULL, 'Flo', 'south');

CREATE TABLE extremes (id integer, small integer, large bigint, wide numeric(38, 0), huge float8);
INSERT INTO extremes VALUES
    (1, 2147483647, 9223372036854775807, 90000000000000000000000000000000000000, 1e308),
    (2, 2147483647, 9223372036854775807, 90000000000000000000000000000000000000, 1e308),
    (3, -2147483648, 9223372036854775807, 90000000000000000000000000000000000000, 1),
    (4, 1, -9223372036854775808, 90000000000000000000000000000000000000, NULL);
