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

**Beside `count(DISTINCT …)`**, a tester (a model) still got `53200` for a percentile of text with one frequent group. There were two causes.

- For a large input, the planner joins an aggregate of the distinct values with one of the rest, so the join lay between the list and its percentile. The percentile is now computed below the join.
- For an input that is estimated as small, the set of one group could not spill, even without a percentile. The run after a refusal now makes each value a group.

Every retried batch with such a function takes that slower path, as with percentiles. The last three tests of `test_aggregate_spilling.py` failed before.
