# CRASH-16: one query's table metadata exceeded the memory limit

**Found** in a review (by a model). A union of 32 tables, each with 25,000 snapshots in 12 MB, took a node with a limit of 512 MiB to 932 MiB, and one of `e546c42` to 1,005 MiB. With 1 MB each it took 241 MiB.

**Cause.** A query keeps each table's metadata while it is planned, outside the cache's limit. That included the whole file, for the metadata tables.

**Fix.** The file is kept compressed. A query whose tables' metadata still takes over half of `--memory-limit` is `54000`.
Eight simultaneous queries of eight tables each still took 523 MiB, so all queries share that limit, and one that would exceed it is `53000`.

**Test.** `test_query_on_many_tables_with_large_metadata_stays_within_the_memory_limit` and `test_simultaneous_queries_share_the_limit_on_table_metadata`, in `python/tests/tables/test_table_resources.py`.

**Cost.** Each new metadata file is compressed once. Metadata below 1 MiB counts only for its own query.
