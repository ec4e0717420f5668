# H2: a forwarded statement ran with the peer's grants and `--allow-writes`

**Found** by two testers (models). A user without any grant dropped a table through a peer that had no users yet, and copied all tenants' rows of a filtered table.
A node without `--allow-writes` forwarded `TRUNCATE`, which committed. A writable node answered "this node is read-only" for its peer.

**Cause.** The request had only the user's name, which the peer looked up in its own configuration. The client's node checked nothing before it forwarded.

**Fix.** The request has the session's `Grants`, with its policies and the catalog names by which its patterns resolve. The peer's own users supply only
the limits on resources, `max_queries` among them. `query_result` in a statement uses those grants too. A node forwards a write only if its own check of the transaction and of
`--allow-writes` has passed, and runs the write itself if the peer is read-only. A takeover never plans, so it cannot widen the decision.

**Leads.** Forwarded `EXPLAIN`, describe and planning errors used the peer's grants. They share the request's encoding, and are fixed with it.

**Test.** `python/tests/writes/test_write_outcomes.py`.

**Cost.** Each forwarded request is larger by the user's patterns and policies. A cluster in which only the analysts' pool had `--allow-writes` must give it to
the nodes that writing clients connect to.
