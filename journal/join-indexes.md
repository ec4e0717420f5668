# Join indexes, and scans restricted by joins

## The problem

On the dense lake, `metabase_invoiced_margin` over seven days shuffled 27 million rows for 5 to 6 CPU-seconds, and the next
viewer shuffled them again. A portal page for the largest shipper took up to 13 CPU-seconds in the same way.

Figures are CPU milliseconds of three nodes (two threads and 4 GiB each) on four cores of a machine whose load was one to two
times its core count, with fresh constants. Differences under 1.5 times mean little.

## Three designs

Single-threaded C++ over the margin's columns for seven days (13.7 million shipments, 13.0 million invoices), with equal
checksums. Each cell is the time to create the structure, and then that of one query. The invoices were displaced in memory.
The prototypes have no network, deletes or commits.

| Order of the invoices | Index of row numbers | Cached joined columns | Cached partitions of 65,536 keys |
|---|--:|--:|--:|
| As written | 162; 38 | 266; 35 | 159; 46 |
| 5% displaced, like late rows | 181; 137 | 378; **25** | 214; 67 |
| Random | 238; 397 | 604; **31** | 313; 97 |

Joined columns were chosen, and are the only design in the engine. Their query does not depend on the order, a selective probe
side reads only its own matches, and the result is an ordinary fused scan. They keep the index of row numbers, for deletes and for
further columns. The roofline is 2 ns a probe row.

Partitions are the best design for random keys, where joined columns need a pair of every two files. They also need a shuffle that
outlives its query and placement by key, so random keys keep their shuffle.

A second prototype ran all three **under commits**, on 13 million synthetic rows a side in files of a million. Each of 60 commits appended a file of 1,000 rows to
both tables and upserted 250 invoices, and one compacted the newest three files of each. A cell has the creation, and then the means of the
maintenance after a commit and of a query, from one run with equal checksums.

| Order of the invoices | Index of row numbers | Cached joined columns | Cached partitions |
|---|--:|--:|--:|
| As written | 190; 12 + 38 | 341; **11 + 23** | 231; 1 + 47 |
| 5% displaced | 717; 23 + 78 | 1,052; 33 + 50 | 233; **1 + 52** |
| Random | 2,515; 44 + 457 | 2,414; 47 + 35 | 460; **2 + 66** |

With one query for each commit, partitions win unless the files are in order. With two or more, joined columns are as good or better, apart from
displaced rows, where the two tie. The prototype omits the network, which only partitions use, and the selective probes that favour joined columns.

An index belongs to one probe split and one build split. Bounds overlap by days, but nearly all such pairs have no match, so
a directory for each probe split remembers the empty ones. Workers trust no manifest's bounds; only the planner's choice uses them.

## Figures

Three alternating runs against `--test-switch no-join-indexes`, each the median of its last three of six queries. The control
already has coded shuffles; before those, the margin took 5,000. All answers were equal.

| Query | Indexed | Control | First query, cold: indexed; control |
|---|---|---|---|
| `metabase_invoiced_margin`, 7 days | 228, 246, 120 | 2,448, 2,313, 2,217 | 4,557 to 4,979; 4,447 to 7,898 |
| `analyst_anti_join`, 7 days | 187, 125, 144 | 2,057, 1,867, 1,785 | Shares the margin's index |
| `outer_join_with_filter`, 7 days | 185, 205, 205 | 2,557, 2,593, 2,649 | The same |
| `tableau_delays_by_carrier`, 3 days | 444, 322, 586 | 902, 1,256, 798 | **7,467 to 9,284**; 3,432 to 4,474 |

Single runs, each for one change:

| Change | Query | Before | After |
|---|---|--:|--:|
| Aggregates through the index | `analyst_three_facts`, 7 days | 5,411 | 663; first query **19,818** against 9,113 |
| A bit filter before the lookup of new keys | The delays, with upserts and a commit before each query | 894 | 357 |
| Joins on a range | An hour's shipments in 5,000 intervals | 4,789 | 32 |
| Join order across other conditions | TPC-DS 72, scale 1 (DuckDB: 292) | 2,960 | 200 |
| Filters into a shared `WITH` query | TPC-DS 39 (DuckDB: 122) | 1,390 | 232 |
| Distinct keys before a semi join | TPC-DS 82 (DuckDB: 111) | 163 | 34 |
| An inner join with a scalar subquery | `above_scalar_subquery` | 399 | 319 |

The last five compare whole builds, between which scans and shuffles changed too. Restricted scans, the packing of joined columns
and the unsampled sort of one tenant's rows were not measured apart. With them and value indexes, seven days of the portal cost:

| Panel | Largest shipper | Sixth | Thousandth |
|---|--:|--:|--:|
| `portal_billing_page` | 512 | 114 | 37 |
| `portal_report_quoted_and_invoiced` | 133 | 63 | 35 |
| `portal_tracking_at_risk`, never indexed | 285 | 77 | 34 |
| `portal_tracking_latest_scans` | 62 | 42 | 30 |
| `portal_lookup_reference_events` | 30 | 26 | 27 |

## Creating an index, and when not to

On the daily cluster the costliest templates were those whose indexes were still being created: `analyst_three_facts` took 4 to 35 CPU-seconds.
The roofline of creation is about 22 ns a probe row: a table of two build rows, a lookup, and five gathers. It took 240.

| Change | Query | Before | After |
|---|---|--:|--:|
| Key sets rule out pairs of splits; pairs become parts a segment at a time; adjacent build splits are merged (not measured apart) | The delays, with the probe columns cached | 8,634 | 4,347 to 4,731 |
| The groups are broadcast below the index of invoices, and not shuffled | Three facts, 8 days, warm | 3,234; 273 MB | 779; 61 MB |
| The larger table stays the probe of the joins below an index | The same on 3 million shipments | 525; 30 MB | 282; 4 MB |

Three alternating runs against `7cca302` followed, each on new nodes. The cold figure is a cluster's first query, apart from the second and third rows, which followed the first.

| Query | Cold: `7cca302` | Cold: now | Third query: `7cca302` | Third query: now |
|---|---|---|---|---|
| The delays, before its index | 3,350, 3,851, 3,796 | 3,873, 3,816, 3,243 | 600, 558, 598 | 714, 654, 592 |
| Three facts | 8,240, 9,103, 8,925 | 6,112, 5,580, 5,230 | 4,726, 6,558, 5,181 | 1,213, 783, 729 |
| The margin by a hash of its key | 5,819, 7,008, 5,634 | 3,580, 3,570, 3,802 | 6,575, 6,540, 5,536 | 2,584, 2,744, 2,533 |
| The margin, which creates its index | 11,994, 10,071, 8,998 | 4,185, 5,193, 4,854 | 6,589, 6,473, 6,031 | 202, 318, 378 |

Creation still takes 100 to 125 ns a row on a loaded machine. A quarter is the decoding of the build files on every node, and a fifth the kernel's page faults.
On three nodes that cannot beat a table on each node, which has no columns to keep. So a one-to-many index waits for a driver's second query, as other
derived structures do. That query pays what the first would have: 4,946 against 4,393 for the newest days, and 6,905 against 3,465 for older ones, both cold. Later ones take 140 to 300.

Indexes, key sets and joined columns of 32 KiB or more are also written to the disk cache. A test shows that they are read back; that gain was not timed.

## After a compaction, and on a new node

On 96 cores, queries were refused around each compaction, and join indexes were a suspect. Every index of a rewritten file is created again by the first query that reads it, once for the probe
table and once for the build table, on each node that runs the probe split. Only pairs whose key sets intersect are created, and one attempt on a node creates each.

At `38c4e9f2`, on four one-thread nodes with the dense lake's rows a day, the delays of one day took 1.6 CPU-seconds after the compaction of shipments and 0.7 after that of events, against 0.06 warm. The margin took 0.6 and 0.9.
Scaled to 24 nodes, that is an estimated 20 CPU-seconds in the 18 s of a compaction, or about 1% of the cluster. So indexes were **not** the cause; [incremental states](incremental-states.md) took most of the added CPU.

| In the profile | Share | Remedy |
|---|---|---|
| Decompressing the new files, the build side's on every node. Eight concurrent queries did it roughly three times over | 15% to 22% | Concurrent queries now gather an index's columns once. The scan separately began to [read through replicas](../docs/caching.md#reads-through-peers) |
| Testing a new file's rows against equality deletes | 6% to 23% | [A bit filter](equality-deletes.md) |
| The lookup table of a whole day, for each million probe rows | 5% to 8% with its page faults | None. Restricting it by the probe's key set might save half of that |

The columns of each build split were also read one split after another. Now all that a million probe rows need are requested at once.
Three alternating runs of `38c4e9f2` and `9cca0cdb` had two nodes of two threads and the `s3` profile, under a load of 30 to 50. Answers were equal in the first row, and not compared in the others.
The changes were not switched off one by one. The CPU time should be due to the filter and the shared gathering, and the cold latency to the concurrent requests.

| Measure | Before | After |
|---|---|---|
| CPU-seconds of both panels across a compaction, with four queries at once | 6.2, 7.2, 6.2 | 5.2, 5.3, 5.0 |
| Milliseconds of the margin on cold nodes, files of 2 MB | 911, 1,096, 907 | 710, 647, 685 |
| The delays | 962, 1,112, 913 | 770, 674, 651 |
| The margin, files under 1 MiB and 28 commits | 1,166, 1,267, 1,045 | 1,161, 1,178, 1,120 |
| The delays | 998, 915, 951 | 890, 970, 838 |

The target's small files were expected to gain most, at one round trip each. They gained nothing, because the read of a small file's footer already caches all its chunks.

Two other panels were profiled and left alone. `grafana_latest_event` has many tasks because every shuffle of a query has a bucket for each 16 MiB scanned, but its last 78 took 0.14 ms together.
`grafana_carrier_totals` takes 15 ms over a day and 18 ms over four, so its cost is presumably that of the newest days' small files; no function had over 11%.

## What failed, and wrong guesses

- **A second wrong answer.** The matches of one probe row were in an order that depended on which side had the lookup table. An index that was created twice,
  by a race or after an eviction, then disagreed with the columns that were cached for it. TPC-DS 75 and 81 showed it in two of four runs with forced indexes.
  The pairs now have one order.
- **An index whose build side is the larger table, grouped.** With key sets its first use still took 17,612, because every node decodes nearly all keys of the events.
  On 24 nodes it averaged 22 CPU-seconds. Warm it took 663, little less than a broadcast of the groups, so it is now the last choice.
- **Merging the key lists of small files in pairs** was 18% of a creation: 144 files a side have 20,000 pairs. Long lists now compare only their ranges.
- **A semi join that built its preserved side** visited every pair, so seven distinct keys on both sides never finished. Only forced plans of TPC-DS 65 showed it.
- **An index for every recurring tenant's join.** Warm, it took one stage and 15 ms. But under commits on overloaded nodes, those
  panels were 42% of the portal's compute: a lookup of one row gathered a whole row group on each node that stole its task. A sample
  now sends small sides to a broadcast, whose keys restrict the scan.
- **A key without bounds looked unique.** Stock was indexed with sales by the item, which took 25 times DuckDB's CPU. TPC-H 21
  was four times slower until a table's join with itself was excluded. TPC-H 18 chose the larger table as its build side.
- **A wrong answer.** A stage's join tables are cached under its fragment's key. When it fell back, the fused parts of the
  fallback took those tables, whose attributes were others. One generated query in about 6,000 showed it, as a panic.
- **New keys were looked up in a hash table,** once for each of 35 million probe rows after every commit. That was most of a query.
- **Dropping files by their manifest's bounds at run time** was not built. Wrong bounds are noticed only in files that are opened,
  and one worker's batch may open none.

## What is left

- The query that creates a one-to-many index takes up to twice as long as one without. A column that only a range filter reads is gathered even where its bounds decide that filter.
- A task that runs on another node than its replicas creates its indexes there, for hundreds of milliseconds. The scheduler does
  not know that, and indexes are not warmed at a second replica or fetched from a peer.
- Parquet directories have no bounds of keys, and so no indexes. Full joins and text keys have none either.
- The driver still creates the tasks that a small build side rules out. On 96 cores, the three joins of a lookup by reference had 220 to 320 tasks each, but only 1.4% of all task CPU.
