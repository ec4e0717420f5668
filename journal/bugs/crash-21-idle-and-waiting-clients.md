# CRASH-21: idle and waiting clients passed the memory limit

**Found by** a tester, which is a model. 3,000 idle connections, or 600 cursors, took a node of 512 MiB past its limit.

**Cause.** A connection kept its largest buffers. A client that waited for the transfer quota held its inline result, of up to 1 MiB.

**Fix.** Empty buffers are freed. A waiting client drops the manifest, and reads it again. The two cases peak at 296 and 262 MiB in a debug build.

**Test.** `test_idle_connections_keep_no_large_buffers` and `test_clients_that_wait_for_a_transfer_hold_no_rows` in `python/tests/memory/test_memory_isolation.py`.

**Cost.** An allocation for each request, and a read of the ledger after a wait.
