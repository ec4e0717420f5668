# WRONG-68: `round` changed its type in the optimiser

**Found by** a tester (a model). With a constant column `digits`, `round(amount, digits) IN (1, 2, 3, 4, 5)` matched 100.40.

**Cause.** The type of DataFusion's `round` depends on whether its digit count is a literal, which it became only after the binder had converted the other operands.

**Fix.** The binder makes a constant count a literal itself. Any other count goes to a kernel with a fixed type.

**Test.** The last records of `tests/sql/decimals.slt`.
