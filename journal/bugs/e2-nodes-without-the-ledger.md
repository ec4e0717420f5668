# E2: a node with a faulty path to the ledger failed or delayed its clients

**Found by** testers (models). The tests are in `python/tests/ledger/test_degraded_ledger.py`.

## Temporary tables, uploads and long statements

A node that the ledger refused served plain queries through a peer. But an ADBC `INSERT`, a Trino statement of 5 KiB, a large temporary table and a `COPY` failed.

**Cause.** Forwarding moves a query to another driver. These objects belong to a session, and each of their callers used the ledger directly.

**Fix.** Those callers run in a scope in which each request to the store goes through a peer if the node has a store fault, or if the direct request fails.
One message for each operation on the ledger was rejected, since the next new operation would lack one. So was relaying all requests: the node would never see its own
fault end, and a collection could combine a peer's listing with a "not found" of its own broken endpoint.

**Cost.** In an outage of the whole store, these requests are sent twice.

**Test.** `test_refused_node_serves_temporary_tables_uploads_and_long_statements`.

## Slow writes

A node whose writes took 2 s kept its queries, because the scheduler probes the store with a read.

**Fix.** After a conditional write of over 1 s, the node tests a write of its own. If that takes 1 s too, while a read and its peers' tests are fast, it withdraws until that changes.
Adding writes to the scheduler's probe was rejected: it would cost a write a second at each node.

**Cost.** One test write after a slow one, every two seconds at most. The queries of the first 2 s still wait.

**Tests.** `test_node_whose_ledger_writes_are_slow_forwards_its_queries` was an expected failure. `test_slow_writes_of_the_whole_store_withdraw_no_node` is its control.
