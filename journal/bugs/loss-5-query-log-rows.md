# LOSS-5: the query log lost up to 30 s of rows

**Found by** two testers (models), in six ways.

| Trigger | Cause | Fix |
|---|---|---|
| One 503 in a drain | The write had no retry | The shared retry loop, on one file name |
| A crash of a node without peers | Replicas were the only protection | It rewrites its waiting rows every second in `_spool/`. A collector moves a spool of 40 s into the log |
| 16 MiB of SQL in 30 s | The buffer dropped accepted queries | A node writes at 4 MiB. A claim keeps the collector from writing the same rows |
| A crash, then a drain of its peers | Adoption waited for gossip and 10 s | A draining node asks the owner, and adopts if it is silent |
| A cancel while the query had no driver | Only a driver recorded a cancel | The node that commits it does, if the driver is gone |
| Ctrl-C on `shoal cluster` | SIGKILL came after 10 s of a 20 s drain | It waits 30 s |

A file for each second would have been simpler than a spool, but a first query reads every file's footer.

## The last second, crashes of all nodes, repeated rows and floods

| Trigger | Cause | Fix |
|---|---|---|
| A crash of a node with both its replicas | Only a node without peers had a spool | Every node of a cluster of up to 16 has one |
| Any crash: the last second | Nothing durable named those queries but their manifests | A node has a marker until it drains. For a marker without a node, the manifests since its last write are compared with the log |
| A write whose reply was an error; a spool or a replica of logged rows; a node that was only paused | Nothing recognised a logged row | Rows that may be logged are first looked up by ID in the recent files. Recovered files have deterministic names |
| A flood of refused statements | Only accepted queries started an early write | All rows do |

Looking every row up was rejected: in a flood each node would read every other node's files. Spools on 400 nodes would add about one write to each query's two.

**Still open.** Refused and rejected statements have no manifest, so a crash loses their last second. Only a write before each error
would prevent that, and a busy error must cost no write (`test_rejected_statement_outlasts_an_immediate_crash` is an expected failure).

## Repeated rows

| Trigger | Cause | Fix |
|---|---|---|
| An unreadable log after a failed write | Rows were written when their lookup timed out | They wait in a spool without an owner, and the others are written |
| A drain during the collector's write; a write that is applied late | The write followed the next writer's lookup | A claim names its file, and the next writer first creates that file without rows |
| Drains of several successors of a crashed node | Their lookups preceded each other's writes | Rows that need a lookup go to numbered files by conditional create, and the loser reads the winner's |
| A drain before a commit is confirmed (a lost row) | The marker was deleted | It stays, so the row comes from the manifest |

Making the whole write wait for its lookup was tried and undone: a tester showed that one file that kept answering 503 then stopped the whole log.
Numbering all files was rejected, because the nodes of a large cluster that drains would have to take turns.
Replicas and spools do not carry the names of claims, and the numbers restart each day, so the two cases in the manual remain. Neither has been observed.

`logged_record_is_not_repeated_while_the_log_cannot_be_read` and `drain_during_a_slow_write_of_the_collector_repeats_no_record` were expected failures.
`record_that_several_draining_nodes_adopted_is_logged_once` and `unreadable_log_delays_only_the_records_that_it_may_have` cover the rest.

## Tests and cost

**Tests.** `test_drain_repeats_a_failed_write_of_the_query_log` failed before. `crates/monitor/src/tests.rs` has a test for each of the
next three, and `test_query_that_is_cancelled_without_a_driver_is_listed` failed before. The last has none.
Those of `python/tests/ledger/test_query_log_recovery.py` failed before the second set of fixes.

**Cost.** One write a second at each busy node of a cluster of up to 16. One write of a marker every 30 s at each node, and at most one in 1.5 s
in a cluster of up to 400. Two listings every 30 s in the cluster, and one listing of all results after a crash. A flood of refusals makes the log larger.
