# The long checks of `edb9646`

They ran together on one machine of 32 cores, beside builds, at load averages of 12 to 78. Later engine commits had neither run.

**The fault suite** (30 minutes, 8 nodes, seed 20410) found no violation in 8,184 queries, through 288 kills and 475 takeovers. The longest time from a driver's loss to an outcome was 27.8 s.

**The soak** (30 minutes, 4 nodes of one thread and 1 GiB, 600 queries a minute, a kill every minute, six pauses) answered all 18,293 queries, and a sample of 300 matched DuckDB.
**Its check failed:** `violation: a window has a p99 of 4810.01 ms, expected under 3000`. That window began at 42 s, about when the machine's load was highest. The cause was not isolated, and the run was not repeated.

| Period | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Dashboard p99, ms | 2126 | 626 | 360 | 349 | 401 | 776 |
| Ledger, MiB | 9 | 17 | 15 | 15 | 16 | 16 |
| A spared node's descriptors | 85 | 79 | 77 | 78 | 78 | 81 |
| Its resident MiB | 417 | 543 | 603 | 638 | 661 | 674 |

Memory was within the check's 10%, but still rose slowly.

**Planted bugs.** Two could no longer be planted, because fixes had moved their code. The same edits now apply at the new locations.
