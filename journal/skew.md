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

The sample stage is the producer's own fragment over one in 32 of its splits or buckets. No answer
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

## Measurements

[docs/execution.md](../docs/execution.md) has the times. They settle less than was intended:

- The links between the machines were the bottleneck, so the hot join was no slower with the remedy
  off, and runs of one configuration differ by up to a factor of two or more.
- The rewrite of several `DISTINCT` aggregates costs uniform keys 109 CPU-seconds against 24, because a
  row for each value is larger than a set of values. Without it, the hot lake's query runs out of memory.
  Choosing between the two plans by a sample is not built.
- The budget for machines ended before windows, percentiles and top N per key were timed.

