# Benchmarks of earlier commits

Each section names its commit. [Benchmarks](../docs/measurements/benchmarks.md) has the current figures.

## The mixed benchmark

These figures compare commit `e08731e` with version 0.1.0 (commit `5fd0dc3`), on virtual machines with 8 AMD EPYC
cores. Their network is a tunnel that shares those cores, and their speed varies by up to a factor of 2. Three
figures in a cell are seeds 1, 2 and 3, for which the builds ran in turn. **Bold figures miss their target.**

### Capacity

[The reference cluster](../docs/contributing/mixed-benchmark.md#the-load) has 80 cores. Its lake has 60 million shipments,
370 million events and 57 million invoices, in 8.5 GB. DuckDB averages 2.2 CPU-seconds a panel on it.

The never-repeating capacity is between 1,550 and 1,800 dashboard queries a minute. That misses the targets of
2,000 and of three times 0.1.0. Every run has `--ramp-up --timeout 60s`.

| Run | Offered a minute | Refused | Admitted p50, p99 | CPU used |
|---|---|---|---|---|
| `--rate 1550 --warm-up 90s --duration 90s --seed 2` | 1,556 | None | 0.31, 1.9 s | 37% |
| `--rate 1500 --warm-up 90s --check-sample 500`, step `70s@1` | 1,545 | None | 0.29, 1.8 s | 50% over all steps |
| Step `70s@1.2` | 1,800 | **2%** | 0.34, 2.5 s | |
| Step `70s@1.4` | 2,037 | **12%** | 0.37, 2.5 s | |
| Step `70s@1.7` | 2,540 | 17% | 0.39, 2.3 s | |
| Step `70s@2` | 3,054 | 17% | 0.39, 2.2 s | |
| `--workload repeating --warm-up 60s --duration 70s` | 1,920 | 0.8% | 0.31, 2.6 s; **3.1 s** with the refusals | 36% |

The steps also refused 154 of 648 analysts' queries. The first run's check failed because DuckDB ran out of disk
for 8 of 3,977 answers. Checked again on another machine, those matched too.

Version 0.1.0 misses 3 s even at 126 a minute, so a closed loop stands in for its capacity:
`--clients 24 --rate 100000 --warm-up 60s --duration 70s --check-sample 500`.

| Build | Dashboard answers a minute | Refused queries | Admitted p99, s | CPU-seconds a query | CPU used |
|---|---|---|---|---|---|
| `e08731e` | 1,841, 1,878, 1,496 | 1, 0, 1 | 2.3, 2.4, 2.9 | 1.3, 1.2, 1.4 | 46% to 50% |
| 0.1.0 | 721, 777, 725 | None | 6.0, 6.0, 6.2 | 4.3, 3.6, 4.0 | 59% to 63% |
| Ratio | **2.6, 2.4, 2.1** | | | | |

### Throughput against Trino

```sh
python -m shoal_peers --trino target/trino --trino-warm-up-seconds 150 --query-count 160 --memory-gib 36 -- --mixed
```

One Shoal node and [Trino 434](#versions-and-settings) ran the panels in turn, three times, from 16 clients in a closed loop. They had one
machine of 32 cores and 18 million shipments, without analysts, commits or store faults.

| Engine | Queries a minute: median (range) | CPU-seconds a query |
|---|---|---|
| Shoal | 4,345 (4,144–4,847) | 0.18 |
| Trino | 319 (283–359) | 4.39 |

The ratio of 13.6 is one of throughput, not of capacity under 3 s, and may overstate the gap. Shoal's runs lasted
only 2 s. Trino was still getting faster, had no statistics from `ANALYZE`, and shared the machine with a browser
test. Its percentiles are approximate and were not checked.

### CPU against DuckDB and ClickHouse

[CPU by template](../docs/contributing/mixed-benchmark.md#cpu-by-template) on the dense lake, at commit `1f21af90` with the change of `880c6781`. Three nodes of four threads and 4 GiB
shared four cores of a busy machine with DuckDB 2.0.1, so single templates vary by a factor of 2. Each row is one run, with two or three measured rounds in which the engines alternate.

```sh
python -m shoal_panels --lake LAKE --nodes 3 --memory-limit 4GiB --by-template --warm-up-rounds 5 --peers duckdb-storage
```

| Against DuckDB on its own storage | Geometric mean (target 0.35) | Worst templates (target 1) |
|---|---|---|
| The 32 panels | 0.29 | **1.70** `grafana_carrier_totals`; 0.75 `looker_shipment_details` |
| The second set, which nothing was tuned to | **0.38** | **2.82** `superset_raw_exceptions`, 26 ms against 9; **1.72** `tableau_filter_domain` |

Against ClickHouse 26.12 on MergeTree tables, the 32 panels have a geometric mean of 0.13, and the worst has 0.95 (`grafana_delay_log`). ClickHouse ran on the same
cores at another time, with other parameters, and its answers were not checked.

The nine panels that have single-threaded prototypes took 1.7 to 3.7 times as long as those, which ran on another CPU. The target is 3:

| Panel, longest range | CPU ms | Prototype | Ratio |
|---|--:|--:|--:|
| Top shippers | 146 | 87 | 1.7 |
| Invoiced margin | 118 | 62 | 1.9 |
| Industry ranking | 170 | 85 | 2.0 |
| Delays by carrier | 337 | 165 | 2.0 |
| Percentiles | 397 | 138, extrapolated from a smaller lake | 2.9 |
| Shipper mean | 551 | 184 | 3.0 |
| Distinct customers | 600 | 177, extrapolated | **3.4** |
| Top lanes | 433 | 124 | **3.5** |
| Latest event | 811 | 218 | **3.7** |

The remaining figures of this section and the next are from `e08731e`, with six nodes of 8 GiB on one machine and 18 million shipments. The analysts' queries took 0.64 to 0.67
times the CPU of DuckDB on Parquet.

In one run of `--best-plan`, four joins with misleading statistics took 1.0, 1.0, 1.1 and **2.5** times as long as
their best fixed plans. The last is `misleading_expression`, with 47 ms against 19. The target is 1.5.

With 1, 8 and 32 threads a node, the stages of a panel write 6.1, 6.3 and 6.3 MiB on average, in **10, 22 and 28**
outputs. Neither should grow.

### Caches

[These ratios of CPU time](../docs/contributing/mixed-benchmark.md#caches) are from the same six nodes. [Scans](../docs/measurements/scans.md) has later figures for the disk and for no caches.

| Ratio | Target | Geometric mean | Worst template |
|---|---|---|---|
| A refresh to a never-repeating query | 0.25 | **0.58, 0.60, 0.59**; easy panels 0.48, hard ones 0.88 | 1.9, 2.0, 1.9 |
| A refresh over 30 days to one over 3, for four panels with dimension joins | 2 | 1.04, 1.38, 0.81 | 1.7, **3.5**, 1.2 |
| 200 MiB of memory cache and a disk, to all in memory | 2 | **2.5, 2.7, 2.7**; easy panels 3.9, hard ones 1.3 | 9.1, 16.1, 10.6 |
| No caches to DuckDB | 1 | **1.31, 1.27, 1.32** | 4.2, 3.4, 4.1 |
| A never-repeating query with `shoal.fragment_cache` on to off | 1.05 | 1.02, 1.01, 1.04 | 1.3, 1.5, 3.5; another one each time |

A refresh runs before its never-repeating counterpart, so it pays for reading the new files. A node with all in
memory had 2.2 to 3.1 GiB resident. For the last row, each query ran with both settings on one cluster, in
alternating order, after four warm-up rounds.

## TPC-H

Commit `e08731e` at scale factor 10, with `--engines duckdb-parquet,shoal --measures tpch` for [shoal_peers](../docs/contributing/peers.md).
One warm node had 8 pinned cores of a 32-core AMD EPYC virtual machine. Times are medians of three runs, and
DuckDB's runs all came first. The targets are 1.0, and 2.5 for any query.

| Query | Shoal, s | DuckDB on Parquet, s | Ratio |
|---|---|---|---|
| Geometric mean (range) | 0.41 (0.39–0.43) | 0.67 (0.66–0.68) | 0.61 |
| Q1 | 0.65 | 0.87 | 0.75 |
| Q2 | 0.27 | 0.25 | 1.07 |
| Q3 | 0.44 | 0.69 | 0.64 |
| Q4 | 0.40 | 0.42 | 0.94 |
| Q5 | 0.33 | 0.92 | 0.36 |
| Q6 | 0.15 | 0.35 | 0.44 |
| Q7 | 0.66 | 0.88 | 0.75 |
| Q8 | 0.30 | 1.07 | 0.28 |
| Q9 | 1.43 | 2.04 | 0.70 |
| Q10 | 0.67 | 0.93 | 0.72 |
| Q11 | 0.19 | 0.27 | 0.72 |
| Q12 | 0.21 | 0.48 | 0.44 |
| Q13 | 0.79 | 1.33 | 0.59 |
| Q14 | 0.28 | 0.70 | 0.40 |
| Q15 | 0.24 | 0.62 | 0.38 |
| Q16 | 0.43 | 0.28 | 1.57 |
| Q17 | 0.32 | 0.86 | 0.37 |
| Q18 | 1.09 | 0.97 | 1.13 |
| Q19 | 0.42 | 0.69 | 0.60 |
| Q20 | 0.24 | 0.75 | 0.32 |
| Q21 | 1.18 | 2.39 | 0.49 |
| Q22 | 0.26 | 0.26 | 1.00 |

## Against Trino and DuckDB

```sh
cargo xtask setup && cargo build --release
micromamba create -p target/trino -c conda-forge trino-server=434
SHOAL_BIN_DIR=target/release target/venv/bin/python -m shoal_peers --trino target/trino \
  -- --shipments 6000000 --files-per-day 2
```

These figures are from one run of [that command](../docs/contributing/peers.md), which took 108 minutes on a virtual machine
with 8 AMD EPYC cores and 32 GiB. Shoal was at commit `51bbc6b`, and the comparison's scripts at
`9bf5da3`. A dashboard query reads 1.5 million rows. The lake is this small so that Trino can meet
3 s: on the default lake it cannot at any rate. CPU and TPC-H figures are medians of three runs. A
capacity is one search, to within 10%, in steps of at least 60 s.

| Measure | Shoal, warm | Cold | Cache of a tenth | No caches | Trino NONE | Trino TASK | DuckDB, Parquet | DuckDB, storage |
|---|---|---|---|---|---|---|---|---|
| Capacity, never-repeating, queries a minute | 14,810 | 14,810 | 3,612 | | 360 | 88 | | |
| Capacity, repeating, queries a minute | 14,810 | 14,810 | 3,612 | | 329 | 80 | | |
| CPU per dashboard query, ms | 20.5 | 26.7 | 62.6 | 139 | 599 | 690 | 172 | 42.1 |
| Worst-window p99 at half of capacity, ms | 348 | 272 | 671 | | | | | |
| TPC-H at scale factor 10, geometric mean, s | 0.71 | 1.76 | 1.51 | | 2.92 | 3.25 | 0.53 | 0.17 |

| Ratio | Goal | Warm | Cold | Cache of a tenth | No caches |
|---|---|---|---|---|---|
| Never-repeating capacity to Trino NONE's | 10 | **41** | 41 | 10 | |
| Repeating capacity to Trino NONE's | 50 | **45** | 45 | 11 | |
| CPU to DuckDB's on Parquet | 0.5; 1 without caches | **0.12** | 0.16 | 0.36 | **0.81** |
| CPU to DuckDB's on its storage | | 0.49 | 0.63 | 1.5 | 3.3 |
| TPC-H speed to Trino NONE's | 3 | **4.1** | 1.7 | 1.9 | |

A cold run starts empty and fills its caches within seconds. During the warm searches, the stand-in and
the load driver used 0.9 of the 8 cores. Trino's steps hold only about 200 to 500 queries, so one burst
of refreshes can decide them. Its throughput from 16 clients, at any latency, was 715 queries a minute
under NONE and 610 under TASK.

### Larger lakes

Commit `861cac4`, with `--measures cpu --query-count 96` on the default lake, where a query reads 5
million rows in 530 files:

| Measure | Shoal, warm | Cold | Cache of a tenth | No caches | Trino NONE | DuckDB, Parquet | DuckDB, storage |
|---|---|---|---|---|---|---|---|
| CPU per dashboard query, ms | 62 | 83 | 332 | 572 | 4,520 | 800 | 109 |
| Queries a minute from 16 clients | 5,046 | 3,416 | 919 | 571 | 96 | 593 | 4,351 |

With a cache of a tenth and `--step-queries 1000`, the never-repeating capacity there is 722 queries a
minute, 7.6 times Trino's throughput.

With `--query-count 48 -- --shipments 100000000`, a query reads 25 million rows. Warm, it takes 120 ms
of CPU, the never-repeating capacity is 2,415 queries a minute, and the p99 at half of it is 609 ms.

### Where Shoal loses

- **TPC-H against DuckDB on its own storage,** which was 4.3 times faster and won [every query](peer-comparison.md#tpc-h-at-51bbc6b-in-seconds).
  Only the comparison on Parquet was [repeated at `e08731e`](#tpc-h).
- **When the hot data does not fit in memory**, a dashboard query costs 3 to 5 times more, and 1.5 to
  3 times what it costs DuckDB on its own storage.
- **Repeating dashboards miss their goal.** The fragment cache halves the rows scanned on the small
  lake, but planning and messages remain. At 16,400 queries a minute the node refused 3% of them.
- **The p99 at half of capacity misses 500 ms** with a cache of a tenth, and at 100 million rows. There
  a refresh occupies all 8 cores for 120 ms, and the tail is three or four refreshes that arrive
  together, plus the store's latency.

### Versions and settings

| Engine | Settings |
|---|---|
| `shoal` | One node of 8 threads, `--memory-limit 24GiB`, no disk cache, the ledger on the stand-in |
| `shoal-cold` | A new cluster for each run, capacity step and TPC-H query, measured from its first query. Its capacity is searched downwards from the warm one |
| `shoal-small-cache` | `--memory-cache-limit` is a tenth of the compressed bytes that the queries touch. [Concurrent scans](../docs/caching.md#concurrent-scans) share what they hold, outside that limit |
| `shoal-no-cache` | `--test-switch no-caches`: no footer, column or result is cached, and scans share no file or column |
| `trino-none`, `trino-task` | Trino 434 on Java 17, as one process, with that retry policy: a 24 GiB heap, 16 worker threads per core, exchanges on the local disk, `ANALYZE` on TPC-H, and a warm-up at saturation. [trino_engine.py](../python/shoal_peers/trino_engine.py) has every property |
| `duckdb-parquet` | DuckDB 2.0.1 on local files, already pruned to the time range, with its footer and file caches on |
| `duckdb-storage` | The same rows in a DuckDB database file |

Shoal and Trino read through the [stand-in](../docs/contributing/store.md)'s `s3` profile, which shares their cores, as
does the load driver.

These differences favour Trino:

- No snapshots land while it runs. Shoal's open-loop runs get a commit every 3 s.
- The stand-in's stalls and failed requests are off for it, and on for Shoal. Under retry policy
  NONE, one truncated response fails its query.
- It writes no ledger, and it rejects one of the eight analyst templates, an exact percentile.
- It rounds quotients of decimals, so those TPC-H columns are compared to 0.5%.

One favours Shoal: 434, the version on conda-forge, caches neither data nor Iceberg metadata, and
later versions can cache both. Compare it with the column without caches too. The
[journal](peer-comparison.md) lists the tuning that was tried.

## The first benchmark against 0.1.0

Commit `e08731e` and version 0.1.0 ran in turn on one virtual machine with 8 AMD EPYC cores, which the nodes share
with the stand-in and the load driver.

### One node's capacity

```sh
shoal-bench run --shoal target/release/shoal --nodes 1 --threads 8 --memory-limit 24GiB \
  --shipments 6000000 --files-per-day 2 --ramp-up --search-capacity --rate 14000 --search-factor 1.2 \
  --duration 30s --check-sample 500 --timeout 20s --seed 1  # 2, 3
```

| Build | Capacity, queries a minute | Refused at 14,000 | Admitted p99 at 14,000, s |
|---|---|---|---|
| `e08731e` | **11,666**, 14,000, 11,666 | 4%, none, 20% | 3.6, 1.1, 4.2 |
| 0.1.0 | 14,000, 14,000, 11,666 | 0.1%, none, 1.5% | 1.6, 0.5, 1.8 |

Near saturation, `e08731e` is slower than 0.1.0 with every seed.

### A small cluster started cold

The default lake has 20 million shipments in 2,000 files. Figures in parentheses are those of 0.1.0.

```sh
shoal-bench run --shoal target/release/shoal --nodes 8 --threads 1 --memory-limit 2GiB \
  --rate 2000 --warm-up 0s --duration 75s --seed 1
```

| Seed | Dashboard queries a minute | Refused | p50, ms | p99 of the worst window, ms | CPU per query, ms |
|---|---|---|---|---|---|
| 1 | 2,163 | **41 of 2,704** (0) | 193 (189) | **Infinite**; 1,154 for all admitted queries (412) | 91 (79) |
| 2 | 1,818 | 0 (0) | 166 (171) | 341 (312) | 72 (71) |
| 3 | 2,125 | 0 (0) | 194 (198) | 430 (413) | 83 (81) |
| 1, on another machine | 2,163 | 0 (0) | 200 (169) | 436 (352) | 83 (66) |

The run with refusals was the first on a new virtual machine.

## The gain over the baseline

The same kind of machine, lake and nodes, at a rate that the baseline sustains: `--rate 320 --analyst-rate 4
--warm-up 15s --duration 45s`. The two builds ran in turn, with seeds 1, 2 and 3. A run has only 187
to 276 queries, so its p99 is close to its maximum.

| Build | CPU per query, ms | p50, ms | p99, ms |
|---|---|---|---|
| `143c3ce` | 639, 608, 555 | 717, 671, 620 | 2,748, 1,548, 1,719 |
| `861cac4` | **106, 116, 94** | 167, 165, 165 | **291, 307, 270** |

At this low rate, CPU per query includes a larger share of idle work and of reading new files. The
journal has each change's own gain, [warm](fused-scans.md) and [cold](cold-reads.md).

## Baseline

Later versions are measured against commit `143c3ce`: the whole architecture, untuned.

```sh
git checkout 143c3ce && cargo xtask setup && cargo build --release
target/release/shoal-bench run --shoal target/release/shoal \
  --nodes 16 --threads 2 --rate 1200 --duration 5m --kill-at 150s
```

One run on a virtual machine with 32 AMD EPYC cores, on the stand-in's `s3` profile, with 20 million
shipments in 2,000 files and never-repeating queries. One node is killed after 150 s.

| Measure | Value |
|---|---|
| Offered | 1,168 dashboard and 18 analyst queries a minute; 276 snapshots landed |
| Answered, and equal to DuckDB | 5,929 of 5,929 |
| Dashboard p99 in the worst window | **1,833 ms** |
| Dashboard p50, p99, maximum | 414, 1,508, 1,961 ms |
| p99 of whole refreshes, of analysts, of the driver's dispatch lag | 1,560, 2,194, 14 ms |
| CPU per query | **0.82 s** |
| Cores in use: nodes, stand-in, load driver | 16.3, 0.2, 0.1 |
| Per query | 626 tasks, 5.1 million rows, 49 MB, 2.2 ledger writes, 18.6 store requests |
| Queries driven by each node, all of which ran tasks | 382 or 383; 191 by the killed one |
| Stolen tasks leased, won | 237,383, 236,955 |
| Speculative tasks leased, won | 12,454, 2,940 |

![Dashboard p99 over time at the baseline](baseline-p99.svg)
