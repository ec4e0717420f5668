# PROM-78: A view with a quotient beside a stored column failed

**Found** by a tester (a model). `coalesce(charge / fx, charge)`, declared `decimal(38,6)`, was "no longer matches its schema". So was the `UNION`. `e546c42` read both.

**Cause.** A field ID marked a column as stored, but `coalesce` and `UNION` inherit it from an operand.

**Fix.** `binder/computed_columns.rs` traces the column through the plan.

**Test.** `test_quotient_beside_stored_column_gets_declared_scale` in `python/tests/sql/test_view_semantics.py`.

**Cost.** Such columns are checked row by row, like other computed ones.
