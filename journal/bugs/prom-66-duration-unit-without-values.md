# PROM-66: a file without values made a duration column unreadable

**Found** by a tester (a model), as a regression of the fix of WRONG-65. An empty or all-NULL file in another unit made the column `0A000`.
So were a struct's other fields if its duration had two units.

**Cause.** `find_unit_conflicts` counted every file's schema, and the scan, which knows only whole columns, raised the error.

**Fix.** A file's summary omits a duration whose statistics show only NULL. The error is raised from the optimised plan, unless that only passes the struct on
and selects its other fields. Any other use counts, and so does a field of the same name in another struct.

**Tests.** `test_unit_of_a_file_without_durations_is_ignored` and `test_fields_beside_a_duration_in_two_units_are_readable` in `python/tests/tables/test_table_consistency.py`.

**Cost.** One more walk over each plan. An all-NULL file that was written without statistics still counts, because only its pages tell.
