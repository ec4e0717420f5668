# E3: on a local disk, a Hive partition that Spark had emptied was `58P01`

**Found** by a model, while it made a missing directory an error.

**Cause.** `INSERT OVERWRITE … PARTITION` without rows deletes the directory and keeps the partition.

**What failed.** The metastore has no evidence: with Spark 4.1 the partition keeps `numFiles=1` and its times, in a data source table and in a Hive table.

**Fix.** The job writes `_SUCCESS` after it has deleted the directory. So a partition is empty if its nearest existing ancestor is in the table's directory, is not empty, and
was last changed before that marker. A missing mount, a rename, a running job and a later deletion all stay errors.

**Cost.** A directory that was lost is read as empty once Spark has committed to the table again, as in Spark and on an object store. An emptied partition is `58P01` again
from another change of its parent directory until the next such commit.

**Test.** `test_partition_that_spark_overwrote_without_rows_is_empty`, which was an expected failure.
