# H6: a node that resumed from a pause used the grants from before it

**Found** by a tester (a model). A user whose grant had been removed 5 s earlier committed an `INSERT` at a node that had been stopped meanwhile, also after SIGHUP.

**Cause.** The reload's two polls counted the node's running time, and requests did not wait for them.

**Fix.** `server/src/reload_gate.rs`. The reloader records each comparison with the files, and a request waits while the last one is over 2 s old.

**What failed.** The first version also let a check expire during an ordinary reload. Another tester (a model) found that 5,000 password users then held all requests for 3 s. A reloader that has not been paused now extends the check. A third found that one extension for the whole reload missed a pause within it, so a task extends it each second.

**Cost.** A read of a lock and of the clock for each request. After a pause, requests wait about 1 s if a file has changed. The wait ends after 3 s, so that an outage of the ledger holds no request for longer. With a thousand password users a reload can take longer, and the former grants then apply until it ends: that stays open, without a test.
A suspended machine's monotonic clock may not advance, and it then gets its 2 s anew.

**Test.** `test_paused_node_applies_a_revocation_before_the_next_write`, and the unit test of `reload_gate.rs`.
