# WRONG-48: an ambiguous name in a subquery meant the outer query's column

**Found** by a tester (a model): `id IN (SELECT id FROM a JOIN b ON …)` was true for every row, where PostgreSQL refuses it.

**Cause.** DataFusion treats an ambiguous name like a missing one, and tries the next scope.

**Fix.** `syntax/ambiguous_names.rs` hands the binder each bare name of a subquery that reads several tables. One that its own tables have is never an outer column.
Likewise, `a.x` is an error if the subquery's own table `a` lacks `x`, except in Spark and Trino views.

The same holds for the middle one of three nested queries. DataFusion shows the binder only the innermost query's columns,
so `syntax/outer_names.rs` makes it record the schemas of the enclosing `FROM` items.

**Test.** `tests/sql/scopes.slt` and `python/tests/sql/test_name_resolution.py`. **Cost.** Such a query is now an error.
