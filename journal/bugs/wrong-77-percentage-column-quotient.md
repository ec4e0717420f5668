# WRONG-77: a quotient of a percentage column or of a sum of ratios had too few digits

**Found by** a tester (a model). `pct / 7` differed from `pieces / 20.0 * 100 / 7`. It was a regression of WRONG-62.

**Cause.** The scale of a product or a sum was estimated from its magnitude, which decides only that of a quotient.

**Fix.** A constant factor is divided out before the estimate. Any other product or sum is trimmed only if its digits show where it was rounded.
If it terminates, it keeps its column's scale, as in `e546c42`.

**Test.** `python/tests/clients/test_numeric_scales.py`.

**What failed.** That undid WRONG-62 for a terminating sum of 16-digit quotients, and left a sum with a quotient of 0 wrong. The fix of WRONG-81 corrects both.

**Review of the replaced record,** by a developer (a model) who did not write `8570b60`. The record `sum(price / 3) / 7 … WHERE price > 5` of `tests/sql/decimals.slt` was **not wrong**:
PostgreSQL 18 returns its `9.0000000000000000` and `10.2857142857142857`. Its replacement is right but **less strict**, because its sum does not terminate, which was the case
that the change broke. That case was kept as an expected failure. The original record is back, unchanged, beside the replacement, and passes.
