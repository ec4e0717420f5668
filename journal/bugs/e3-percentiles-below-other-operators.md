# E3: grouped percentiles failed with `53200` beside a window, a limit or another list

**Found** by a tester (a model), with 64 million rows in two groups on a node of 1 GiB.

| Cause | Fix |
|---|---|
| A percentile is a function of its group's list, and spills only directly above the aggregate. A window, a join, a limit or a top-N lay between them | `optimize/percentiles.rs` moves the call down, and the planner moves a limit above it |
| Any ordered function in the aggregate, such as `max_by`, turned the external sort off | Only the list itself must be unordered |
| A partial state was one row of 100 MB, which no shuffle or sort can divide | Lists are divided into rows of about 1 MiB before the shuffle |
| The memory guard stopped the first run before an operator was refused memory | A batch whose input exceeds half of the query's memory starts with the external sort |

**Cost.** Below `ORDER BY … LIMIT`, percentiles are computed for all groups and not only for the first. A batch of that size with many small groups sorts its values, although its groups could have spilled.

**Tests.** `test_percentile_spills_below_other_operators` in `python/tests/memory/test_aggregate_spilling.py`. The last two causes show only at the tester's size, so no test fails without their fixes.
`test_long_lists_of_partial_states_keep_their_pairs` checks the division.

**Open.** A tester (a model) got `53200` at 64 and 100 MiB for a percentile of text beside `count(DISTINCT …)`, with one frequent group among 1.2 million rows. Each aggregate alone passes. No fix was tried.
