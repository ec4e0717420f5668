# The mixed benchmark

## Problem

Shoal used 0.12 times DuckDB's CPU on the first benchmark, whose eight panels all take the fused path
over one table. Panels as BI tools write them missed 3 s on a half-idle cluster. Tuning needed a
benchmark that shows this, fixed before any tuning began.

## Choices

**Templates are data.** A second set of panels has to be written independently, so they are TOML, and
one generator in Rust fills them in for both the load driver and the CPU comparison. Every scan of a
fact table has a uniform parameter. Otherwise the unfiltered side of a join would be a hit in the result
cache, and the never-repeating workload would partly repeat.

**Times are literals.** Metabase and Looker write `now()`, but the checker cannot know the instant
that the engine used. Their panels get the literals that it would have produced.

**The tables keep their generators.** The mixed lake differs in cardinalities, a permutation of the IDs,
outliers and its file layout. The first benchmark's data files, whose names are hashes of their content,
and 500 of its queries were compared with those of `5fd0dc3`: they are identical. Events stay partitioned
by their shipment's day, so a filter on `event_at` has only column bounds to prune by.

**32 days.** The longest range is 30 days, and a day of 60 million shipments must still fill a file of
64 MB. History files have 63 to 141 MB, so they cover only the low end of the intended 64 MB to 1 GB.
Invoices needed two columns of random references to get there. With 18 million shipments, the files are
three tenths of that.

**The checker reads Parquet in place.** The first checker loads every version of every file, which would
be 490 million rows on each machine. Here a snapshot is a view, and deletes are anti-joins with the files
that the commit log names, so the reference still reads no Iceberg metadata. DuckDB averages 2.2
CPU-seconds a panel on the reference lake, so the nodes' machines share the check.

**The generated lake has no deletes.** They arrive with the live changes. In the comparison of CPU time
they would charge DuckDB for anti-joins that an Iceberg reader does not need.

## What failed

**DuckDB without pruning.** The first comparison gave DuckDB all 174 files of a table, on the assumption
that cached footers made that free. On a busy machine, a query over an empty range took 60 to 100 ms of
CPU, with or without the file cache and its validation. With three seeds on one virtual machine, the
geometric mean for `5fd0dc3` was 0.39, 0.45 and 0.43. Without the partitions after each range, it was 0.58,
0.53 and 0.51. Earlier partitions stay, because a template may need them: they are 30 files at most, unless
the range lies in the last two days. Between the two series, Shoal's own mean fell from about 590 ms to
270 ms. The cause was not found, so the series differ in more than pruning, and only ratios from one run
are worth comparing.

**A capacity for `5fd0dc3`.** Its p99 was over 3 s at 126 queries a minute, with under a sixth of the
cores busy. `grafana_latest_event` is 3% of the queries, and its median alone was 2.9 s. So the driver got
a closed loop, whose throughput stands in for the capacity. With 40 clients, 15% of the dashboards'
queries were still refused, and 665 a minute were answered. With 24, none was refused and 765 were answered.
Fewer clients were not tried. During the run at low rates, the driver's machine also measured DuckDB on
four threads; the dispatch lag stayed under 4 ms.

## What the comparison of `67c5173` with `5fd0dc3` shows

[earlier-benchmarks.md](earlier-benchmarks.md#the-mixed-benchmark) has the commands. Three figures are three seeds.

| Measure | `67c5173` | `5fd0dc3` |
|---|---|---|
| Closed loop, answers a minute | 1,547, 1,618, 1,313, with 15%, 16% and 4% refused | 761, 860, 764 |
| Its CPU-seconds a query | 1.6, 1.6, 1.9 | 3.8, 3.6, 4.2 |
| Repeating, 1,920 a minute: refused; admitted p99 | 17%; 2.2 s | 58%; 23.5 s |
| Never-repeating, 1,959 a minute | 37%; 3.1 s. After a lower step, 7%; 2.2 s | 65%; 15.0 s |
| Never-repeating, 1,224 and 1,519 a minute | None; 1.5 s, and 2%; 2.2 s | |
| CPU of the panels to DuckDB; the worst | 0.30, 0.29, 0.32; 1.5 to 1.9 | 0.47, 0.44, 0.51; 5.8 to 6.6 |
| The second set | 0.35, 0.34, 0.35; 5.6 to 6.7 | 0.48, 0.48, 0.47; 8.1 to 12.3 |
| Analysts' templates, with `--rounds 1` | 1.33, 1.28, 1.29; 1.7 to 2.3 | 1.88, 2.03, 1.98; 4.1 to 5.1 |
| Repeating to never-repeating | 0.76, 0.79, 0.82 | 0.87, 0.88, 0.94 |
| The first benchmark's cold start, worst p99 in ms | 981 (346 in a second run), 331, 420; none refused | 314 to 356 |

- **The hard panels decide the capacity.** They are 11 of 32 templates and 80% of the CPU. Stages that read a
  shuffle are DataFusion's operators, and a query fetches 45 MB on average.
- **Refusals begin at half of the CPU.** `5fd0dc3` queues instead, and reaches 61% to 71%. Whether the estimate of
  waiting work is too high or the tunnel is the limit was not determined.
- **A refresh has a floor of 45 to 90 ms of CPU on six nodes,** which is most of a simple panel's whole cost. The ratio
  of 0.56 in [refreshes.md](refreshes.md) predates the faster fused shapes. One profile of small panels had 7% in
  planning, 6% in decoding fragments and 17% in system calls. Every keyed aggregate is shuffled, however small.
- **TPC-H hardly moved.** On 8 pinned cores of a busy machine, one build after the other, its geometric mean at scale
  factor 10 was 0.58 to 0.59 s, against 0.61 to 0.64 s at `5fd0dc3` and DuckDB's 0.52 to 0.59 s. Q18 takes 4.1 times
  DuckDB's time, and Q17 2.8 times.

## What the comparison of `e08731e` with `5fd0dc3` shows

- **Capacity is not limited by CPU.** A query takes a third of the CPU time of `5fd0dc3`, but the closed loop leaves
  half of the cores idle, and the highest rate without refusals uses 37%. A query fetches 24 MB from peers.
- **The first benchmark lost capacity.** The cause was not found. On 400 nodes, its [distinct count](target-run.md) became slower.
- **The first run on a new virtual machine was the worst cold start** in both comparisons. The newer build ran first
  both times, so the machine's first use of its memory cannot be told from a regression. Alternate who starts.

**A wrong comparison of ranges.** With `--refresh --ranges 3d,30d`, twelve ratios of 30 days to 3 were between 0.39
and 1.11. The shorter range runs first, so it pays for the new files and deletes of both. With each range in a
run of its own, they were between 0.45 and 3.5, and those are reported. Each is a ratio of means of five refreshes.

**A check that failed without a wrong answer.** On one of ten machines, DuckDB's spill files filled 16 GB of free
disk, and eight answers got `reference_error`. The driver's report says only that the check failed: the
kind of each mismatch is in the output of the machine that found it.
