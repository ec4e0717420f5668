# CRASH-24: one scan of files of just under 1 MiB passed the memory limit

**Found** by a developer (a model), while looking for the rest of CRASH-23. At 512 MiB and 8 threads, `sum(id)` over 1,500 such files failed with `53200`, also in `e546c42`.
With 3,000 files the node ended, under a data limit of 4 GB.

**Cause.** A small file is read whole for its footer. Each scan read 128 at once, and charged them only when their row groups were loaded.

**Fix.** A file that is read ahead is charged before its request, and a round ends at the scan's load limit or when the query has no room.

**Test.** `test_small_files_that_are_read_whole_stay_within_the_memory_limit` in `python/tests/memory/test_memory_isolation.py`.

**Cost.** A scan has at most 64 MiB of small files in flight, and less on a node of under 2 GiB. The effect on speed was not measured.
