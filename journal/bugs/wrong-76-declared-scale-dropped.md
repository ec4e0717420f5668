# WRONG-76: a quotient ignored the declared scale of its operand

**Found by** a tester (a model). `floor(weight::numeric(38,20) / 7 * 56)` was off by one. It was a regression of WRONG-62.

**Cause.** An operand counted as inexact if any part of it was, even below a cast, below `round` or in a condition of `CASE`.

**Fix.** `find_origin` follows only what decides the scale. A cast to a scale of 19 or more is marked by `declare_scale`.
A sum or a product with such a value, or with such a column of a table, has its scale too.

**Test.** `python/tests/clients/test_numeric_scales.py`.

**Cost.** The marker is a kernel call, which hides such a cast from pruning.
