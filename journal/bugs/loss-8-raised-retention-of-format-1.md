# LOSS-8: a new node with a short retention deleted results of format 1

**Found by** a tester (a model). A cluster of `e546c42` had its retention raised from 1m to 30d, confirmed a result and was upgraded. One new
node with 1m then deleted the result.

**Cause.** The collector inferred format 1's retention from the watermarks, which showed the earlier value, or assumed 24 h if there was none.
`e546c42` writes its first watermark after a 24th of its retention. The other new nodes' flags were stored nowhere.

**Fix.** Each node records its retention under `retentions/` when it starts, and the collector uses the longest. A watermark is evidence only for
the queries that were accepted before it was written. Later ones are kept for 24 h at least, while a node of format 1 runs, and for 24 h after
the first record, so that an ad hoc node may also be the first new one.

**Tests.** `test_result_of_format_1_is_kept_after_a_raise_of_the_retention`, and three tests of format 1 in `crates/ledger/src/tests.rs`.

**Limit.** `e546c42` stores a retention nowhere else. If no node with it starts within that day, or the store is full, the cluster's retention counts as lowered.

**What the fix broke.** A second tester (a model) found that no new node starts for up to that day if such results have filled the store
(`full_store_frees_an_expired_result_of_format_1_after_the_last_watermark`, expected to fail). Deleting them sooner would bring the loss back, which is worse.
So a node now starts on a store that stays full, serves saved results, and joins once it can write. It tests `If-None-Match` before its first conditional write.
`test_node_that_starts_on_a_full_store_serves_results_and_joins_later` shows that. New queries still fail for up to that day.

**Cost.** One write at each start, and one or two listings in each collection. With a retention under 24 h, the last results of format 1 stay for a day. A
node with a very long retention extends that of all results of format 1.
