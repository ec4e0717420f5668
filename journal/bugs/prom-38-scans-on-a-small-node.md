# PROM-38: queries that can spill failed with `53200` on a small node with many threads

**Found** from the leads of a tester (a model): a correlated `json_agg` over a sorted derived table, and percentiles of many groups.
With 3 million rows at 512 MiB and `--cache-dir`, the memory guard stopped both within 2 s on 4 or 8 threads, in most runs, and not on 2 threads.

**Cause.** Neither aggregate was at fault. A scan's permit counted its decoded size, or half of it below an aggregate, so four or more scans of large row groups ran at once.
Each also holds its compressed chunks and the decoded columns that it keeps for the caches, which no budget counts. The disk cache added up to 90 MiB.

**Fix.** On a node with less than about 430 MiB for each thread, a scan takes a permit for twice its decoded size. At 512 MiB, two large scans then run at once.

**Test.** `test_scans_on_many_threads_wait_for_the_memory_of_a_small_node` in `python/tests/memory/test_memory_limits.py`. At 600 MiB, an unoptimised build peaked at 410 to 434 MiB in six runs.
Without the fix, it peaked at 507 and 515 MiB, and failed once in three runs.

**What failed.** At 512 MiB, an unoptimised build, whose code takes more of the limit, still failed in two of four runs with row groups of 750,000 rows.
The margin is thin, because the retained columns and the disk cache's queue are still charged to nothing.

**Cost.** Such a node runs fewer large scans at once, also of cached columns. Larger nodes are unchanged.

**Later.** When the table cache has nothing more to give, the memory guard now divides the scans' load limit by eight, which also bounds the retained columns and the disk cache's queue.
At 512 MiB, with row groups of 400,000 to 1,000,000 rows and 8 threads on 4 cores, an unoptimised build peaked at 333 to 364 MiB in 13 runs, against 371 to 435 MiB before. The guard stops a query at 440 MiB.
Neither build failed in these runs, so no test showed the bug or its absence.

**The general cause.** With strings of 400 bytes in row groups of 200 MB, a release build failed a self-join on 8 threads, with or without `--cache-dir`, and finished it on one. Every attempt holds memory that no budget counts, and the guard stopped the query for their sum.
The guard now first interrupts a query that has several active attempts, which then start again one at a time (`attempt/concurrency.rs`). Only if that is not enough does it stop the query.
Such a query loses its running batches and keeps one thread on that node. One that cannot fit fails up to 5 s later. `test_attempts_that_exceed_the_node_together_run_in_turn` failed before.
The debug build finished that self-join, but no release build with the fix was run.
