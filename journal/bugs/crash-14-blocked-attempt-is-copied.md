# CRASH-14: an attempt that is blocked on a live node is never copied

**Found by** a tester (a model), with a stalled cache disk. The disk cache's own timeout is a separate fix.

**Cause.** The worker renews the lease, so only the budget for copies could move it, and each copy was charged the lease's age.

**Fix.** A scan that has waited for its input for 1 s plus ten times its estimate is copied whatever the budget, if no other node
has a batch of that stage left. That condition keeps a slow store from doubling all reads.

**Test.** `batch_that_never_gets_its_input_is_copied_without_a_measured_rate`.

**Cost.** With a very slow store, a stage that runs on one node is read twice.

`crash-14-stalled-spill-disk.md` covers an attempt that blocks while it computes.
