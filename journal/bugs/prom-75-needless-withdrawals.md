# PROM-75: refused deletions and a throttled table made nodes unready

**Found by** a tester (a model), in the fixes of CRASH-17.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without `s3:DeleteObject` on MinIO, readiness flapped | DeleteObjects answers 200 with an error for each key, which counted as transient | `AccessDenied` for a key is a refusal | `test_deletion_that_is_refused_for_each_key_is_no_store_failure` |
| An expired query then gave `42501` | Its lookup returned the error of a deletion | It ignores a refusal if the query has a manifest | `expired_query_frees_its_key_while_deletions_are_refused` |
| Four of five nodes withdrew for one throttled table | A node waited 2 s for probes that fail after 3 s, so only healthy peers voted | It waits 4 s | `test_table_that_is_throttled_at_most_nodes_withdraws_none` |

**Cost.** A paused peer delays a withdrawal by 2 s more. Sweeps still read each accept record that cannot be deleted.

**Some slow writes.** When a store delayed 30% of all writes, one slow test write withdrew a node (a lead of a tester, which is a model). Eight concurrent ones must now all be slow, which takes no longer.
It costs 14 more requests for each check, which follows only a slow write. `test_node_with_some_slow_writes_does_not_withdraw` in `python/tests/ledger/test_degraded_ledger.py` failed before.
