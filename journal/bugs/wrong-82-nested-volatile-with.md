# WRONG-82: a volatile `WITH` query with a lateral join ran twice

**Found by** a developer (a model) who was reducing PROM-67. A self-join of a `WITH` query on its `random()` column had no rows.
Any lateral join or `unnest` of a column in that query was enough. The nested `WITH` query of the first report was incidental.

**Cause.** DataFusion ignores `MATERIALIZED` if the query has any outer reference, including one that its own lateral join resolves.

**Fix.** `workarounds/materialized_ctes.rs` makes each reference to such a query a definition with a shared ID.
`unnesting/ctes.rs` merges those that are not correlated into one at the root of the plan.

**Test.** `tests/sql/materialized_ctes.slt`, and a reproducer in `datafusion_defects.rs`.

**Cost.** These queries are now materialised like all others, so the filters of their readers no longer prune their scans. It was not timed.
