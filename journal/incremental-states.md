# Keeping incremental states

## Problem

[Incremental evaluation](incremental-queries.md) was meant to make a refresh cost its 2,000 changed rows. In `full` on the daily cluster, an answer of the evaluator
took 90 ms and 2.4 million rows, and on 96 cores 138 ms. Its CPU was 25 of the 41 ms a query that no task accounted for. With the evaluator off, the cluster
read half as much from the store, and had a better p99.

A timer around each step of each run, on one node and the dense lake, showed that the median run took 8 ms. The mean came from runs that started again.
The machine was busy, so CPU times here are up to twice those of an idle one. Each figure is from one run.

## Causes and changes

| Cause | Change | Effect |
|---|---|---|
| A compacted file was subtracted only from the caches. If one column had been evicted, the whole range was read again | A file whose name has a UUID is read from the store | Such discards were 410,000 rows a run under memory pressure, and are now 0 |
| A state was an entry of the column cache, which evicts new entries first, and in which one shard may have 512 MiB | States have their own store, within a quarter of that cache's budget | Not measured apart |
| A state's key had the columns by which manifests were pruned, which vary between commits | They are removed from the key | Not measured apart |
| Outputs over 128 MiB were refused | Rows are kept as codes, with 32-bit hashes. The limit is a sixteenth of the cache | Top lanes over 3 days: over 440 MB became 145, and a refresh takes 70 ms instead of 620 |
| Two distinct counts became grouping sets, which are not fused | One aggregate for each argument, and a join | Over 7 days: 186 MB, and 89 ms instead of 450 |
| A window's first run used DataFusion's sort, because the vector steps take at most 4 million rows | The rows are materialised as vectors, in buckets by key | Latest event over a day: 1.5 s instead of 5.8 |
| One thread decoded a compacted day | Up to eight jobs load the new splits first | Latency only |
| Each run read the time column of every file that a bound crosses | Each split keeps its rows within five minutes of a bound | Scan rate: 2 ms instead of 6 to 9 in that step |
| The time column was decoded although the masks had replaced its condition | A placeholder | Not measured apart |
| A few changed rows went through whole segments, and 300,000 shippers into a join table | Sparse masks are gathered, and a dimension is masked by the probe's keys | Top shippers: 2 ms instead of 9 in that step |
| A join with a subquery's result started again in each run, on one thread, and often timed out, so that the cluster ran it too | After three such runs the query is left to the cluster for eight minutes or more | It was a quarter of the evaluator's CPU |

## Losing a zone

A third of the panels lost their state at once, ran on the cluster until they had recurred four times, and then read their whole range at a new node.

| Option | Verdict |
|---|---|
| The backup also evaluates, once a minute | It doubles the first runs, the compactions and the cached columns. Not built |
| **The evaluator sends its state to the backup** | A state names its rows, so a copy of any age is exact. Most have 1 to 4 MB |

States over 16 MiB are not sent, although they cost the most to compute. The backup may also have to load the newest days' columns.
Only a test covers this: no run under load has measured it apart.

## What failed

- **Leaving the time column out of the hashes of moved rows** made many rows equal. One differing row then unbalanced the bucket of all its copies, and a
  compaction cost a quarter of the table. The rows of unbalanced buckets are now counted by hash.
- **Loading in parallel in first runs too.** It reads each column twice, which makes the cache keep a week of columns that no later run needs.
- **Binary search in sorted hashes,** also from an interpolated position, was 6% of the node's CPU. A table of slots replaced it.
- **First runs at the lowest priority** starved under overload, although they relieve it.

## Result

With all but the last change, the evaluator took 16 ms a query of `full` on the daily cluster instead of 25, although that run had a silent zone and a brownout.
On one busy node, `ae9d41c8` and `fdaaf31e` took 54 ms for a `wallboard` panel against 165 at `7cca302`, 0.25 for hard panels, and 3.35 times the CPU with 30 viewers.
A cached refresh took 6.2 ms and a median of 152 ms after 45 s of warm-up. [The current figures](../docs/measurements/refreshes.md) have their own page.

## Compactions on 96 cores

At `38c4e9f2` the evaluators took 5 cores in the steady state, and 20 for the 20 s of a compaction, which had the only refusals of the healthy phase. The code showed why:

- Every state of every node caught up at once, on up to eight jobs and ahead of other queries. Its drivers waited for 600 ms, and then ran the query too.
- Four sightings, 70 s apart, sufficed for a state. The pages of many of the portal's tenants qualified, so each node read most of the lake, and evicted what its tasks needed.

| Option | Verdict |
|---|---|
| **A run counts its rows before each costly step. Beyond a limit it releases its drivers, and waits for one of a few permits** | Built. The count needs no estimate of time, and no scan is in progress at those points |
| The same after some time has passed | A paused scan may hold a column for which tasks wait. An overload would also move the cheap runs, which relieve it |
| **A state needs eight sightings, in a count that decays in two minutes** | Built. A dashboard that refreshes once a minute for one viewer now has only the result index |
| Compare each query's measured cost with the cluster's | Not built. The first run, which does the harm, precedes any measurement |

The two runs below had different machines, the second about 20% slower, and `0dee8655` also [reads through peers](cold-reads.md) and admits differently. So no gain is known apart.

| One run each | `38c4e9f2` | `0dee8655`, one permit a node |
|---|---|---|
| Steady state: evaluators' cores; answers a second | 5.3; 120 | About 4; 105 |
| The same in a compaction | 20; 85 | 9 to 10; 26 |
| Refused in the healthy phase's compaction; p99 of its worst 10 s | 464; 3.1 s | 728; 3.5 s |
| The same in a compaction with a silent zone | 2,893; 5.3 s | 1,558; 2.9 s |

**So the load of a compaction was moved, not removed.** The cluster now runs up to 120 wallboard panels a second at the two ticks in which the states are behind, and admission
sees them. The permit was busy for 30 s, and computed for a third of that time. Nodes of 8 threads had two, needed 20 s and refused nothing. So a node of 4 threads now has two as well.

Smaller findings, on one node:

| Finding | Change |
|---|---|
| Four of 32 templates recomputed 0.5 to 1.7 million rows in each refresh. A `numeric` sum has a hidden `max` of the scale, and a float key a `bool_and` of the sign, and nearly every removed row has that extreme | Such an extreme also gets a count and a sum. A mean within one of it proves that a row still has it. The rows that three dashboards computed in a steady 10 s fell from 6 to 12 million to 1 to 6, although that second run had ten times the viewers |
| With a backlog of 10 s, 131 runs ended in a period in which 31 queries took their answer. They preceded only 250 ms of the queue | They precede 3 s of it. Not measured apart |
| A first run started only if the permit was free, so a dashboard got about one state for each refresh | Up to eight wait for it. Not measured apart |

## What remains

- A refresh of an easy panel takes about 10 ms: a quarter planning, a quarter evaluation, and a third on the runtime and control threads. Parsing and binding
  are 6%, so a cache by text was not built.
- Percentiles copy the lists of each changed group several times: 80 ms over 7 days. A window over few partitions is computed whole: 130 ms.
- `min` and `max` recompute a million rows for each removed extreme.
- While a state follows a compaction, each viewer's panel runs on the cluster. With 30 viewers that overloads it. A state could answer for the old files until the new ones are loaded, if a
  compaction were trusted to keep the rows. Admission does not see the evaluator's CPU.
- The scan tasks of a cheap query still run wherever their files are cached.
