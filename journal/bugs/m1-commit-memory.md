# M1: a commit is outside all memory accounts, and a partitioned write makes a file for each row (open)

**Found** by testers (models), at `1ef05d79`. No fix has been tried.

One `INSERT` into a table with 78,000 snapshots ended 15 nodes of 512 MiB. 10,000 rows in 365 partitions made 8,600 files.

**Cause.** The commit holds the metadata as JSON trees, outside the query's account, and each takeover repeats it. Each partition keeps an open writer, one of which is closed for each new row once memory is short.

**Test.** `test_partitioned_write_makes_few_files_for_each_partition` is expected to fail. The commit's memory has no test yet.
