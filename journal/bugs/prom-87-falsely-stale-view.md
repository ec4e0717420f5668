# PROM-87: a translated view fails after a change that keeps its meaning (partly open)

**Found** by a tester (a model), as a regression of `ef1ca02`. A view with two windows fails with `42000` after their keys are reordered.
So does one with `DISTINCT *` after a column is dropped whose name occurs elsewhere in its text.

**Cause,** by reading. Windows are stacked by the indexes of their keys, and `lineage.rs` hashes them in that order. `map_schema` keeps a dropped column if any word of the view equals its name.

**Fix.** A window keeps the row hash of its input, at no cost. None was tried for the dropped column.

**Test.** `test_foreign_view_is_readable_after_an_unrelated_change` in `python/tests/sql/test_view_evolution.py`. Both cases failed before, and the second is still expected to.

**Outcome.** [Stored bindings](../views.md#schema-changes) later replaced this design, and no test is expected to fail.
