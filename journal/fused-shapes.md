# Fusing the shapes that dashboard tools write

## Problem

The eight panels of the first benchmark were all [fused](fused-scans.md). Several of the mixed
benchmark's were not, or spent their time in a slow corner of the fused path. Profiles showed:

| Panel | Cause |
|---|---|
| `metabase_weight_histogram`, `tableau_delay_map` | A float key, so DataFusion's operators |
| `tableau_subtotals`, `superset_distinct_customers` | Grouping sets, so DataFusion's operators, hashing each row for each set |
| `grafana_temperature` | Decimal division for a time bucket, on all rows, of which the filter keeps very few |
| `superset_revenue_series` | Truncated times are far apart, so they were hashed |
| `superset_top_lanes` | Hashing a row at a time, and rehashing from the keys |

## Roofline

A grouped row needs about 10 bytes of codes, 0.7 ns at 15 GB/s, and two to four scatters of 0.35 ns:
1.5 to 2 ns, or about 20 ms for the 11 million rows of an average histogram panel. A hashed group adds
a cache miss for its bucket and one for each key, which is about 10 ns each if ten overlap.

## Options

| Option | Outcome |
|---|---|
| A dictionary for float, decimal and timestamp keys | **Chosen.** It is cached with the key's expression, and its IDs index slots as those of strings do. |
| Rewrite a rollup in the planner | Not built. A partial aggregate may emit a group twice, so the fused one repeats the finest groups with NULL keys, and the plan stays as it is. |
| A kernel for Grafana's time bucket | Rejected: a second implementation of decimal rounding. A monotonic expression is evaluated at the ends of intervals instead, and for rows only where those differ. |
| Cache a join table by its plan | It misses whenever any literal of the stage changes. A hash of the build rows is **chosen** in addition: it needs no argument about what a plan depends on. The rows are still scanned. |
| Pack a composite join key into 64 bits | Not built: it fails for wide keys. Pairs of row numbers work for any. |
| Open addressing with stored hashes, a column at a time | **Chosen.** A full table is emitted and starts again. |

## What the changes gained

Milliseconds of CPU on six nodes of four threads, one run of two rounds for each build, side by side
on a machine with a load of 45 on 32 cores. They are a guide only. The new build also has the query
isolation and the cost-based joins, and the changes were not timed one by one: each row names the
change that its profile points to.

| Panel | Change | Before | After | DuckDB |
|---|---|--:|--:|--:|
| `metabase_weight_histogram` | Float keys, float ranges on codes | 631 | 157 | 662 |
| `tableau_delay_map` | Float keys | 279 | 164 | 937 |
| `grafana_temperature` | Evaluation on selected rows | 531 | 143 | 465 |
| `grafana_bookings` | Key dictionaries, intervals, `NOT IN` on codes | 91 | 52 | 129 |
| `grafana_scan_rate` | The same | 184 | 166 | 214 |
| `superset_revenue_series` | Key dictionaries | 183 | 114 | 778 |
| `tableau_subtotals` | Grouping sets, cached join tables | 649 | 269 | 496 |
| `tableau_fixed_shipper_mean` | Null-equal keys, and the join planning | 975 | 541 | 680 |
| `superset_top_lanes` | The hash table | 842 | 574 | 303 |
| `superset_distinct_customers` | Grouping sets, the hash table | 1,423 | 1,251 | 633 |
| `grafana_delay_log` | `NOT IN` on codes | 178 | 143 | 165 |
| `metabase_hub_activity` | Tests on selected rows | 301 | 368 | 1,936 |

The histogram is thus still eight times its roofline, the fixed cost of a query included.

## What failed, and wrong guesses

- Reading buckets and keys ahead in blocks did not shrink the lookup's share of
  `superset_distinct_customers`: 29% without, 30% with. That is several times the roofline.
- After two warm-up rounds, the profiles of the panels on `tracking_events` still have zstd and
  first evaluations of keys. After four, `grafana_scan_rate` took 143 ms without evaluation by
  intervals and 66 ms with it, and `metabase_hub_activity` 124 and 197 ms in two runs.
- Better size estimates moved `grafana_weight_percentiles` to the sampled plan for skew, which is not
  fused and computes the bucket twice: 669 ms against 262. Moderate inputs in buckets now skip it.
- Key dictionaries first applied only to vectors that were already coded. A 38-digit decimal is plain in a
  segment with one large value, and its selected rows were then coded as integers, which the other segments'
  dictionary decoded. The generator met it once in 100,000 queries, as a panic; a small value would have been a
  wrong key. The type alone now decides the form.

## What remains

Stages that read a shuffle are not fused. [aggregation.md](aggregation.md) continues with those, with
distinct counts and with percentiles.
