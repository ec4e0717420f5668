# WRONG-86: a finished Spark job was ignored in a copy of its directory

**Found** by a tester (a model), as a regression of the fix of WRONG-29. The job had `_SUCCESS`, and an attempt's file in `_temporary`. After a copy in key order, `count(*)` was 10 instead of 410.

**Cause.** `_SUCCESS` counted only if it was as new as all of the job's files, and a copy writes it first.

**Fix.** For the file of an uncommitted attempt, `_SUCCESS` is taken for an earlier job's only if the job has no older file, and another data file is older than the attempt's.
A committed task's file still hides its job, because a finished job leaves none.

**Test.** `test_copy_of_a_finished_spark_job_is_read` in `python/tests/tables/test_table_consistency.py`.

**Cost.** A running job of protocol version 2 is visible in part, as in `e546c42`, if its directory had no data, and a `_SUCCESS` less than 10 minutes older than the job's files.
At first this held for a `_SUCCESS` of any age, which another tester (a model) reported. A longer gap now counts as an earlier job's marker, so a copy with such a gap hides the job. `test_only_spark_job_beside_an_older_marker` has the short gap as an expected failure.

**Still open.** A copy that writes `_SUCCESS` before all of the job's files, and another job's file before the attempt's, has the listing of a running job.
No reader can tell them apart: the test's two cases of a running job have those times.
