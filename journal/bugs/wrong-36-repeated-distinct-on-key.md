# WRONG-36: a repeated key of `DISTINCT ON` returned the values of the next column

**Found** by a tester (a model), with `DISTINCT ON (s.pieces, pieces)`.

**Cause.** DataFusion groups by the distinct keys, but skips one column of the aggregate for each key that was written.

**Fix.** The binder removes repeated keys, from `ORDER BY` too. DataFusion compares the two lists before that, and refused `DISTINCT ON (a, a) … ORDER BY a, b`,
so the syntax tree removes the repetitions that it can recognise.

**Test.** "A repeated key of DISTINCT ON" in `tests/sql/regressions.slt`, and `tests/sql/repeated_keys.slt`.
