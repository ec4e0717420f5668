# CRASH-21: a burst of reattaching clients passes the memory limit (open)

**Found by** a model that examined why `test_clients_that_wait_for_a_transfer_hold_no_rows` had failed once.

**How it shows.** Save 1,000 results of 850 kB, start a new node of 512 MiB, and send `BEGIN; DECLARE c CURSOR FOR SELECT * FROM query_result('…'); FETCH 10 FROM c` on 1,000 connections at once.
A release build peaked at 838 MiB, and at 508 MiB with 350 clients (one run each). A debug build peaked at 568 MiB with 350, and at 318 MiB if ten arrived every 150 ms.

**Likely cause,** by reading. The ledger reads 64 manifests at a time, but a permit ends with its read. Nothing bounds the manifests that wait for the control loop or for their connection's task, and no quota counts them.

**No fix was tried.** A permit that lasts until `open_result` has the manifest would bound them, but a wait for a running query must not hold one, and the caller cannot tell the two apart.

**Test.** None. The peak depends on which thread is faster, so a strict expected failure could pass by chance, and the case writes 850 MB.
