# CRASH-2: one node's store errors fail everyone's queries

**Found by** two testers (models). One node with a rejected key stayed ready, and the queries of healthy nodes were saved as
failed with `42501`. MinIO's 499 during a restart became `22023`.

**Cause.** Only transient errors counted as a worker's fault, and unlisted 4xx statuses were invalid parameters.

**Fix.** No error tells "this node" from "this query", so other nodes are asked:

- A task that is refused, or finds a file missing or damaged, runs on other nodes, and its worker gets no more of that query.
  The query fails after four attempts, or when no node is left.
- The ledger's refusals make a node unavailable, as its timeouts did.
- For tables, `Storage` reports the URL of a failed read, and `StoreAccessChecker` has up to five peers read it. If most fare better,
  the node withdraws until its own read succeeds. This also covers 503s from the lake's bucket alone, and a missing mount.
- A submission that the store refused, and a read of the ledger that failed, are repeated at a peer.
- Statuses from 421 on are retried. Any other rejection is `58030`, not `22023`.

**What a second tester (a model) broke.** The first version asked one eligible peer, so a table that only one node could read
withdrew all the others, one by one. A node whose writes alone were refused stayed ready, because its next read cleared the
verdict; it now withdraws until a write succeeds. Owner checks and status requests read the ledger without asking a peer.
The tests are `test_table_that_only_one_node_may_read_withdraws_no_other` and
`test_node_that_the_ledger_refuses_serves_its_users_through_a_peer`.

A node that lost the mount of a `file://` warehouse stayed ready and gave `42P01`, because an empty listing is no failed read. An absent local
table is now probed too, and its statement repeated at a peer (`test_node_without_its_mount_of_the_warehouse_withdraws_and_returns` failed before).
So a `42P01` on a local warehouse waits for the peers' probes, for at most 2 s.

**Rejected.** A new error kind: it would need a new SQLSTATE, and a grant's `42501` would still look like the store's. Retrying
400 and 301 as transient: vended credentials move on to the next candidate only after a permanent error. Barring a worker from a
query after a *transient* error: a short outage would leave a long query on one node.

**Tests.** `test_node_that_the_store_refuses_withdraws_and_returns`, `test_first_query_at_a_refused_node_runs_at_a_peer`, and
`test_file_that_no_node_may_read_fails_its_query_and_withdraws_no_node`, which also passes without the fix.

**Cost.** A file that really is missing, damaged or forbidden is read on up to four nodes before its query fails, and each node
with failed reads probes one URL a second. A ledger in the wrong region stops start-up after 8 s instead of at once.
