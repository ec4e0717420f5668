# PROM-84: a query whose takeover was deferred had no timeout

**Found by** a tester (a model). Beside other large plans, a query was still running 90 s after its driver's death, with a takeover timeout
of 60 s and a statement timeout of 40 s. The fix of CRASH-25 caused it, and no release has it.

**Cause.** The takeover timeout began with a successor's epoch, which a deferred takeover does not write. Only a driver enforced the statement timeout.

**Fix.** The node that defers a takeover checks both timeouts, and commits the failure. The takeover timeout counts from the driver's last write.
As before, it does not apply to a query that its driver released, which waits up to its statement timeout.

**Tests.** `test_deferred_takeover_ends_at_the_takeover_timeout` failed before. The simulator had never deferred a takeover, and now does in
`queries_end_in_time_if_no_node_ever_has_memory_for_a_takeover` and `takeovers_that_are_deferred_until_the_faults_end_keep_every_promise`.

**Cost.** None known.
