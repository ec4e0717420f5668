# WRONG-16: `json` was taken for `jsonb`

**Found by** a tester, which is a model. `'data: ' || json_build_object(…)` was `22P02`, `(j -> 'temp') || '0'` was `[4, 0]` for `40`, and a
literal beside `json` in `CASE` had its keys sorted.

**Cause.** Both types share one Arrow type, and the binder chose the operators and conversions of `jsonb` for it.

**Fix.** `binder/json_columns.rs` traces a value to the kernels that created it. Every other function and operator passes on its inputs' types, by field for
rows. A reference to a materialised or recursive `WITH` query does not hold its plan, so `syntax/json_ctes.rs` shows that plan to the binder, also for one that is materialised because it reads a volatile view (`test_views.py`). A literal that is not JSON is text beside either type.
`::json[]` was plain `text[]`, whose elements `to_json` quoted, and now has the type too.

**What failed.** The first fix listed the expressions that keep `json`, and so missed arrays, rows, windows, aggregates and recursion. Arrow has no free type of bytes or
text for `json`, and a mark in a field's metadata would be lost by `unnest` and by window functions.

**Still open.** The binder finds a column by its table's alias and its name. If a `jsonb` column elsewhere in the query has both, a `json` column counts as `jsonb`.
`||` with an untyped string that is valid JSON is then `0A000`, and such a string beside it in `CASE`, `coalesce` or `UNION` is normalised.
The planner has no hook at the start of a subquery expression, which scoping the names would need.

**Test.** The last records of `tests/sql/untyped_literals.slt`, and `python/tests/clients/test_json_types.py`, in which
`test_json_column_stays_json_beside_a_jsonb_column_of_the_same_name` is expected to fail.
