# PROM-69: a data file that was encoded again without field IDs was refused

**Found** by CI, on the public table `name_mapping` of duckdb-iceberg. Local CI runs had passed, because their checkout had no corpus beside it and left those tests out.

**Cause.** A check for WRONG-24 took a file without field IDs for overwritten if its size and its columns' sizes both differed from its manifest's. Both also differ if the same rows are encoded again, and `e546c42` reads such a file rightly.

**Fix.** The check is removed. No sizes can tell the two cases apart.

**Test.** `test_imported_file_that_was_encoded_again_is_read` in `python/tests/tables/test_table_consistency.py`, which failed before, and the catalog's corpus tests.

**Cost.** A file without field IDs that is overwritten with as many other rows is read, as in `e546c42`. That part of WRONG-24 is an expected failure again.
