# WRONG-13: a lossy cast was dropped from a filter, or applied to statistics

**Found by** a tester, which is a model. `WHERE TRY_CAST(weight AS numeric(5, 2)) > 0` kept rows for which the cast is NULL, and
`WHERE n::boolean` lost row groups that have a negative value.

**Cause.** DataFusion moves a cast to a decimal onto the constant whenever the scale does not shrink, whatever the precision. Its pruning casts
a row group's bounds for almost any pair of types.

**Fix.** The binder wraps a cast to a decimal with fewer integer digits in a kernel, which no rule looks into. The scan prunes only with casts among
numbers, among dates and timestamps, and among text or bytes, and never with `TRY_CAST`. The catalog's pruning already had such a list.

**Test.** `tests/sql/special_syntax.slt`, `tests/sql/extensions/conversions.slt` and `ignores_bounds_under_a_cast_that_keeps_no_order`.

**Cost.** A filter on such a cast prunes nothing.
