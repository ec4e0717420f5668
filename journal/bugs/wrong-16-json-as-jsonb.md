# WRONG-16: `json` was taken for `jsonb`

**Found by** a tester, which is a model. `'data: ' || json_build_object(…)` was `22P02`, `(j -> 'temp') || '0'` was `[4, 0]` for `40`, and a
literal beside `json` in `CASE` had its keys sorted.

**Cause.** Both types share one Arrow type, and the binder chose the operators and conversions of `jsonb` for it.

**Fix.** `binder/json_columns.rs` traces a value to the kernels that created it. Every other function and operator passes on its inputs' types, by field for
rows. A reference to a materialised or recursive `WITH` query does not hold its plan, so `syntax/json_ctes.rs` shows that plan to the binder, also for one that is materialised because it reads a volatile view (`test_views.py`). A literal that is not JSON is text beside either type.
`::json[]` was plain `text[]`, whose elements `to_json` quoted, and now has the type too.

**What failed.** The first fix listed the expressions that keep `json`, and so missed arrays, rows, windows, aggregates and recursion. Arrow has no free type of bytes or
text for `json`, and a mark in a field's metadata would be lost by `unnest` and by window functions.

**Columns of one name.** The binder found a column by its table's alias and its name in the whole query, so a `jsonb` column `t.j` anywhere made every `t.j` `jsonb`.
The columns are now a stack (`binder/json_scopes.rs`): each `FROM` item and subquery removes its inner ones when it ends. The planner has no hook around a subquery
expression, so in a query that mentions `jsonb`, marker calls enclose it. They leave nothing in the plan.

**`WITH` queries and set operands** have no such hook either, and shared their query's scope. In the middle one of three nested queries, their `t.j`
gave its type to the innermost query's reference to the outermost `t.j`. An unused `WITH` query after each of them now clears the scope.
That alone broke a literal beside `json` in a `UNION`, whose type came from the shared scope, so the operands' own outputs are now traced.

**Test.** The last records of `tests/sql/untyped_literals.slt`, and `python/tests/clients/test_json_types.py`.
