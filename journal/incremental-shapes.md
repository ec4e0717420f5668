# More shapes of incremental queries

## Problem

Viewers of a sliding panel share work only if it is [evaluated incrementally](incremental-queries.md). A state existed only for a scan that ends in an aggregate or a top-N,
whose joined subqueries were unchanged, and whose only moving constants were the ranges in `WHERE`. Any other panel cost a full run for each viewer.

## Design

Each change generalises one rule: *remove the old output of the rows that a change can affect, and add their new output.*

| Change | What it covers |
|---|---|
| A scan's stage keeps any output that a stage after a shuffle keeps: rows, groups, or top rows with spare ones | Windows below a join, joins and windows by any key, pages of newest rows |
| A broadcast result is followed by its integer key, as a joined table is. The planner broadcasts a changing subquery whatever its size, or else shuffles both sides | Joins with grouped or ranked subqueries |
| Timestamps in comparisons are left out of a state's key. Rows between the old and the new value are removed with the old plan | `FILTER`, `CASE`, `OR`, group keys, `HAVING` |
| After a failed subtraction, groups with an integer key are computed again by that key | `max` for each shipment |
| An extreme above a window keeps the counts of its first 64 values, and a cutoff | [The `max` above `lag`](bugs/l3-l7-shapes-without-a-state.md) |
| A window of bounded reach runs only on the neighbours of the changed rows. Its wrong rows at the ends of each stretch are the same before and after, and cancel | `lag`, or `row_number() = 1`, by a key that has 30% of the rows |
| Variances and `numeric` sums are subtracted. A `numeric` state counts the terms that have its scale | `stddev`, the mean of a quotient |
| A distinct count is separated from the functions that cannot be expanded with it, and a union gets a stage for each branch | A distinct count beside a percentile or a sum of floats |

Key filters and key ranges are off in these plans, because they change with each commit.

## Options that were not built

| Option | Why not |
|---|---|
| Inline all stages of one key into one plan with several scans | It needs no memory, but works only for integer keys, and computes a hot key whole when only one probe row has changed |
| For extremes, a partition for each bucket of keys | 20 buckets fail 20 times as often as their total, and each refresh runs the plan for each bucket. Estimated |
| Keep the first values as a list | With ties, one refresh removes all of them. So each distinct value has a count |
| First values for all extremes | The aggregate would not be fused, and a million rows take only a few milliseconds |

## Measurements

Measured, one run each, on one node of 6 exclusive cores, with the largest shipper and each panel's longest range. A viewer's bounds differ by up to 2 s, and nothing is committed.
Figures are CPU ms, and the last refresh of each panel equalled its full run. The changes were built together, so the last column says which one a panel needs, by its plan.

| Tuning panel | Full run | Refresh at `54bd82ca` | Refresh | Needs |
|---|--:|--:|--:|---|
| Sequence of a shipper's shipments | 1,119 | 1,382 | 69 | Neighbours, and `numeric` sums. With only the first, 1,454 on shared cores |
| Stalled shipments, by `DISTINCT ON` | 301 | 366 | 20 | Kept rows, a join above a window, and the planner's rewrite |
| Booking rate | 27 | 31 | 17 | Moving bounds |
| Counts of carriers | 47 | 38 | **61** | A loss. Probably a semi join with the changing counts affects most rows |
| Percentiles of charges | 190 | 58 | **92** | A loss: the join with its separated distinct count failed on wide rows. A stage now restarts then, which was not measured |

Of the 12 panels with a timestamp bound, 5 cost at most 1/5 of a full run. The geometric mean is 1/4.7.

On three nodes, the four panels of the bug's script cost 21 to 32 ms a refresh, against the tester's 300 to 600. Those with a `max` above `lag` had no refusal in 1,968 refreshes, and a p99 of 0.25 s.
On shared cores, a `HAVING max(event_at) < bound` fell from 305 ms to 29 when bounds were also followed after a shuffle.

## What remains

- A refresh costs 10 to 20 ms whatever its shape, of which over half is parsing, planning and the ledger. Its profile is flat. So a panel whose full run takes under about 70 ms misses 1/5.
- A joined value that changes in each refresh and matches many rows, such as a total, a share, or a count for each carrier, costs a full run.
- So do `count(*) OVER ()`, an unbounded frame in a large partition, an age such as `now() - created_at`, and `sum(DISTINCT)` of a computed `numeric`.
- The latest event for each row of a page keeps the latest event of every shipment, which may exceed the limit of a state.

## Planted bugs

`test_incremental_queries.py` gave a wrong answer for each of seven: an ignored change of a joined subquery, or of its NULL key; a row exactly at a bound; a bound after a shuffle;
too few neighbours; first values without their cutoff; and a recomputed group that kept its old row. The NULL key went unnoticed at first, because the panel's condition held for all its rows.
None was planted in the subtraction of variances and `numeric` sums, or in the spare top rows.
