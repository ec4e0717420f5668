# WRONG-83: a view's subquery read an outer column in place of a renamed one

**Found** as a lead by a tester (a model). After `b.w` was renamed or dropped, `… FROM a WHERE EXISTS (SELECT 1 FROM b WHERE w = 11)` tested `a.w`.

**Cause.** A view's names were resolved only against the current schemas.

**Fix.** That of [WRONG-67](wrong-67-view-wildcards.md), with its limits and cost: the plan's lineage differs from the original one, so the view is stale in every dialect.

**Test.** `test_removed_name_does_not_bind_to_an_outer_table` in `python/tests/sql/test_view_evolution.py`.
