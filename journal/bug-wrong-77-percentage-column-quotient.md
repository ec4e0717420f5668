# WRONG-77: a quotient of a percentage column or of a sum of ratios had too few digits

**Found by** a tester (a model). `pct / 7` differed from `pieces / 20.0 * 100 / 7`. It was a regression of WRONG-62.

**Cause.** The scale of a product or a sum was estimated from its magnitude, which decides only that of a quotient.

**Fix.** A constant factor is divided out before the estimate. Any other product or sum is trimmed only if its digits show where it was rounded.
If it terminates, it keeps its column's scale, as in `e546c42`.

**Test.** `python/tests/clients/test_numeric_scales.py`.

**Still open.** That undoes WRONG-62 for a terminating sum of 16-digit quotients, so that case moved from `tests/sql/decimals.slt` to the expected failures in
`test_known_dialect_differences.py`. A sum of a rounded 16-digit quotient and a terminating 20-digit one, such as 0, is estimated at 16 digits, and `e546c42` had it right.
That estimate stays, because `e546c42` was wrong for the sums of 16-digit quotients alone.
