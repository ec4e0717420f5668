# WRONG-67: a view's `*` followed later schema changes

**Found** by a tester (a model). After a column moved, `SELECT * FROM a UNION ALL SELECT * FROM b` swapped two columns. After one was added, `SELECT DISTINCT *` returned duplicates.

**Cause.** `*` is expanded at each query, and only the outermost output was matched by name.

**Fix.** `syntax/view_wildcards.rs` traces each `*` to its tables. `view_columns.rs` gives the view those tables in the order of their field IDs if more
names of its set operations then agree, and without the columns that its output lacks if rows are compared. Spark and Trino would expand `*` again, so there a move is an error.

**Still open.** A list of column aliases over a moved table, and `DISTINCT *` below an explicit select list. Iceberg records neither what `*` meant nor when
a schema changed, so a view from before the change cannot be told from one after it, which is answered correctly.

**Test.** `python/tests/test_views.py`, with the first open case expected to fail.

**Cost.** A view that was created after a move, in order to combine columns of different names through `*`, now combines those of equal names.
