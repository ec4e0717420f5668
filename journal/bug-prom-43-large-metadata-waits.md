# PROM-43: tables with large metadata wait for each other (open)

**Found by** a tester (a model), in the fix of CRASH-3 that reserves memory before a metadata file is read. `e546c42` does not have it.

- A stalled read of one table's 4 MB file, at a limit of 512 MiB, delayed another table's first query from 0.2 to 20 s. The reservation is
  12 times the file's size, and is held through all retries.
- A REST table with 6 MB of metadata is requested twice in each lookup, and two at a time. The median of 12 clients rose from 0.58 to 2.55 s.

**Not yet tried.** Reserving only the file's size during the read, and remembering which REST tables are large.
The fix of CRASH-3 stays, because without it one listing took a node to three times its memory limit.

**Test.** `test_stalled_read_of_large_metadata_does_not_block_another_table` is an expected failure. The REST case has none.
