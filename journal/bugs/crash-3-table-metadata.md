# CRASH-3: manifests, metadata files and footers exceeded the memory limit

**Found** by a tester (a model). With a limit of 1,024 MiB, 64 manifests of 8 MB took 3,256 MiB, 40 queries on a 32 MB
metadata file 2,397 MiB, and 64 wide footers 1,621 MiB.

**Cause.** Loads were limited in number, not in bytes, and lookups in the Hadoop layout shared nothing. The metadata of
1,024 tables stayed in memory whatever its size.

**Fix.** A load serves all queries, so it is not charged to one. It reserves its estimated memory from a budget of the
node, in which small loads have their own queue. Concurrent lookups share one read of a metadata file and one listing of
a directory. Retained metadata is limited in bytes. The three cases now peak at 276 to 427 MiB, in an unoptimised build;
the first has 486,400 files.

**Test.** `python/tests/tables/test_table_resources.py`. The case of footers takes too long for CI.

**Cost.** With a limit of 1 GiB, manifests of 8 MB are decoded one at a time. A single file that exceeds the budget is
still decoded, alone.
So a metadata file, manifest or REST response of over a tenth of `--memory-limit` is `54000`, before it is read or decompressed further
(`test_large_metadata_file_stays_within_the_memory_limit`).

**Later.** A tester took a node to three times its limit with one query of `information_schema` on 32 tables, whose metadata files were read before they waited for the budget.
The memory is now reserved first, which costs a SQL or Glue catalog one more request for each new version. A REST response has no size in advance: one of over a sixteenth of the
size limit is abandoned and requested again, two at a time (the two `test_large_…_at_a_time` tests). A poller still reads its table's new version before it waits.
