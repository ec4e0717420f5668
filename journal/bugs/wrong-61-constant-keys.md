# WRONG-61: a constant key of grouping sets was NULL inside other expressions

**Found** by a tester (a model): `SELECT current_date, current_date - max(d) … GROUP BY ROLLUP (1)` had two NULLs in the total row.

**Cause.** DataFusion replaces each expression that equals a key. PostgreSQL does so only if the key reads a column or is volatile. Only bare literals were kept apart.

**Fix.** `syntax/constant_keys.rs` marks the key, its select item, and its uses in `grouping` and as a sort, window or `DISTINCT ON` key.
The binder decides for subqueries and qualified outer columns. Spark and Trino views are unchanged.

**What failed.** The first version took the marker of `GROUP BY DISTINCT` for a key, which `grouping.slt` showed. It also turned a `uuid` key into `bytea`.

**Test.** `tests/sql/constant_keys.slt`. **Cost.** None.
