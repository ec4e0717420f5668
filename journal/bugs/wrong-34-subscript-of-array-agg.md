# WRONG-34: a subscript of `array_agg(DISTINCT …)` ignored `DISTINCT`

**Found** by a tester (a model): `(array_agg(DISTINCT x ORDER BY x))[2]` gave the lowest value again. `[0]`, a computed index and two orders failed.

**Cause.** DataFusion replaces such a subscript with the aggregate `nth_value`, which ignores `DISTINCT`.

**Fix.** The binder takes the element of the array itself. `[1]` without `DISTINCT` is `first_value`.

**Test.** "A subscript of an aggregate" in `tests/sql/regressions.slt`.

**A regression, found by another tester (a model).** `[2]` then kept the whole group, and failed with `53200` where the release answered. A constant subscript
up to 1,000 without `DISTINCT` is now an aggregate that keeps that many rows, in any order (`kernels/nth_element.rs`). `tests/sql/array_elements.slt` and
`python/tests/sql/test_relational_rewrites.py` show it.

**Cost.** For any other subscript, one group must fit in memory, as for `array_agg`.
