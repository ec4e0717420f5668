# Join planning, windows and sorts

## The problem

On the mixed benchmark at `5fd0dc3`, seven of 32 panels took three quarters of the CPU, and all seven join
or rank. One outlier in a filtered column also made a join broadcast its larger side.

All figures here are CPU time of six 4-thread nodes on one shared, overloaded machine, from single runs.
The same build varied by up to 1.5 times, so only larger changes mean anything. The lake has 18 million
shipments, and TPC-H is at scale factor 5. [earlier-benchmarks.md](earlier-benchmarks.md) has the quiet runs.

## Rooflines

| Shape | Least work for a row | At `5fd0dc3` |
|---|---|---|
| Shuffled join of two facts | Write, send and read about 16 packed bytes, and one probe of a cached table: 15 ns | 210 ns for each input row |
| Latest row per key | One probe and one comparison: 10 ns | 7.6 s for 3.2 million shuffled rows |
| Sort by several keys | One sort of 128-bit integers: 25 ns | About 300 ns, in comparators and the merge |

## Estimates

| Option | Verdict |
|---|---|
| Keep DataFusion's, with a floor on selectivity | It has no counts of keys, which ordering joins needs |
| Estimates that err upwards, and a Bloom filter that makes a needless shuffle cheap | Chosen |

It does not bound a wrong plan. An equality on the hot shipper keeps 30% and is estimated at 10%, and
TPC-H 21 broadcast 3.7 million rows that were estimated at 750,000. [join-execution.md](join-execution.md)
adds choices at run time.

## Each step

| Step | Query | Before, ms | After, ms |
|---|---|---|---|
| Top rows per key by group indexes, also after the shuffle, and vectorised ranks (not measured apart) | `grafana_latest_event`, one day | 7,560 | 1,421 |
| Vectorised `lag` and `lead` | `analyst_dwell_time` | 19,929 | 7,718 to 12,328 |
| Packed sort keys | The same | 7,718 to 12,328 | 4,130 |
| Own estimates, join order, key filters above an input (not measured apart) | TPC-H 7, 8, 12 | 4,853, 4,324, 2,261 | 1,495, 1,624, 556 |
| Key filters below aggregates | TPC-H 17, 20 | 15,780, 2,938 | 1,049, 470 |
| Eager aggregation, with the old hashed groups | `looker_top_shippers`, seven days | 1,106 | 839 to 1,019; 86 MiB shuffled became 16 |
| The same | `tableau_delays_by_carrier`, three days | 2,431 | **7,128** |

Skipping by key range has no figure: every template filters both facts by date.

## What failed, and wrong guesses

- **Eager aggregation alone lost.** It turned a join into a partial aggregate of millions of groups, at which
  the fused path gave up and DataFusion started again. It pays only with cheap groups
  ([fused-scans.md](fused-scans.md)).
- **A join by ranges of files, without a shuffle,** was designed and not built. IDs arrive up to three days
  out of order and a file holds a day, so each range would read about seven files of the other table.
- **A filter that turns itself off** when most rows pass was dropped before it ran. Its output would depend on
  batching, which would make every stage that applies one nondeterministic.
- **The first rule for a filter** compared row counts, and missed TPC-H 17, whose source has many rows and few
  keys. Each column now carries the number of values that can remain.
- **A purge delay of 10 s in the allocator,** against 1 s, saved a quarter of the page faults and 0 to 12% of
  CPU on four queries, in two alternating pairs, and kept 130 MiB more on each node. It stays at 1 s: a node
  that nears its limit moves to the slower compact heap for good.
