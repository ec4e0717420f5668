# PROM-80: Equivalent Spark and Trino views were refused

**Found** by a tester (a model). Spark's `if(id IN (SELECT …), 1, 0)` and Trino's pattern `\[\d+[:.]\d+\]` were `0A000`. `e546c42` read them.

**Cause.** Only clauses and `WHEN` counted as conditions. An escaped `[` counted as the start of a bracket.

**Fix.** `if`, `count_if` and `FILTER` have conditions too. Elsewhere `IN` is refused only at a row in which it is NULL. The check of a pattern skips an escaped `[`. Spark and Trino were not run for this.

**Test.** `test_construct_that_cannot_differ_is_accepted` in `python/tests/sql/test_view_semantics.py`.

**Cost.** Outside of a condition, the subquery is planned twice.
