# PROM-70: a condition above `EXCEPT` failed on a removed row

**Found** by a tester (a model): `(SELECT code … EXCEPT SELECT 'N/A') WHERE code::int > 10` failed on `'N/A'`. So did `e546c42`.

**Cause.** `EXCEPT` is an anti join, and DataFusion moves conditions into its inputs.

**Fix.** `workarounds/filter_pushdown.rs` moves only the conditions that compare columns and literals.

**Test.** `tests/sql/optimizer.slt`. **Cost.** Other conditions no longer prune the operands of `EXCEPT`. It was not timed.
