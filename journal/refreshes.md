# Making a refresh cost only its new data

## Problem

On the mixed benchmark, with commits and deletes landing, a repeating panel cost as much as one that never
repeats: the geometric mean of twelve templates' ratios was 0.99. Reading the code gave five causes.

| Cause | Change |
|---|---|
| Results covered hash groups within one batch, and batches depend on timing | The unit is a task: a split, or a stable group of small files |
| The fragment's key held every delete group of the scan, so one delete invalidated everything | A split's key has only its own deletes |
| A top-N sort's encoding holds the ID of its dynamic filter, so its key never recurred | The sort is hashed by its keys and limit |
| A stage that read a broadcast input had no key | The key covers the deterministic stages behind that input |
| Each query built its join tables again for the edges | Fused join tables are cached under the fragment's key |

The third was found only because `test_refreshes.py` requires a hit for each kind of panel. With a
split's deletes left out of its key on purpose, that test failed with 810 rows for 808.

## Measurements

Three nodes of 2 threads on a machine that others kept busy, one run each. CPU times there are good only as
ratios. The five changes above were not measured apart.

| Build | Repeating over never-repeating CPU | Rows that a refresh of `grafana_bookings` over 7 days reads | Of `grafana_delay_log` over a day |
|---|---|---|---|
| Before | 0.99 by template | | |
| The five changes | 0.63 by template; 0.58 by template and range | 819,000 of 4.2 million | 18.7 of 19.8 million |
| Segments at the edges, and larger results | 0.56 by template and range | 182,000 | 2.3 million |

In the last row, a repeating fused panel costs about 30 ms whether its range is an hour or 30 days, where a
never-repeating one costs up to 235. In a profile of such refreshes, functions of `scan` and `catalog` had
about 2% of the self time. The rest is planning, messages and the ledger, which no partial result can save.

The hard templates gain little. Two shuffle their fact rows into a join, so no stage reduces a scan. Two
group by keys that are nearly unique, so their results are as large as their input. With eager aggregation
added, the ratio by template was 0.56, and 0.79 and 0.83 for those two joins. The target is 0.25.

## Design

**Groups are formed for each commit and partition** when a manifest is decoded. Packing a whole partition
greedily would need the files that a query prunes, and would cost time in every query. Small commits share a
group by a window of sequence numbers, which needs no state across manifests. Scans of under 128 splits are
not grouped, because a costly operator over few files needs the tasks.

**Merged results form a tree** whose boundaries come from the units' hashes, as in content-defined chunking.
A node is merged only when the same units are asked for twice. Merging at once would redo the path to the
newest group at every commit.

**Not built:** merged results at the driver, so that unchanged partitions create no task. Any node may drive
a refresh, so each would need its own copy, and would warm up only after as many refreshes as there are
nodes. Also not built: a plan cache, sharing identical concurrent queries, and incremental joins of two large
tables.

## Wrong guesses

- I expected the edges to be negligible. With a file for each day, a range of one day is all edge.
- I expected the cost for each file to limit a cached refresh. The fixed cost of a query does.
