# K1: a late copy by `HadoopTables` overwrote a confirmed commit

**Found** in the manual, and kept as an expected failure. [D7](d7-concurrent-commits.md) deleted the rename's temporary file and waited 5 s, but a copy that had begun could arrive later.

**Cause.** The copy has no condition, and Shoal confirmed a commit in a version that it could still overwrite.

**Fix.** A rename's base precedes its temporary file, so its target is at most the current version plus one. Before the deletion, a node records that number in an empty marker.
Until the table has a higher version, no write commits, and any node that may write adds versions without changes, 5 s after it first saw the marker. At first only the deleting node waited, so a second writer cut that time short, as a tester (a model) found. Readers take the highest version, so the copy no longer matters to Shoal's commits.
The copy's own commit is then lost. Each later write compares the time in the two exposed versions with their successors' logs, and fails with `XX001` until an operator deletes the marker.

**Rejected.** Completing the rename for its writer makes the late copy harmless. But a writer that has not yet checked its target then sees a conflict, and repeats or cleans up a commit that has applied.

**Open.** One of the two commits must lose: no request stops the copy, and the table specification calls this layout unsafe on object stores. The marker expires after an hour, since each write pays for it.
Java also sets `version-hint.text` to its own version, so a reader that trusts the hint lags until the next commit.

**Cost.** After an abandoned temporary file on an object store: up to two more versions, and for an hour three more reads of metadata for each commit. A wait for a temporary file costs a second listing.

**Tests.** `test_stalled_copy_cannot_overwrite_a_confirmed_commit` and the two after it in `writes/test_commit_races.py`. They imitate Java's requests, and were not run with Java.
