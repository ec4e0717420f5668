# CRASH-26: a hung mount of the ledger blocked results that a peer could read

**Found by** a tester (a model). About 30 s after one node's mount hung, its clients got no result of over 1 MiB.

**Cause.** Each hedge and retry left a blocked thread, until Tokio's pool was full. Results are decoded in that pool.

**Fix.** The mount check that precedes each read and write has 64 permits, which last until the call returns. Writes and deletions have 128 more, because a second tester filled the pool with a mount on which only they hung. The query log's writer has its own runtime.

**Test.** `test_hung_local_ledger_blocks_a_bounded_number_of_threads`, `test_hung_local_writes_block_a_bounded_number_of_threads`.

**Cost.** One more thread, and one task for each request to a local ledger, with a second for a write.
