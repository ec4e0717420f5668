# PROM-53: a directory was refused while a Spark task moved a large file

**Found** in a review (by a model) of the fix of WRONG-29, before its release. The test imitates version 2 of the commit protocol. Spark was not run.

**Cause.** A lookup waited 5 s for a task to move its next file. An object store moves a file by copying it, in a time that grows with its size.

**Fix.** The timeout grows by 1 s for each 5 MiB of the largest unmoved file. Taking an older `_SUCCESS` as proof that the job is running was not chosen: it would hide a finished job that writes no marker.

**Test.** `test_spark_task_that_copies_a_large_file_fails_no_query` in `python/tests/tables/test_table_consistency.py`.

**Cost.** The error for a failed attempt's large file comes that much later.
