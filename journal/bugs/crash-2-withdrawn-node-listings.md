# CRASH-2, the rest: a withdrawn node listed no tables and blamed the statement

**Found** by a tester (a model). At a node with a refused key or a missing mount, a Describe, Flight's Prepare and `EXPLAIN` gave
`42501` or `42P01`, and `information_schema.tables` was empty.

**Cause.** Only submissions were forwarded to a peer. These requests read the catalog locally.

**Fix.** An unavailable node passes them to a peer, and so does a node whose own read reveals its fault. A catalog query still runs at the
client's node, which knows its connection, and forwards each read of the catalog. Only if no peer answers is the error `58030`.

**What failed on the way.** The first fix only turned the errors into `58030`, also that of an ungranted table. It omitted columns and
views' texts. With a paused peer, its check of the node's access outlasted the timeout of `current_schema()`, which then named an absent
schema and dropped the failed read unexamined. That check now gets 1 s, and the failed read is kept until a check ends.

**Tests.** `test_refused_node_describes_a_statement_through_a_peer`, `test_refused_node_reads_the_catalog_as_its_peer_does` and
`test_paused_peer_does_not_make_an_absent_schema_current` in `python/tests/faults/test_node_local_faults.py` failed before.

**Cost.** An empty listing or an undefined table first checks the latest failed read with the peers. A slow or draining node
waits up to 2 s for a peer before it reads the catalog itself.

## Further cases

Testers (models) found the first three, and a new test the others. Each test is in the same file unless it is named otherwise, and failed before.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `42501` or `58030` if the peer took over 2 s to accept a query | After that time only the node's own attempt counted | Both continue, and a local fault waits for the peer | The next one |
| A cancel at a withdrawn node failed | It was committed locally | It goes to a peer, as reads of the ledger do | `test_refused_node_waits_for_a_slow_peer_and_cancels_through_it` |
| With vended credentials, a missing imported file withdrew a new node for good | Its probe had no table, so it used its own key and its peers the table's | A failed read carries its table's name | `test_imported_file_probes.py` |
| A refused listing of a bucket's root withdrew no node | The probe read the empty key, which fails everywhere | It lists the root | `test_refused_node_reads_the_catalog_as_its_peer_does` |
| A listing was empty if it was the first request after a mount was lost | An empty listing was no failed read | An empty local warehouse is probed | `test_node_without_its_mount_of_the_warehouse_withdraws_and_returns` |

## A paused peer, and profiles

A tester (a model) saw `EXPLAIN` take 42 s at a withdrawn node, and `EXPLAIN ANALYZE` give `42501`. The node asked one random peer before it retried its own reads,
and looked up a profile's driver in the ledger itself. It now asks up to three different peers, a second apart, and forwards that lookup.
So three peers may plan a statement that takes seconds to plan. The tests are `test_paused_peer_does_not_stall_explain_at_a_refused_node` and
`test_refused_node_answers_explain_analyze_through_a_peer`.
