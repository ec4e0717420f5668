# WRONG-26: catalog queries gave other values than table queries

**Found** by a tester (a model): `to_json` returned bytes, `INTERVAL '1 day' < INTERVAL '36 hours'` was false, `USING` had another
column order, and `pg_settings.setting` had a unit. Running the SQL tests' constant queries both ways then showed 55 differences.

**Cause.** The interpreter gave the dialect one operator at a time, which lost what the dialect reads from syntax. For types
that it does not know it also had rules of its own: Arrow's order, DataFusion's coercion, and a cache that froze `random()`.

**Fix.** An expression of such a type stays syntax until it is complete, and the dialect supplies its common types, casts
and comparison keys. JSON is the dialect's. Volatile calls are never cached. `BY NAME`, `range` in `FROM`, comparisons of `ROW` values,
and a volatile function with `GROUP BY` gave wrong rows, and are refused with `0A000`.

**The differences that were never read.** The old run was not kept, so the mutation was repeated: of 5,480 statements that
both Shoal and PostgreSQL 18 answered, 340 differed. 222 were `current_schema()`, which WRONG-25's fix had just made NULL in a lake without `public`.
A model read a line on each of the other 118. They come from OIDs, other catalog contents, tied sort keys and rows printed as JSON, except that
`name 'x'` was read as a column with an alias, which is now refused, and that `has_table_privilege` and its like answer for the session, whatever role they are given.

**Test.** `python/tests/clients/test_catalog_values.py`.

**Cost.** An inexact `numeric` result can have more trailing zeros than in a table query, as before.
