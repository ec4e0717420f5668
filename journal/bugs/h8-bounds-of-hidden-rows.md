# H8: timing and sizes reveal the bounds of hidden rows (open)

**Found** by reviewers and testers (models). With cold files, `statement_timeout` tells whether a hidden value exceeds a threshold (K29). A user learns the table's size within a factor of two,
and `limits.scan_size` does not bound their scans (K33). A node shows for 5 s a version that it has shown before (K30).

**Cause.** Files are pruned by bounds that include hidden rows. A limit on the pruned size would reveal those too. The approval saves a ledger read for each policy and query.

**Tried.** Two ways to stop that pruning, for K29. The narrower one closes the tested case, leaves the bounds of times, and makes each lookup by key read a tenant's whole history.
[The measurements](../policies.md#not-pruning-by-hidden-rows-bounds) are why neither was kept. Nothing new was tried for K30 and K33.

**Test.** Three expected failures in `security/test_side_channels.py`.
