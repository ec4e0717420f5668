# WRONG-91: a view's whole-row reference omitted added columns

**Found** by a tester (a model), as a regression of `ef1ca02`. `to_jsonb(s) ->> 'note'` is NULL for a column that was added after the view. `count(s.*)` fails with `42000` after a column is dropped.

**Cause.** `view_evolution.rs` projects the table onto its original columns. PostgreSQL fixes only the columns of `*` in a select list.

**Fix.** A view that may have a whole-row reference uses the current schemas, as in `e546c42`.

**Cost.** WRONG-67 and WRONG-83 remain for such a view. To fix them too, one table would need its original columns for `*` and names, and its current ones for whole rows.

**Test.** `test_whole_row_reference_has_added_columns` in `python/tests/sql/test_view_evolution.py`, which failed before, and the two tests before it.
