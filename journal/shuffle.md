# Moving rows between stages

## Problem

A consumer needs its bucket of every producer's output. It can pull the rows once all producers have
finished, or the producers can push them while they compute. On 40 nodes, the consumers of a large
join waited for their inputs ten times as long as they computed.

All figures are from 40 one-thread nodes on 20 two-core virtual machines, whose software tunnels share
those cores. The lakes and the queries are those of [the runs of `861cac4`](earlier-memory-and-skew.md).
The variants ran alternately, and DuckDB confirmed every answer.

## Pulled or pushed

Commit `8ccc6ab` has the pushed shuffle, behind `--test-switch push-shuffle`, and `99fd37e` removes it.
It was measured on top of `1bb9480`.

The driver gives each node an equal range of buckets before their sizes are known. A producer sends a
page to each node after every four chunks, and reports when all are acknowledged. It keeps its output,
so a thief, a copy, or a consumer whose memory was full pulls as before.

**Heavy queries**, on uniform keys and an otherwise idle cluster. Each time is the mean of two runs,
for three starts of the cluster. Compute time includes what the transfers take from the same core.

| Query | Pulled, seconds | Pushed, seconds | Compute seconds, pulled / pushed |
|---|---|---|---|
| `group_by` | 1.89, 1.88, 1.94 | 2.05, 2.16, 2.14 | 34 / 46 |
| `fact_join` | 1.34, 1.20, 1.34 | 1.39, 1.54, 1.44 | 12 / 31 |
| `window` | 2.49, 2.69, 2.51 | 3.11, 2.86, 2.68 | 35 / 54 |
| `percentile` | 0.84, 0.78, 0.89 | 0.82, 0.88, 0.98 | 8 / 15 |
| `top_per_key` | 1.38, 1.41, 1.38 | 2.44, 2.64, 2.67 | 19 / 53 |

96% of the bytes arrived by push. The hope was to hide the transfer behind the scan, but here a
transfer is CPU time, and the pages are smaller. On a network that is slow without using the CPU,
the overlap might pay. That was not measured.

**Dashboards**, at 700 queries a minute beside analysts, for 30 s with seeds 1, 2 and 3. A small output
normally travels to the driver with its report, which is itself a push. `no-inline-outputs` stops that.

| Small outputs | Others | p50, ms | p99, ms | CPU-seconds a query |
|---|---|---|---|---|
| With the report | Pulled | 335, 311, 367 | 594, 513, 1,111 | 0.64, 0.67, 0.67 |
| Pulled | Pulled | 358, 368, 378 | 681, 612, 1,057 | 0.66, 0.71, 0.68 |
| With the report | Pushed | 805, 544, 919 | 2,072, 973, 3% refused | 1.10, 1.06, 1.08 |
| Pushed | Pushed | Refused, 2,407, 3,021 | 27% to 55% unanswered | 2.98, 2.23, 2.23 |

The first row stays. A pulled shuffle is placed when its size is known, so a dashboard's merge runs on
one node or a few. A pushed one must choose its width first, and this one chose all 40 nodes: 1,600
messages for a few groups. A width from the planner's estimate would do better than this prototype, but
DataFusion estimates one group for each row. A pushed shuffle also holds every row twice.

## Fewer bytes

Pages were plain Arrow: 16 bytes for a price, and 16 for one of six transport modes. They now use the
table cache's encodings (`a40d09d`), which cost one vectorised pass at each end and spare the consumer
the validation of each string. General compression was not tried.

| Query | Before, seconds | Packed, seconds |
|---|---|---|
| `group_by` | 2.5, 2.6, 2.7 | 2.0, 2.0, 2.3 |
| `fact_join` | 2.3, 2.3, 2.6 | 1.5, 1.4, 1.9 |
| `window` | 4.2, 4.4, 3.4 | 2.5, 2.7, 2.6 |
| Bytes fetched by two runs of the three | 14.3 GB | 4.8 GB |

Stored outputs are not packed.

## Fewer bits

Traffic between zones was four fifths of the cost of a query, and whole bytes wasted half of it. A page now has only the bits that its values need. MB
between two nodes for one query on the dense lake. The second column also has floats with decimal places as 31-bit integers, and strings without views.

| Query | Whole bytes | Bit planes | Also exceptions, differences, sorted lists and short float states |
|---|--:|--:|--:|
| Percentiles, 7 days | 52 | 38 | 17 |
| Latest event, 1 day | 72 | 49 | 45 |
| Distinct customers, 7 days | 21 | 18 | 9.2 |
| Top lanes, 3 days | 32 | 22 | 19 |
| Shipper mean, 7 days | 14 | 7.2 | 3.8 |
| Industry ranking, 7 days | 5.3 | 3.1 | 1.5 |
| `analyst_window`, 3 days | 80 | | 26 |
| `analyst_many_groups`, 3 days | 88 | 37 | 32 |
| Groups by a unique text, 3 days | 99 | 51 | 51 |

Bit planes alone gained less than expected, because one outlier sets the width of a page: a weight of 620,000 tonnes also overflowed the table cache's form for floats.
Packing and unpacking were under 5% of each profile. The events' times are random microseconds, so 37 of a latest event's 68 bits remain.

## What remains

Shuffles have no priority on the links. Back-to-back heavy queries still saturate them: nodes then
judge themselves slow, and some dashboards are refused. The manual has the share.
