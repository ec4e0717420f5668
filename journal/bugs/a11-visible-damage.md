# A11: damage that a file's size or footer shows went unnoticed

**Found** by a model's review of the project's records: commit `d3ee05c4` had relabelled K10 to K14 as assumptions. They are listed as bugs again, with expected failures in
`python/tests/tables/test_manifest_evidence.py`. `test_undetectable_input.py` writes, for each, a valid and a faulty history that leave the same bytes.

| Bug | Fixed | Still open, and why |
|---|---|---|
| K10: an overwritten file is read | A file whose footer implies another size than recorded is `XX001` once its real size confirms that. In Iceberg its columns' total size must differ too, so a wrong `file_size_in_bytes` alone is still read | A file of the same size: no metadata has a checksum. A file without field IDs in a table with a name mapping: duckdb-iceberg's valid table `name_mapping` has one whose sizes both differ (PROM-69). An equality delete file: Impala records wrong counts and sizes |
| K11: wrong bounds prune a file | Decimals, whose order several writers get wrong, prune no files of a table with imports | Other wrong bounds. Only the footer of each pruned file would show them, and a query that opens all files has no pruning. Without string bounds, every migrated table would lose its pruning for the sake of fastparquet's categoricals |
| K12: a truncated manifest list without totals | | It is a valid Avro file, the metadata records no length for it, and it equals the list of a smaller table |
| K13: half of a write without markers | Spark's jobs in partitioned Hive tables (A5) | The directory equals that of a finished smaller write. Waiting cannot tell them apart, since a writer may pause or crash |
| K14: a rollback without a trace | | No retained byte differs from the history without the rollback |

**Tests.** `test_overwritten_file_of_another_size_is_refused`, for Iceberg and for Delta, and `test_decimal_bounds_that_an_import_copied_do_not_prune`.

**Cost.** 24 bytes of memory for each indexed file, and a few bytes for each split in a query's graph. A large Delta file with bytes that its footer does not account for takes one `HEAD` request when its footer is loaded. Tables with a name mapping prune no files by decimals.

## A second search for ignored evidence

**Fixed.** Spark's dynamic overwrite of a plain directory was read in part, although `.spark-staging-*` shows it. Only Hive tables were checked. It is now `40001` if one file of the job is in place and another is only staged
(`test_half_of_a_dynamic_overwrite_of_a_directory_is_not_read`). That takes no request. A job that crashed there keeps the table refused until its staging directory is deleted, and the error says so.

| Evidence | Why it was not used |
|---|---|
| A data file that is newer than its snapshot (K10) | Every copied or restored table has such files |
| A metastore's `numFiles` that differs from the listing (K13, K15) | Spark leaves it stale in ordinary use: see `e3-emptied-partition.md` |
| A directory with only `_temporary`, during a static overwrite (K13) | It equals an empty table during its first append |
| Files that are newer than `_SUCCESS` (K13) | A copy, and any later writer without markers, leaves the same |
| A first snapshot that is newer than a view (K16) | A table that was empty when the view was created has the same |
| The pending files of S3A's magic committer (K13) | Not tried: no such writer was available to show what it leaves |
