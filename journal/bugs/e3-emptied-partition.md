# E3: on a local disk, a Hive partition that Spark has emptied is `58P01` (open)

**Found** by a model, while it made a missing directory an error.

**Cause.** `INSERT OVERWRITE … PARTITION` without rows deletes the directory and keeps the partition.

**What failed.** The metastore has no evidence: with Spark 4.1 the partition keeps `numFiles=1` and its times, in a data source table and in a Hive table.

**A fix that was undone.** The job writes `_SUCCESS` after it has deleted the directory, so `38896ccd` read a partition as empty if its parent was last changed before that marker.
But a directory that was lost then became empty too, with Spark's next commit to the table. That is a silent wrong answer, which is worse than this error.

**Tests.** `test_partition_that_spark_overwrote_without_rows_is_empty` is expected to fail. `test_lost_partition_stays_an_error_after_another_commit` guards against that fix.

**No other fix exists.** After an overwrite without rows, and after the loss of the directory and any later commit, the metastore and the table's files are the same. Only the directories' times can differ, which the undone fix used.
