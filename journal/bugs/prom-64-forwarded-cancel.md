# PROM-64: a cancel request for a forwarded query in planning gave `58030`

**Found by** a tester (a model), at a draining node. The error came 3.5 s late, and tells a client to resubmit. It is a regression: `e546c42` does not have it.

**Cause.** The peer never learned of the cancel request, so the client's node could not tell whether it would accept the query.

**Fix.** `Request::CancelPlanning` ends the planning at the peer, whose answer is definite.

**Test.** `test_cancel_request_ends_the_planning_of_a_forwarded_query` in `python/tests/faults/test_node_local_faults.py`, which failed without the fix.

**What failed.** Nothing. If the peer does not answer, the error is still `58030`.

**Cost.** A node keeps the cancellation tokens of up to 4,096 forwarded queries.
