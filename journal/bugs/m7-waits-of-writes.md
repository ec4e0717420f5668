# M7, E1: a write's failure waited for its files, and a lost node kept its Hive lock

## The failure of a write with thousands of files was late

**Found by** a tester (a model): `57P02` came 113 s after the driver's kill, and a `statement_timeout` of 30 s after 60 s.

**Cause.** Whoever ended the write listed and deleted its files before the manifest was stored.

**Fix.** Only the failure marker precedes the outcome. The rest is a task of its own, which is safe at any later time, like the one at expiry. The outcome waits up to 2 s for it, and not for over 64 deletions.

**Cost.** Files remain for a while after the outcome, or until the result expires if the node stops meanwhile.

**Test.** `test_failure_does_not_wait_for_the_deletion_of_files`.

## K51: a node that died in a Hive commit left the table locked

**Found** in the manual. The takeover queued behind that lock, and failed with `40001` after 60 s.

**Fix.** A lock's `agentInfo` has the write's ID. A node that has waited 5 s for a lock of its own write sends its conditional request under that lock. Whoever ends a write that has a request without a reply releases its locks, also those of a rename or a failure.

**Rejected.** Releasing the lock first. The lost node's request may be pending, and a writer that relies on the lock alone would overwrite it.

**Cost.** One `show_locks` after each wait of 5 s, and after each such write.

**Test.** `test_takeover_commits_despite_the_lock_of_a_lost_node`, and the two `test_takeover_releases_the_lock_…`.
