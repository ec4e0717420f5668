# WRONG-67: a view's `*` followed later schema changes

**Found** by a tester (a model). After a column moved, `SELECT * FROM a UNION ALL SELECT * FROM b` swapped two columns. After one was added, `SELECT DISTINCT *` returned duplicates.

**Cause.** `*` is expanded at each query, and only the outermost output was matched by name.

**Fix.** Only for added columns. `syntax/view_wildcards.rs` finds the views whose operands each select only one table's `*`. If all those tables start with
the view's column names, `view_columns.rs` hides their further columns, which must be newer than the view.

**What failed.** The first version also put columns in the order of their field IDs if more names of a set operation then agreed. A second tester (a model) showed
that it swapped the columns of views that were created after a move, so that part was undone. It also misread joins and hid columns by name in the wrong operand.

**Still open.** A moved column in a set operation or under a list of column aliases, and added columns under any other `DISTINCT *`, as over a join. Iceberg records
neither what `*` meant nor when a schema changed, so a view from before a move cannot be told from one after it, which is answered correctly and must not be refused.

**Test.** `python/tests/test_views.py`, with the open cases expected to fail.

**Cost.** None.
