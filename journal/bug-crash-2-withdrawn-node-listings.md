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
`test_paused_peer_does_not_make_an_absent_schema_current` in `python/tests/test_node_local_faults.py` failed before.

**Cost.** An empty listing or an undefined table first checks the latest failed read with the peers. A slow or draining node
waits up to 2 s for a peer before it reads the catalog itself.
