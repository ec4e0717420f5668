# Many groups, distinct values and window frames

## Problem

[Fusion](fused-shapes.md) made panels with few groups cheap. `superset_top_lanes` and
`superset_distinct_customers` still took about twice DuckDB's CPU time. 45 further panels, written to
find such shapes, had far worse ones: a distinct count of text took 7.5 times as much, a moving average
6, a running sum by customer 5, Looker's symmetric aggregates 4, and a percentile by transport mode 3.4.

## Roofline

These are estimates, for data in the second-level cache and 15 GB/s from memory.

| Shape | Work for each input row | Floor | Reached | Panel |
|---|---|--:|--:|---|
| Nearly unique groups | Two lookups of 5 ns, and 48 bytes written and read four times | 35 ns | 300 ns | `superset_top_lanes` |
| Two distinct counts | For each value and phase, a counting sort and a set: 5 ns | 20 ns | 90 ns | `superset_distinct_customers` |
| Three percentiles | Two counting sorts, 8 bytes moved, three selections | 15 ns | 85 ns | `grafana_weight_percentiles` |
| Latest row for each key | Two lookups, and 36 bytes moved | 30 ns | 280 ns | `grafana_latest_event` |

*Reached* is the CPU time of all nodes, with the fixed cost of the query, on a machine whose
last-level cache was shared with compilers. No function has more than a quarter of any of these profiles.

## Options

| Option | Outcome |
|---|---|
| One lease and one merged output for each node | Not built. The hard panels have 4 to 11 large scan tasks for six nodes, so a node has little to merge. The table below has the cost of that choice. |
| Fuse the stages that read a shuffle | Rejected: a fused stage starts again on an error, and cannot spill. |
| A hash aggregate with DataFusion's accumulators and a table of packed keys | **Chosen.** Its states are DataFusion's, so that operator can take over in the middle of the input when memory is refused. |
| Distinct values as group keys | Kept for arguments with few values, which index an array. Otherwise a pair is a row of 37 bytes, and a cache miss in each phase. |
| Roaring bitmaps | Not built: they need a state format of their own, and customers' IDs are sparse. |
| A list of values for each group, deduplicated at the end | **Chosen.** A dense list gets a bitmap, and a long sparse one is partitioned by hash. A large input's lists are divided by value in the shuffle, above the cached partial aggregate. |
| Route every large percentile by a sample | Now only from 20 million values. Routing cost about 400 ns a value, and collecting 60. |
| A window that streams its frames | Rejected for whole partitions, which need one loop for all frames. DataFusion continues from a partition of over a million rows. |

## What the changes gained

Milliseconds of CPU for a query on six nodes of four threads, from a few queries on each of five
successive builds. The load was 40 to 110 on 32 cores, and DuckDB's time for one panel varied by up to
60%, so these are a guide only. A build had several changes: each row names the one that its panel exercises.

| Change | Panel | Before | After | DuckDB |
|---|---|--:|--:|--:|
| Lists of distinct values | `superset_distinct_customers` | 1,818 | 311 | 679 |
| The same | Distinct shipments of a day's events | 1,100 | 177 | 451 |
| The same, with a dictionary for 256-bit sums | Symmetric aggregates | 7,287 | 792 | 1,117 |
| Moderate inputs shuffled by group alone | Distinct counts for each shipper | 695 | 271 | 534 |
| Packed keys, the hash aggregate, division after the top-N | `superset_top_lanes` | 671 | 343 | 349 |
| Packed keys and the hash aggregate | Events for each shipment | 1,892 | 721 | 792 |
| Packed keys and order in the filter of first rows | `grafana_latest_event` | 1,508 | 888 | 1,155 |
| That filter for `DISTINCT ON` | Latest shipment of each shipper | 3,562 | 653 | 2,134 |
| One dictionary for a text key, none for each segment | Distinct reference numbers | 12,470 | 4,389 | 1,337 |
| No lookups once keys prove unique | The same | 4,389 | 1,857 | 1,640 |
| Groups emitted and chunks sorted 16,384 rows at a time | Histogram of shippers' counts | 331 | 201 | 548 |
| Lists for `array_agg` | `grafana_weight_percentiles` | 322 | 195 | 331 |
| Selection on integers | The same | 195 | 163 | 306 |
| Both, and no routing | Percentile by transport mode | 1,696 | 238 | 403 |
| The frame window | Moving average | 2,397 | 191 | 330 |
| The same | Running sum by customer | 2,423 | 247 | 379 |
| `RANGE` offsets in it | Shipments in the last hour | 2,660 | 344 | 1,149 |
| `count` of a quotient no longer prevents fusion | Mean charge for a piece | 411 | 87 | 158 |
| Extrema of text by prefix | Tableau's `ATTR` by shipper | 824 | 456 | 462 |
| Attributes do not multiply the guessed groups, and join changes | `looker_industry_ranking` | 558 | 380 | 421 |

The first and the last build then ran alternately, three times each, with every answer checked. The last
also has the allocator's longer purge delay and new join plans.

| CPU against DuckDB | Before | After |
|---|---|---|
| `superset_top_lanes` | 2.14, 2.48, 2.38 | 1.20, 1.09, 1.12 |
| `superset_distinct_customers` | 2.04, 2.19, 2.04 | 0.42, 0.38, 0.34 |
| `looker_industry_ranking` | 1.37, 1.51, 1.61 | 0.74, 0.65, 0.65 |
| `grafana_latest_event` | 0.93, 0.97, 0.96 | 0.70, 0.66, 0.59 |
| `grafana_weight_percentiles` | 0.92, 0.89, 0.88 | 0.53, 0.58, 0.76 |

## Outputs and threads

`python -m shoal_panels --outputs-by-threads 1 8 32`, on six nodes. Sizes are before packing. The bytes
hardly grow, because a scan task is not divided. The number of outputs does, mostly in stages of buckets.

| Panel | Outputs | MiB |
|---|---|---|
| `superset_revenue_series` | 10, 16, 15 | under 0.1 |
| `superset_distinct_customers` | 9, 11, 10 | 13.6, 13.6, 13.6 |
| `grafana_weight_percentiles` | 8, 15, 14 | 12.0, 12.0, 12.0 |
| `superset_top_lanes` | 12, 20, 22 | 36.3, 36.3, 36.3 |
| `looker_top_shippers` | 24, 62, 76 | 24.0, 26.8, 27.2 |
| `grafana_latest_event` | 32, 88, 182 | 62.4, 62.4, 62.4 |

## What failed, and wrong guesses

- Merging on each node was expected to be the largest gain. The row for each distinct pair was.
- Lookups first stopped if 90% of the first 65,536 rows were new groups. A million random keys look like
  that too: events by shipment then shuffled 3.6 million rows instead of 2.5, and took 963 ms instead of 721.
- That rule also watched only the hash table. The IDs of unique strings are consecutive, so they had slots.
- DataFusion's rewrite of a single distinct argument hid those counts from the planner. It is now off.

## What remains

[Later work](coded-operators.md) keeps shuffled rows in codes, and no longer sorts for the latest
row of each key. `string_agg(DISTINCT …)` takes 2.6 times DuckDB's time, and a routed
percentile 2.3 to 2.9 times. An aggregate over `UNION ALL` is not fused.
