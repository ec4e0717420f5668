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

## The result index

A cached refresh still ran a task for every file group, on every node. The options for removing those:

| Option | Verdict |
|---|---|
| Merged results at each driver | Any node may drive a refresh, so the caches would fill only after as many refreshes as there are nodes |
| One large task for all old files, placed where their result is | If that node is lost, one thread reads the whole range from the store |
| Forwarding each query to a node chosen by its SQL | Every never-repeating query would pay for the hop, and sliding bounds cannot be told from other literals before planning |
| **One node for each fragment holds the results, and the driver embeds them in the graph** | One request for each cacheable stage. The scheduler, the ledger's format and takeover are unchanged |

The index node opens no file. Each result carries its splits' hashes and, for each range, either the bounds of
its data or the exact range. So a group that grows needs only its new files computed.

Covered files are no longer read, so their columns may be evicted. That is why the results have a backup:
without one, replacing a node would make its share of the dashboards start cold.

Each row is one run on a machine that others kept busy. CPU times are a guide; the counts are exact.

| Load | Change | Without | With |
|---|---|---|---|
| Twelve cheap panels of the mixed benchmark, six nodes, both builds in turn | The index alone | 57 ms | 53 ms, and 2% to 3% of the rows of a never-repeating query |
| The first benchmark on 1,750 small files, three nodes, 1,000 queries a minute | The index, with the interiors below and a longer purge delay in the allocator | 40 ms, 119 tasks, 1,054,000 rows | 34 ms, 51 tasks with the buckets, 193,000 rows |
| Never-repeating cheap panels, `shoal.fragment_cache` off and on in turn | The whole fragment cache, with its lookups | 47 ms | 3% more by medians, 7% by means |

The gain is small because a quarter of such a refresh is computation. The rest is planning, decoding fragments
(7%), mostly empty buckets, polling tables and probes. A cheap panel cannot reach a quarter of its
never-repeating cost until those shrink, or its range is several times as large.

Over all 32 templates, the ratio of repeating to never-repeating CPU went from 0.77 to 0.59, together with changes
to joins, aggregation and the allocator. Covered panels on `shipments` and `invoices` mostly have 0.25 to 0.55. Short
ranges of `tracking_events` stay near 1, because most of their files cross a bound of the range.

Dashboards that differ only in a range of decimals have one fragment key. At first they shared one entry of
the index, and with it one node and one memory limit. The index key now includes those ranges.

## Interiors instead of segments

Classifying segments by their bounds helped only sorted files whose column was cached, and the key changed
whenever a bound crossed a segment. Now the range is rounded inwards to a power of two, and the split is read
once for that interior and once for each edge. The gain was not measured apart. The mixed lake's files are
sorted, and its refreshes read no fewer rows than before. A test shows the hits on a shuffled file.

## Not built

Most of this was [built later](incremental-queries.md), in another way.
Panels with large intermediate results or changing joins cost 0.8 to 1.4 of their never-repeating form, which runs
second and so finds the new files cached.

- **Incremental joins of facts.** Deletes hit one of eight days in most refreshes, so results would have to be
  kept for each pair of partitions, by a join that carries both. My estimate was a gain of 2 to 3 on two templates.
- **Stages after a shuffle.** One new file changes nearly every bucket, so content keys would never recur.
- **Keys from the rows of a broadcast input,** which would cover a join with a top-5 subquery.
- **Running identical concurrent queries once,** and a plan cache.

## Wrong guesses

- I expected the edges to be negligible. With a file for each day, a range of one day is all edge.
- I expected the cost for each file to limit a cached refresh. The fixed cost of a query does.
- I expected that removing most tasks would halve a refresh on six nodes. It saved 6%.
