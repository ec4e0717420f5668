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
outlives its query and placement by key, so random keys keep their shuffle. Neither other design was run under commits.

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

## What failed, and wrong guesses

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

- A first use is slower than a shuffle where one side repeats its keys: 2 times for the delays and for three facts, which the
  next 3 to 7 queries repay. A grouped side therefore waits until its join recurs.
- A task that runs on another node than its replicas creates its indexes there, for hundreds of milliseconds. The scheduler does
  not know that, and indexes are neither warmed nor on disk. Where the cache is short, they are evicted and created again.
- Parquet directories have no bounds of keys, and so no indexes. Full joins and text keys have none either.
- The driver still creates the tasks that a small build side rules out.
