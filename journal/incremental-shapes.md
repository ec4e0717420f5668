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

MEASUREMENTS

## What remains

- A refresh costs 10 to 20 ms whatever its shape, of which over half is parsing, planning and the ledger. Its profile is flat. So a panel whose full run takes under about 70 ms misses 1/5.
- A joined value that changes in each refresh and matches many rows, such as a total, a share, or a count for each carrier, costs a full run.
- So do `count(*) OVER ()`, an unbounded frame in a large partition, an age such as `now() - created_at`, and `sum(DISTINCT)` of a computed `numeric`.
- The latest event for each row of a page keeps the latest event of every shipment, which may exceed the limit of a state.

## Planted bugs

PLANTED
