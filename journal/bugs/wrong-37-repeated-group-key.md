# WRONG-37: a repeated group key beside an interval, `jsonb` or map key gave NULL counts or a panic

**Found** by a tester (a model), with `GROUP BY 1, transit`. The same tester found that `regr_count` of an empty window frame was NULL.

**Cause.** The binder indexed the aggregate's schema by the positions of the written keys, but the schema has each key once. DataFusion has no value
of `regr_count` for an empty frame.

**Fix.** The binder removes repeated keys first, and gives 0 for that frame.

**Keys that bind to one expression.** In `ROLLUP (code, code::varchar)`, or with `n % $1` and `n % $2` of equal values, the keys counted as one, so a subtotal
showed the second. `syntax/similar_keys.rs` hands the binder each computed key with the earlier keys of the same columns, and the binder marks it only if they
turn out equal. A first version marked keys by their syntax, and missed `n % 2` beside `mod(n, 2)`. The comparison with PostgreSQL also showed that
`round(a / b)` was refused as a key of grouping sets, because a late rewrite renamed it.

**Test.** "A repeated group key" and the next record in `tests/sql/regressions.slt`, `tests/sql/repeated_keys.slt` and `python/tests/sql/test_relational_rewrites.py`.
