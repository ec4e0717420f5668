# CRASH-17: five more faults of one node's store access failed queries

**Found by** a tester (a model), in the fixes of CRASH-2 and CRASH-9.

| Fault of one node | How it showed | Cause | Fix |
|---|---|---|---|
| The lake's bucket gives 503 or hangs | The node stayed ready for 42 s, and 27 of 30 queries failed | A read was reported after 20 s of retries, and the probe took 20 s more. A transient error of planning was not forwarded | A read is reported after 2 s. A probe takes at most 3 s, outside the bucket's queue. Planning writes nothing, so it moves to a peer when the node withdraws, and so do Describe and reads of the catalog |
| Listings are refused | 30 of 30 failed with `42501` | The probe of a listing was a GET, which is "missing" at all nodes | It lists one key |
| Ledger writes give 503 or hang | Readiness flapped, and 19 of 30 failed | Any successful read cleared the fault | The node withdraws until a write succeeds, unless the store is full |
| `403 QuotaExceeded` | Clients got `42501`, and a starting node exited without collecting | It was classified by its status | Every lack of space is `58030` |
| 404 for everything | An intact result was `XX001` | Only some kinds of error were repeated at a peer | A node with a store fault repeats all |

**Tests.** In `python/tests/faults/test_node_local_faults.py`: `test_query_whose_planning_cannot_read_the_lake_runs_at_a_peer`,
`test_node_whose_ledger_writes_fail_withdraws_until_one_succeeds`, `test_exceeded_quota_is_no_lack_of_privileges` and
`test_node_whose_endpoint_has_no_bucket_reads_results_through_a_peer`. Each failed without the fix.

**What a second tester (a model) broke.** When 30% of all nodes' requests stalled, one unlucky probe withdrew a healthy node, so a transient failure
now needs two. While the ledger refused deletions, all nodes failed most readiness probes although queries succeeded; a refused deletion no longer counts.
The tests are `test_one_stalled_probe_withdraws_no_node` and `test_node_stays_ready_while_the_ledger_refuses_deletions`.

**Limit.** The queries whose writes reveal the fault still get `58030`: they may have been accepted, so no peer repeats them.

**Cost.** A timer for each read of the lake. A node with a read of over 2 s has up to five peers probe one URL a second.
