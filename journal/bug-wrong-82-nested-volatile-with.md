# WRONG-82: a nested volatile `WITH` query runs twice (open)

**Found by** a developer (a model) who was reducing PROM-67. A self-join of `a` on `r` has no rows if `a` takes `r` from `random()` in its own nested `WITH` query,
and reads that in a lateral subquery. It is right with a plain join, or with both `WITH` queries at the top. `56bee1c` has it too.

**Cause.** Not confirmed. No fix was tried.

**Test.** `test_nested_volatile_with_query_of_a_lateral_subquery_runs_once`, expected to fail.
