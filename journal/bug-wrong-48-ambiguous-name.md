# WRONG-48: an ambiguous name in a subquery meant the outer query's column

**Found** by a tester (a model): `id IN (SELECT id FROM a JOIN b ON …)` was true for every row, where PostgreSQL refuses it.

**Cause.** DataFusion treats an ambiguous name like a missing one, and tries the next scope.

**Fix.** `syntax/ambiguous_names.rs` hands the binder each bare name of a subquery that reads several tables. One that its own tables have is never an outer column.
Likewise, `a.x` is an error if the subquery's own table `a` lacks `x`, except in Spark and Trino views.

**Still open.** A name that is ambiguous in an enclosing query still means a column further out, and so does `a.x` if the table `a` of an enclosing query lacks `x`.
Both take three levels of queries. DataFusion shows the binder the columns of only the innermost one.

**Test.** `tests/sql/scopes.slt`. **Cost.** Such a query is now an error.
