# Identical queries failed one at a time

**Found by** a tester (a model), as a lead.

**Cause.** An error such as `53200` does not hold for other queries, so one follower runs in its leader's place. If all fail, the last waits for the run of each other one.

**Fix.** Each follower that fails lets one more run at the same time, so the number of rounds is logarithmic. A cancellation adds none.
Releasing all followers at once was rejected, because they have bypassed admission.

**Cost.** After a transient fault, several queries of one key can run although one would have served all.

**Test.** `test_followers_run_side_by_side_once_one_of_them_has_failed` in `python/tests/faults/test_query_sharing.py`.
