# Joins chosen at run time, and joins without a shuffle

## The problem

At `3aea8ae`, two panels that join facts shuffled 800 MB each on the reference cluster, and TPC-H 17 and 18
took three and four times DuckDB's CPU. A fact joined to its own aggregate by three keys was shuffled,
because the aggregate could have had as many groups as the fact has rows.

Figures are CPU milliseconds, the least of one to three warm runs, on one machine with three times more
runnable threads than cores. One build varied by up to 1.5 times, so only larger changes mean anything, and
other work on aggregation and allocation landed between the steps. Panels cover seven days (three for
`tableau_delays_by_carrier`) of 18 million shipments, on six nodes. TPC-H is at scale factor 10, on one node.

## Rooflines

| Work for a row | Limit | From profiles |
|---|---|---|
| Shuffle and join | 15 ns | 210 to 260 ns |
| Build from cached vectors, with dense keys | One random store and two copies of 5 bytes: 3 ns | About 15 ns, half of it the store, on each node |
| Probe by dense keys, read two attributes and aggregate | Three random loads: 5 ns | About 20 ns |

So a dozen nodes can each build a whole table for the price of shuffling it once.

## Choosing at run time

| Option | Verdict |
|---|---|
| Plan again on the driver | A later driver would need the planner and the catalog's state |
| One stage that joins or shuffles, by its input | The stages above it differ too, and its outputs would have two meanings |
| A whole plan for each outcome, with equal stages merged | Chosen. The splitter still makes one ordinary plan at a time, and the scheduler already ran only the stages that the result needs |

A result comes from one stage, and every plan is right whatever the counts, so a choice that changes after a
takeover only wastes work. The simulator draws samples that flip it, and catches a result that has outputs of
both plans. That took about 7,000 seeds, because checkpoints usually preserve the count. Merging equal stages also
runs a repeated subquery once.

## Each step

| Step | Query | Before | After |
|---|---|---|---|
| Measured choice, with a null-safe key beside `=` | `composite_text_key` | 2,199 | 272 |
| Measured choice, then a semi join by the small result | TPC-H 18 | 28,609 | 3,997 |
| Semi-join reduction | TPC-H 17, 2 | 17,306, 680 | 705, 135 |
| A costly source of a Bloom filter is stored, not repeated | TPC-H 21 | 10,187 | 5,755 |
| A build on each node, from vectors | `metabase_invoiced_margin`, `outer_join_with_filter` | 1,820, 1,844 | 562 to 842, 548 |
| The same for a build side that has a join | `tableau_delays_by_carrier` | 2,513 | 451 |
| A fused join without keys | `share_of_total`, `above_scalar_subquery` | 180, 208 | 76, 107 |
| A ranked bitmap for sparse keys | TPC-H 3, 5, 8 | 3,852, 4,429, 3,167 | 587, 663, 593 |

The probe of record batches, merged stages and the separate pass of the Bloom filter's loads were not measured apart.

## What failed, and wrong guesses

- **The side with the least total cost was the larger one.** The smaller had fewer splits, so fewer nodes
  would build. But the larger repeats its keys, and chains cost several times more. Only the smaller is built now.
- **Less CPU was not less time.** TPC-H 13 needed a third of the CPU and took 2.1 s against 0.9 s, because one
  thread filtered and built all orders. A build side may now have twice the probe's rows at most.
  On the loaded reference cluster, `metabase_invoiced_margin` over seven days built for 0.9 to 2.0 s on each of
  13 nodes, and took 2.4 to 2.8 s against 1.2 s shuffled. That led to a limit of about six million rows.
- **The first hash probe took 60 ns,** and made TPC-H 3 twice as costly as DataFusion's. Order keys arrive in
  order, and hashing them threw that locality away. A bitmap with ranks keeps it, in a sixteenth of an array's size.
- **Chains for a nested-loop join lost,** already with three rows: 322 against 269. The limit is two rows.
- **Joins by ranges of files** remain unbuilt. A file's IDs span three days, so a range is most of a panel's build side.
- **Two false errors from the new probe.** Its empty batches were followed by a division by zero in a `CASE` branch
  that no row took, which the logic suite caught. As a leaf, it hid the work table of a recursive query, which
  no suite caught.

## What is left

- A fact joined to its own aggregate of two million groups costs about as much as in DuckDB.
- One thread of each node builds a table, and a node that has not cached its columns reads them all.
- **The target of 1.5 times the best plan is missed.** `shoal_panels --best-plan` gave 1.0 to 2.1 times its CPU, and
  1.8 to 4.4 times its wall time, which is 30 to 70 ms in three of four cases. Each sample is one more stage in sequence.
- The bucket count and the order of joins still follow estimates.
