# WRONG-21: NULLs in a `required` column were answered wrongly

**Found** by a tester (a model), on a branch from before the column became required.

**Cause.** The optimiser folded `IS NULL` and `NOT IN` on a non-nullable field, without reading it.

**Fix.** Queries see every field as nullable. The manifests' null counts are optional and are loaded after that folding,
so they could not decide. The catalog still reports `NOT NULL`.

**Test.** `test_null_in_a_required_column_is_null` in `python/tests/tables/test_table_consistency.py`.

**Cost.** `NOT IN` on such a column is a null-aware join, `count(column)` reads it, and Flight results mark it nullable.
This was not timed.
