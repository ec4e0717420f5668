# CRASH-14: a stalled spill disk held queries until their timeout

**Found by** a tester (a model) for the cache disk. With reads of one node's spill files blocked, a window over 4 million rows on two nodes had no answer after 70 s.

**Cause.** An attempt that is blocked in a write renews its lease, and looks like a heavy one. A read of a stored output had no timeout.

**Fix.** Each query counts its calls to the spill disk. If one is in progress and none finishes for 2 s, the renewals say so, and the driver copies the batch whatever its budget.
A read of stored outputs fails after 20 s, so that they are computed again. Until that read returns, the node refuses further reads and spills. The same query then took 29 s, and the next one 7 s.

**Test.** `batch_that_blocks_while_it_computes_is_copied_without_a_measured_rate` and `only_a_call_without_any_progress_is_a_stall`. The timeout of reads was checked only with
a preloaded library that blocks them.

**What failed.** With the timeout alone, the outputs were computed again on the same disk, and each round took another 20 s.

**Cost.** A renewal has one more field. A disk that pauses for 2 s causes one copy of each running batch of the queries that it blocks. One that takes 20 s for a read fails the queries that no other node can run.
