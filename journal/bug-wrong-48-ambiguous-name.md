# WRONG-48: an ambiguous name in a subquery meant the outer query's column

**Found** by a tester (a model): `id IN (SELECT id FROM a JOIN b ON …)` was true for every row, where PostgreSQL refuses it.

**Cause.** DataFusion treats an ambiguous name like a missing one, and tries the next scope.

**Fix.** `syntax/ambiguous_names.rs` hands the binder each bare name of a subquery that reads several tables. One that its own tables have is never an outer column.

**Still open.** A name that is ambiguous in an enclosing query still means a column further out, and `a.x` an outer table `a` if the inner one lacks `x`.

**Test.** `tests/sql/scopes.slt`. **Cost.** Such a query is now an error.
