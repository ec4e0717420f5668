# PROM-16: the documents contradicted each other

**Found by** a tester (a model), who listed 15 contradictions. Most were bugs that a page excused instead of naming.

**Fix.** Each page now states the stronger promise, and calls a remaining shortfall a known bug: latency under overload and slow nodes, isolation, a cancel
during an indivisible step, undetectable damage, operators that do not spill, the end of a drain, the query log after a crash, and `max_queries`.
The status of `42501`, the file index's share and the number of excluded nodes were only described wrongly. The driver grants leases, where the original design
had workers claim tasks from the ledger; that is deliberate, and ARCHITECTURE.md describes it.

**`max_queries`** did not count a query with a trivial estimate at other nodes, however long it ran, because its driver did not announce it. Every query of a
user with a limit is now announced, at the cost of two messages to each node of the group. `python/tests/faults/test_query_limits.py` shows that, and has an expected
failure for a node that was not told. An exact limit would need a write to the ledger before each query.

**Open,** not attempted, with expected failures in `python/tests/faults/test_known_failover_bugs.py`: a session ends with its node, a drain ends a cursor after 20 s, and a query fails
with the last node of its version. A driver and a standby that both lose the store just before the deadline have no test, because that needs exact timing.
