# WRONG-70: `*` lost a column to a `USING` join of another query

**Found** by a tester (a model). With `s JOIN c USING (k)` in a `WITH` query, `SELECT * FROM s LEFT JOIN c ON …` had one `k`, and `DISTINCT *` lost rows.

**Cause.** DataFusion collects the `USING` columns of the whole plan, subqueries included. They were cleared only if a query's own output repeated a name.

**Fix.** They are cleared in every finished `FROM` item, aliased join and subquery expression.

**What failed.** They were also cleared in the derived table that `syntax/lateral_scopes.rs` wraps around a `FROM` list, whose query is not finished.
A second tester (a model) found `ORDER BY id` ambiguous beside `unnest` in a subquery. That wrapper now keeps them.

**Test.** `tests/sql/scopes.slt`. **Cost.** One more traversal of each such plan.
