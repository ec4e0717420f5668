# Evaluating recurring queries from their changed rows

## Problem

Under the target's live changes, the fragment cache saved almost nothing. On the dense lake, with three changes before each refresh:

| Cause | Evidence |
|---|---|
| An upsert's equality deletes apply to every file of a partition, so each commit changes the keys of the newest days | `grafana_bookings` over a day never hit, and cost 86 ms against 21 ms for a new query that ran second. Over 7 days it read 4.7 of 13.7 million rows |
| Results of over 512 KiB are not indexed, and no stage after a shuffle is cached | Cached top shippers still shuffled 154 MiB, and percentiles 106 MiB |
| A joined table is part of the fragment's key | Joins of facts never hit. Each dimension commit restarts every panel that joins it |
| Files of events cross the bounds of a short range | All of their 100 tasks ran in each refresh |

A commit changes about 2,000 rows, and a refresh read about 3 million.

## Options

The first three were estimated, not built.

| Option | Verdict |
|---|---|
| Key results by each segment's delete mask | A segment costs 0.1 ms to compute and about as much to merge. Scattered deletes touch all of them |
| Keep merged buckets at the consumers, as scheduled tasks | A stolen or copied task has no state, so each needs a fallback that scans everything. Deletes still invalidate the merged state |
| Key stage outputs by their inputs' identities | One new file changes every bucket |
| **One node keeps the state of the whole query, and applies signed changes of rows** | No fan-out and no shuffle. The graph is the constant answer, so leases, takeover and the ledger are unchanged |

## Design

- **A state is a function of bitmaps.** Deletes and time ranges are removed from the fragment, and become a mask on each split. Appends,
  both kinds of delete, rollbacks, compactions and a range that moves either way are then one case: the difference of two masks.
- **Subtraction needs counts,** to tell an empty group from a zero sum. They are added on the evaluator, so other queries don't pay.
- **A joined table's change becomes a set of keys.** Rows that are rewritten unchanged cancel by their hashes. The probe rows of those keys
  are subtracted with the old matches and added with the new. That covers outer, semi and anti joins, and windows use the same sets.
- **After a shuffle,** the stage runs on the old and on the new rows of the changed keys. A top-N keeps twice its limit and a cutoff.
- **The evaluator gets another plan:** no samples, no eager aggregation, `DISTINCT` as a count of each value, and windows without ties.

The price is that the evaluator caches the columns of its queries a second time, and rebuilds on one thread.

## What failed

- **Passing segments to the fragment** in place of splits. Indexed joins derive new scans from a scan's splits, and saw no rows.
- **Join indexes for the changes.** Each new build file made the evaluator index all newest probe files: 120 to 350 ms a refresh. The build
  side is now masked by the keys of the changed probe rows.
- **An index that was created from a masked split** was cached as that of the whole split. The differential test caught it.
- **Manifest bounds for skipping files by key.** After two columns had swapped names, they were wrong for a column that prunes nothing.
  The footer's are used.
- **The result index under the evaluator.** Its coverage changed between runs, and each change subtracted or added a million rows. Only scans
  of over half the cache use it.
- A removed file may have been overwritten by a recreated table, so its rows are read only from the caches.
