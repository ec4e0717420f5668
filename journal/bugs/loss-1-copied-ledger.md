# LOSS-1: a node on a copy of the ledger joined the original cluster

**Found by** a tester (a model), as in a restore test. The original nodes committed queries whose result files
the new node had written into the copy, so every read gave `XX001`.

**Cause.** The peers' cluster ID and the seeds both came from records, which a copy has too.

**Fix.** Gossip begins only with an announcement to a seed, so the test sits there (`node/src/seeds.rs`). A node writes
`challenges/<random>`, and the seed must find it in its own ledger. The request has its own connection, which neither end
remembers. Sharing a ledger is transitive, so a seed that passes names up to 200 nodes that passed its own test.

A second tester (a model) showed that a node which loses the mount of a `file://` ledger confirmed results below the bare mount point. Each request to
such a ledger now first checks that `cluster` still exists (`test_node_that_loses_the_mount_of_its_ledger_confirms_nothing`). The query log's writes are not checked.

**Rejected.** Comparing URLs fails for two spellings of one ledger, and for one spelling of two. Requiring the peer's
registration in one's own ledger fails once a copy is restored over the original while both clusters run.

**Tests.** `test_node_on_a_copy_forms_its_own_cluster` copies in both directions, and failed before with 3 members each.
`test_nodes_join_however_the_ledgers_url_is_spelled` guards the other side.

**Cost.** A joining node writes and deletes one object, and each tested seed reads it. A start waits up to 0.5 s for that. A node
that cannot write joins nobody by itself. 40 unoptimised nodes that started at once on 3 cores had joined after 2.7 s; 400 were not measured. Nodes of `e546c42` still join each other across copies.
