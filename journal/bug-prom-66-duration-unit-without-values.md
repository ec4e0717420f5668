# PROM-66: a file without values makes a duration column unreadable

**Found** by a tester (a model), as a regression of the fix of WRONG-65. An empty or all-NULL file in another unit makes the column `0A000`.
So are a struct's other fields if its duration has two units.

**Cause.** `find_unit_conflicts` counts every file's schema, and records a conflict for the whole top-level column.

**Still open.** No fix was tried. The refusal stays, because it replaced wrong answers.

**Test.** `test_unit_of_a_file_without_durations_is_ignored` in `python/tests/test_table_consistency.py`, expected to fail.
