# WRONG-65: durations of different units were compared as integers

**Found** by a tester (a model), in a directory with one file of `duration[ns]` and one of `duration[us]`: 1 hour was longer than 48.

**Cause.** Parquet has no such type. The unit is only in the embedded Arrow schema, which was ignored.

**Fix.** A directory compares the units at any depth, and a query that uses such a column is `0A000`. Its other columns stay readable.
Converting was not chosen: the column is a `bigint`, so one new file would silently multiply the values of all others.

**Test.** `test_durations_in_different_units_are_not_compared` in `python/tests/tables/test_table_consistency.py`.

**Cost.** Each new file's embedded schema is decoded once. The column is refused even if a filter selects files of one unit.
