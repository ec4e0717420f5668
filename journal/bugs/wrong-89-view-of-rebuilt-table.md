# WRONG-89: a view read only the first schema of a rebuilt table

**Found** by a tester (a model), as a regression of `ef1ca02`. A table was dropped and reloaded with schema merging. An older view saw only the first batch's columns, so a name bound to an outer table.

**Cause.** The schema of the first snapshot after the view counted as the original, although the table did not exist at that time.

**Fix.** `iceberg/schema_log.rs` follows the metadata log unless a snapshot precedes the view. If the table's first file is later than the view, the view uses the current schema.

**Still open,** as part of WRONG-67: a rebuilt table whose first metadata file is deleted, or is beyond the 16 files that are read.

**Test.** `test_view_ignores_the_first_schema_of_a_recreated_table` in `python/tests/sql/test_view_evolution.py`.

**Cost.** More searches read earlier metadata files, within the same limit.
