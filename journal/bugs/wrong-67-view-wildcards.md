# WRONG-67: a view's `*` followed later schema changes

**Found** by a tester (a model). After a column moved, `SELECT * FROM a UNION ALL SELECT * FROM b` swapped two columns. After one was added, `SELECT DISTINCT *` returned duplicates.

**Cause.** `*` is expanded at each query, and only the outermost output was matched by name.

**Fix.** A view's version has a timestamp, and the table's metadata file of that time names the schema (`iceberg/schema_log.rs`). Without that file, the neighbouring
snapshots limit the candidates. `view_evolution.rs` plans the view against each candidate, and `lineage.rs` hashes the table columns that each operator reads.
If the plan against the current schemas has the same hash, it runs as before. Otherwise an untranslated view reads its tables in their original order, and a translated one is stale.
An untranslated view whose candidates disagree is refused.

**What failed.** An earlier version put columns in the order of their field IDs if more names of a set operation then agreed. A second tester (a model) showed
that it swapped the columns of views that were created after a move. What remains of it, `view_columns.rs`, hides appended columns from the simplest views without any history.

**Still open.** A recreated table, or one whose old schemas have expired, has no record of the original. A Trino or Spark view is not refused while the current schema is
a candidate: those engines resolve the text again too, and a correct view would begin to fail when its table's history expires.

**Test.** `python/tests/sql/test_view_evolution.py`, with the recreated table expected to fail. It replaces the expected failures of `test_views.py`, whose fixture created each view after the change.

**Cost.** A view whose table has changed is planned two or three more times, and once more for each further candidate. A node reads up to 16 earlier metadata files once for each view and table.

**Outcome.** [Stored bindings](../views.md#schema-changes) later replaced this design, and no test is expected to fail.
