# D11: a column ignored the precision of `timestamp(p)` and the length of `char(n)`

**Found** by three testers (models). `23:59:59.7` in a `timestamp(0)` column stayed on its day, and a `char(5)` column acted as `text`.

**Cause.** A column kept only its Arrow type.

**Fix.** A `ColumnRule` is in the field's metadata of a temporary table, and in the property `shoal.column-rules` of an Iceberg table. Each assignment applies it.
A `char(n)` value is stored without padding. It is padded in results, whole rows and pattern matches, and in `concat`, `format`, `octet_length` and JSON, and a compared literal loses its trailing spaces.
Trino 434 widens `timestamp(0)` to `timestamp(6)` and does not round, so its dialect records no rule.

**Tried.** Giving such a column the type of a cast to `char(n)`. That type is refused in subqueries, `coalesce` and `UNION`, which would break queries that work today.

**Cost.** Tables of `1ef05d79` have no rules, and other engines ignore them. A too long value is `22000`, where PostgreSQL has `22001`.

**Open.** A `char(n)` column loses its padding beside a value of another type in `CASE`, `coalesce`, `UNION` or `USING`, in aggregates, window functions, `ROW(…)` and arrays, and in a copy by `CREATE TABLE … AS`. That needs `char` as a type of its own.

**Tests.** `test_column_keeps_its_precision_and_length` and the two after it in `python/tests/writes/test_assignments.py`.
