# WRONG-53: a node that is cut off from the store gives a wrong `current_schema()`

**Found by** a tester (a model), after listings had begun to go through a peer. `current_schema()` was the user's name, so a listing
of that schema was empty. `SELECT 1` gave `58030` there, while queries of tables succeeded.

**Cause.** The test for a namespace read the catalog itself before it asked a peer, and a namespace without an answer in 2 s counts as existing.
A query without tables was never forwarded, although it needs the ledger too.

**Fix.** An unavailable node asks a peer first, and forwards every query. If no node answers, a namespace with the user's name counts as absent.

**Tests.** `test_cut_off_node_answers_statements_without_tables` and `test_current_schema_needs_no_answer_from_the_catalog` failed before.

**Limit.** While the catalog is down for all nodes, the answer remains a guess, because drivers call the function when they connect.

**Cost.** One more message for a query without tables at a slow or draining node.
