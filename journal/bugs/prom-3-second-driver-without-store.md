# PROM-3: a second driver that loses the store misses the 60 s

**Found by** a tester (a model). A node that had taken a query over kept it when it lost the store, its client got `58030`, and the
manifest came 63.7 s after the first loss. An idle node that lost the store broke its transfers.

**Causes.** Only first drivers handed off when slow. A watcher checked the deadline only in a lookup, which it never began while its
pings were answered. A failed read of a result file reached neither the scheduler nor a peer.

**Fix.** Any driver hands off when its link to the store is slow. A successor's standby looks the query up once and then keeps
the deadline itself. A failed read of the ledger marks the node unavailable and is repeated at a peer.

**Tests.** `test_standby_keeps_the_deadline_of_a_second_driver_that_cannot_commit` and
`test_idle_node_that_loses_the_store_finishes_a_transfer_through_a_peer`.

**Cost.** One or two lookups for each takeover.

**A driver and its standby that both lose the store** just before the deadline left the outcome to a sweep. Now a node that knows a deadline,
and has seen no manifest 1.5 s after it, asks its whole group to look the query up. That costs up to 64 lookups and commits for such a query.
`test_deadline_holds_when_a_driver_and_its_standby_lose_the_store_just_before_it` failed before.

**What remains.** If a whole group of a large cluster loses the store, the outcome waits for a sweep. The
documented exceptions to the takeover timeout stay: a driver that hands over or keeps working was never lost.
