# CRASH-12: a cancel request was dropped at a node of another version

**Found by** a tester (a model). Behind a load balancer during an upgrade, Ctrl-C can reach a node of the other version.

**Cause.** A cancel request names a session, not a query, so it is broadcast to the peers. Nodes of two versions are not peers, and
the ledger knows no sessions.

**Fix.** If no peer has the session, the node lists the registrations and sends the same request to each node of another version, with
that version's handshake, on a connection of its own. `e546c42` answers it unchanged. The sender uses a random node ID: the receiver
probes the sender of a closed connection, and would otherwise take its queries for orphaned. The handshake and this one request must keep their format.

**Not fixable.** A request that reaches a node of `e546c42` is still dropped there.

**Test.** `test_cancel_request_works_at_any_node`, in both directions, failed before.

**Cost.** A cancel request for an unknown session costs a listing, at most one a second at each node.
