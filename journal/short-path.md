# The short path

## Problem

A fully cached refresh made two writes, a `HEAD` and a deletion in the ledger, and waited for the catalog before it was planned.
Two thirds of its latency were waits for the store, and the two writes were most of its cost in dollars.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the path chosen? | In the scheduler, so that the simulator covers it. Three planted bugs are caught within 60 seeds | In the node's submission code, which no simulation runs |
| When is a shared write sent? | At once if no other query is provisional or being planned, and otherwise within a quarter of a write's latency | One write in flight adds half a write to every query of a busy node, and a stalled write blocks all |
| Sharing between nodes | None | A committing peer would fill writes at a sixth of the rate, but is one more node whose loss fails queries. It was not built |
| A shared write fails | A peer repeats the same bytes | An accept record under the provisional ID could give one statement two outcomes, since the failed write may land |
| The `HEAD` that dates the accept | None: a shared manifest has one possible content, so it is never late, and expires by its modification time | |
| Failures | They get an accept record | They may have left files under the provisional ID |
| When does a query start before the catalog's answer? | If under 5% of the node's recent lookups of the table found a change | Always: [the first analysis](catalog-check.md) expected 12% of misses with a commit every 3 s |

[A cached refresh](../docs/measurements/scheduling.md#a-cached-refresh) has the figures, which include the gains of plan templates and shared results. The parts of the short
path were not measured apart. A run of the fault suite with zones had 258 short queries among 764, and no violation.

On the daily cluster 44% of the queries were predicted, and 1.9% of those started again.

## What failed

- **Every query was provisional at first.** Five tests of a full store then failed: a large result's files filled the store in the 100 ms before the accept
  record, which then did not fit, so nothing deleted them. Now only shapes that have had small results are provisional, and the files of an unknown query can be discarded.
- **A view's binding is permanent,** and would have been stored from a predicted table's stale schema. It now waits for the check.
- **One derived ID in four billion has the checksum of format 2,** which is once in five months at 20,000 queries a minute. Such IDs are skipped.
- **Admission refused a fifth of one cached panel's refreshes at 15% CPU use.** Cached refreshes, whose time is all fixed costs, had taught its shape a rate
  by which a refresh that missed seemed to need 3.6 CPU-seconds. Refused, it never became cached. Rates are now kept by size class, and the same run refuses nothing.
- **Scans within the driver's zone** for cheap queries, to cut the fan-out to a third: see [cache capacity](cache-capacity.md).

## Not done

A compaction's new files are still loaded by the first query that needs them, and new nodes fill their caches from the store.

The control thread still takes about 1.8 ms of a cached refresh, of which the scheduler is a quarter. The rest is system calls and wake-ups.
A query with tasks on every node still uses every node.
