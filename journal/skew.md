# Hot keys

## Problem

A hash shuffle gives all rows of a key to one task. With one shipper at 30% of the rows, a window, a
percentile or a join on `shipper_id` runs at the speed of one core, and a speculative copy is as slow.
A sorted result ran in one task whatever its keys.

## Where the decision is made

| Option | Verdict |
|---|---|
| The driver splits a large bucket among tasks, as Spark does | Not built. It needs no sample, but it cannot split a window or a sort, and it puts plan knowledge into the scheduler, its checkpoints and its fingerprints. |
| Each producer detects hot keys alone, and consumers fetch the matches on demand | Not built. Windows and sorts need boundaries that all producers share. |
| Write the shuffle, look at it, and shuffle again if it is skewed | Not built. A skewed query pays for two shuffles. |
| A sample stage and a one-task stage, whose output is broadcast | Chosen. The scheduler sees ordinary stages, and the sample is nondeterministic, so the existing fingerprint freezes the decision. |

The sample stage is the producer's own fragment over some of its splits or buckets. No answer
depends on what it finds, with the one exception under joins.

## Joins

- **Any buckets may run as one batch**, so two cells of a key can meet in one hash table, and its
  replicas would match twice. Adding the cell to the join keys would fix that, but every uniform join
  would lose DataFusion's single-key table. The consumer instead keeps the replicas of one cell.
- **A preserved side can be replicated** if the key is certain to exist on the other side: an unmatched
  replica is then simply dropped. The sample proves that, provided that the fragment is deterministic
  and the join has no other condition. This covers `shippers LEFT JOIN shipments` and full joins.
- **A hot row's cell comes from a hash of its other numeric columns**, so that a rerun agrees. Where
  those may be constant (there are none, or a join added them), a counter decides, and the stage is
  nondeterministic. Reporting determinism at run time would avoid both weaknesses, and is not built.
- **The output is no longer partitioned by hash.** A later join on the same keys reuses the cells. A
  later aggregate shuffles its partial states.

## Windows

The usual design adds a stage that summarises each range, and reads the hot rows twice. Here each
producer sends its own nearest rows and partial totals to the next range, and DataFusion's window runs
unchanged. Two mistakes were caught on paper: ranges that share a batch must be separate partitions,
and two ranges must break ties alike, or one row is the `lag` of two.

The analyst template groups by the window's key afterwards. DataFusion then uses an aggregate that
exploits the sorted input, and the splitter would have shuffled every row of the hot key to one task
again. Such an aggregate is now split as if its input had no order.

## Percentiles

Selecting among the values of a cell needs complete groups. `PartialReduce` may emit a group twice
under memory pressure, so it cannot be used. A sort of the partial states and an operator of our own
take its place.

## What failed

- **The first version sampled the `ORDER BY` of dashboard queries.** DataFusion estimates one group for
  each input row, so three rows were sorted in 178 ranges, with three more stages. The decision to add
  stages now assumes few groups, while the decision to broadcast still assumes many.
- **54% of the CPU time of a hot join was `memcmp` of zero bytes.** A join's cells have no order, so the
  range search compared empty rows, whose pointer dangles. The masked load is very slow on it.
- **Bucket sizes were estimated from row counts.** One row of a partial `array_agg` can be most of an
  output, so a bucket with 40% of the values measured 1.4 times the mean. List elements now count.
- **DataFusion stops partial aggregation** once 80% of the rows are new groups, which lets a key with
  a fifth of the rows through. The threshold is now 99%. This was read in its source, not measured.
- **The first version always used the counter.** That looked cheap, because outputs are rarely lost. On
  40 nodes with saturated links, one driver gave up 958 outputs in ten minutes with no node dead, and
  each loss restarted the consumers. A join without any hot key took 18 to 69 s, against 5 to 9 s.
- **A hash of all other columns was not enough**: after a join, they all depend on the key. The balance
  test showed a bucket of seven times the mean.
- **The aggregate above a window was first split only if its estimated input was large.** Two filters
  made 4.3 million rows look small, and one task sorted them all. The scanned bytes now decide.

## Balance

On 40 nodes, the largest task was first 4.8 times the median for the window, 2.6 for the join and 2.1
for the percentile. Each row adds to the one above.

| Change | Window | Join | Percentile |
|---|---|---|---|
| Cells go to the least loaded buckets, keys are hot from a quarter of a bucket, and windows sample two splits for each bucket | 1.5–1.8 | 1.2–1.3 | 1.1–1.2 |
| Four splits for each bucket, and no cell for a bucket that is full | 1.3–1.6 | 1.2–1.3 | 1.1–1.2 |

- **One split in 32 cannot divide a time range.** Files are clustered by time, so all bounds fell inside
  15 files, and each gap between those was one cell.
- **Choosing freely among all buckets broke a chain of joins.** A sample of buckets reads the first few,
  and had found the hot key only because its first cell was always in bucket 0. Each cell now chooses
  within its own range of buckets.
- **Balanced tasks were not enough.** Routing made the hot percentile cost 2.3 times the compute of the
  uniform one. Comparing integer prefixes instead of rows changed nothing: the time went to mispredicted
  branches, and the compiler turned a search of 128-bit integers into branches too. One pass over the
  batch for each step of the search brought it to 1.3 to 1.6. It is why that query misses the goal of 1.2.

## Each remedy's gain and cost

Each query uses one remedy that `--disable skew` turns off. The gain is the skewed tables' median time
without it over that with it, from [the runs of `861cac4`](earlier-memory-and-skew.md#a-hot-key) under load. The
cost is for uniform keys on the same cluster without load, at `0b79c5a`: medians of three alternating runs.

| Remedy | Query | Gain | Seconds, off / on | Compute seconds, off / on |
|---|---|---|---|---|
| Cells of a join | `hot_key_join` | 1.03 | 1.22 / 1.35 | 12.0 / 11.7 |
| The same, with no hot key | `fact_join` | 0.84 | 1.39 / 1.52 | 14.1 / 17.1 |
| Ranges of a window | `window` | 3.6 | 2.20 / 2.44 | 34.1 / 38.1 |
| Ranges of a percentile | `percentile` | 1.2 | 0.80 / 1.00 | 10.4 / 10.0 |
| Top N before the shuffle | `top_per_key` | 25 | 3.45 / 1.60 | 48.6 / 26.2 |
| Partitioning by group and value | `two_distinct` | Unfinished after 2 minutes without it | 1.81 / 2.57 | 27.0 / 47.4 |

- **A sample costs 0.1 to 0.25 s,** for its two extra stages.
- **The join's remedy gains no time at this size.** Probing 15 million rows of one key is cheap, and their
  packed pages are small ([shuffle.md](shuffle.md)). It keeps the largest task from growing with the table.
- **Several `DISTINCT` aggregates cost uniform keys 1.8 times the compute.** An earlier run, with
  unpacked pages on saturated links, gave 4.5 times the CPU time. The rest is DataFusion's grouping by
  several columns: 125 ns a row even in a small table, against 180, so partitioning it for the CPU's caches
  was dropped. Choosing sets of values by a sample was rejected, because a key that the sample missed would
  exhaust memory.
- **Partial aggregation, the broadcast join, the sort in ranges and the rewrite of one `DISTINCT`** have no
  switch, and were not measured alone.

A first attempt, on five machines of eight nodes, showed nothing: one tunnel for eight nodes limited
every query, with or without a hot key.

## With every key treated as hot

```sh
python -m shoal_verify --modes forced-skew --suites logic generated tpch tpcds --count 3000 --seed 5
SHOAL_TEST_SWITCH=force-skew,shuffle-joins python -m shoal_faults --nodes 12 --duration 900 --seed 1
```

At `861cac4`, all 424 SQL records, 2,998 generated queries (two more were skipped), TPC-H and TPC-DS agree. TPC-DS ran
on eight cores. On four shared cores its query 72 failed once, probably at the timeout of 120 s: it
shuffles 21 GiB in this mode, and took 96 s there when repeated.

The fault suite found no violation in 3,759 accepted queries, with 363 takeovers. Of the 3,568 that
count towards its success share, one failed, with `58030`.

The [measured ratios](earlier-memory-and-skew.md#a-hot-key) of skewed to uniform vary with the bursts of
dashboards. A series on a build shortly before `861cac4` had 1.36 for `group_by`, 1.28 for `window`, and 1.20 for
`hot_key_join` and `percentile`.
