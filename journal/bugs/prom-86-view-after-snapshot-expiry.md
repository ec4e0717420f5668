# PROM-86: a view fails after snapshot expiry (open)

**Found** by a tester (a model), as a regression of `ef1ca02`. A view with `DISTINCT *` or a bare name in a subquery fails with `42000` once the snapshots and metadata files from before it are deleted.

**Cause.** Each earlier schema is then a candidate for the original, and the candidates disagree.

**Fix.** None was tried. The remaining metadata is the same as after a change that followed the view, where the current schema gives wrong rows (WRONG-67).

**Test.** `test_view_is_readable_after_snapshot_expiry` in `python/tests/sql/test_view_evolution.py`, expected to fail.

**Outcome.** [Stored bindings](../views.md#schema-changes) later replaced this design, and no test is expected to fail.
