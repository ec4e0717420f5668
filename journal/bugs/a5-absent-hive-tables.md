# A5: a Hive table that was absent, renamed or half written was read as empty or in part

**Found** by testers, which are models, at `1ef05d79`.

| How it showed | Cause | Fix |
|---|---|---|
| A table that was swapped by renames counted 0, 10 or 20 of 30 rows. Glue's deleted table gave its first page | Hive 2.3's `get_partition_names` and Glue's `EntityNotFoundException` were taken for an empty list, and vanished partitions were dropped | Those are errors (`get_partition_names_ps` reports absence). After the listing, the table's location, keys and creation time, and the inode of a local directory, must be unchanged. The scan tries three times, and then fails with `40001` |
| A node without the mount, a glob and a file as a location gave no rows | An empty listing was an empty partition | A missing local directory is `58P01`, and makes the node compare its access with its peers'. A file is read, and a glob is refused |
| A bucket's root was empty | Keys had to start with `/` after the prefix | `strip_directory` |
| Half of a Spark job was read | `_temporary` is in the table's directory, and only partitions were listed | `directory/table_jobs.rs` lists it before and after the partitions. It also reports a dynamic `INSERT OVERWRITE` that has replaced only some, and a streaming sink |
| `REPEATABLE READ` mixed two states | Partitions were listed at their first scan | The transaction's first use lists all |
| Subdirectories such as `hour=1` or `metadata` refused a Glue table | Each partition was loaded as a Parquet directory, with inferred partitions and a merged schema | `directory/locations.rs` keeps only row counts |
| A hidden partition's invalid value failed a filtered user's query, and was quoted | All values were parsed before pruning | They are parsed after it. For a user with a policy such a value is pruned like NULL, and errors of partitions omit values and URLs |

**Tests.** `python/tests/catalogs/test_hive_locations.py`.

**Cost.** Each scan asks the metastore once more, and with partitions sends up to six more listings. `REPEATABLE READ` lists every partition, and refuses over 100,000.
Spark 4.1's `INSERT OVERWRITE … PARTITION (p = 1)` without rows deletes the directory and keeps the partition. On a local disk that equals a lost directory, and is now `58P01`.
That refusal is an open bug (`test_partition_that_spark_overwrote_without_rows_is_empty`). Reading the partition as empty would bring back the silent loss of a moved directory's rows.

**Still open (K15).** A writer that replaces files in place, without a job ID in their names or a staging directory, leaves after half of its work the files of a finished write of
fewer partitions. An object store's prefix without keys likewise equals an empty partition. Listing twice would not help while the writer pauses. `test_overwrite_without_a_job_id_is_not_read_in_part` is expected to fail.

**Leads.** A location with `//` inside its key stays `22023`, which names the cause: the storage library cannot address such keys.
