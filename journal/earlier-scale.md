# Scale at earlier commits

Every figure is **measured on real processes** with [shoal-bench](../docs/contributing/shoal-bench.md), at `e08731e` unless
its section names another commit. [sizing.md](../docs/sizing.md) extrapolates from them.

The runs used virtual machines of 8 cores and 32 GiB, and one more for the stand-in and the load driver.
Their network is a tunnel that uses the same cores, and their speeds differ by up to 2x. The store had the `s3`
profile, with 5 partitions in each bucket. A change was committed every 3 s. DuckDB confirmed every answer,
those of the warm-up included. Each command ran once for each seed.

In the runs with `$COMMON`, `shipments` has over 1.5 million files, which are
[aliases](../docs/contributing/freight-lake.md#aliases) of about 2,000 objects, and a compaction every 30 s.

```sh
COMMON="--shoal ./shoal --stand-in HOST:9000 --replicas --ramp-up
  --days 4 --files-per-day 4 --compact-every 10 --rate 1920 --analyst-rate 80"
LAKE="--shipments 11800000 --aliases 186 --history-days 2013"
TARGET="$COMMON $LAKE --machines 58 --nodes 400 --threads 1 --pin --memory-limit 6GiB"
```

## The target run

400 nodes have one core each, and `taskset` leaves one core of each machine to
its tunnel. After five healthy minutes, 20 nodes run at a tenth of their speed, a different 20 every
45 s, and one node is killed and replaced each minute.

```sh
shoal-bench run $TARGET --warm-up 120s --duration 15m --slow-nodes 20 --slow-from 5m \
  --kill-every 60s --kill-from 5m --replace-killed
```

![Dashboard p99 over time on 400 nodes](earlier-scale-p99.svg)

| Measure | Value | Target |
|---|---|---|
| Never-repeating queries a minute | 1,933 dashboard and 82 analyst | 2,000 |
| Wrong or failed; refused | 0; 25 of 30,227, 9 of them while healthy. The warm-up refused 155 of 2,760 | None wrong |
| Winning tasks a minute | 5.27 million, shuffle buckets included. **Scans alone, an estimated 3.3 million, miss the target** | 4 million |
| Dashboard p99 while healthy, and in the worst healthy window | 1,599, 1,770 ms | |
| Dashboard p99 in the worst window | 1,928 ms | Under 3 s. **The goal of 1 s is missed** |
| The ratio of that to the healthy p99 | 1.21; 1.04 in the median window with faults | 1.5. **The goal of 1.2 is missed** in 2 of 541 windows |
| Dashboard p50, p99, slowest answer over the ten minutes of faults | 546, 1,721, 2,958 ms | |
| p99 of whole refreshes, of the driver's dispatch lag | 2,145, 3 ms | |
| Analysts' p99, maximum | 1,602, 1,932 ms | 99% under 60 s |
| Ledger writes a query | 2.07, and 0.16 hedges | At most 5 |
| Rows a query, a scan task | 1.4 billion, about 850,000 | |
| CPU a query, of the median scan task | 6.7 s, 2.68 ms. Counting the buckets, the median is 1.86 ms | 2 ms |
| The control threads' CPU a task, over two healthy minutes | 150 µs | **The goal of 10 µs is missed** |
| Cores in use, from the kernel's counters: nodes, stand-in, its replicas, driver | 224 of 400, 0.5, 1.5, 0.1 | |
| The same for the whole machines | 261 of 464, and 7 lost to the hypervisor | |
| Cache hits: columns, footers | 99.3%, 98.9% | |
| Store reads, writes and listings a second | 3,400, 98 | |

The worst window starts 19 s after the first fault. One panel, a distinct count, has a median of 1,066 ms; the other
seven have 360 to 610 ms. **That panel, the p99 and the CPU time [were lower at `67c5173`](target-run.md).**
A scan task reads a [group of files](../docs/tables.md#tasks), and most shuffle buckets are empty. Analysts read 744
or 1,488 files of only 1,000 rows.

The hypervisor showed 54% CPU use; that is one sample of a median over 73 machines, 58 of them these.
The memory limits add up to more than a machine has: nodes had 2.3 GiB resident on average.

### Capacity, and the mitigations off

Measured at `861cac4`, where a query took 5.5 s of CPU.

```sh
shoal-bench run $TARGET --warm-up 100s --steps 45s@1.5,45s@2
shoal-bench run $TARGET --warm-up 80s --duration 105s --slow-nodes 20 --slow-from 60s --kill-at 90s \
  --replace-killed --timeout 20s -- --disable stealing,speculation,avoidance,hedging,warming
```

| Run | Dashboards |
|---|---|
| 2,805 a minute | p99 1,150 ms; none refused |
| 3,755 a minute | p99 of the admitted 1,545 ms; 0.85% refused |
| Mitigations off, the minute before the faults | p50 849 ms; over 1% refused, so p99 is infinite |
| Mitigations off, with the faults | Over half refused or timed out |

Capacity allows 1% of refusals, so it was about 3,750 a minute, and the target run's load about 51% of
that. No higher rate was tried. A query now takes more CPU, so expect a lower capacity.

## 1,000 nodes

20 nodes share each machine. They start together on an empty ledger, and 100
are killed at once after five minutes. Tasks have 50,000 rows.

```sh
shoal-bench run $COMMON --machines 50 --nodes 1000 --threads 1 --memory-limit 1400MiB \
  --shipments 800000 --aliases 225 --history-days 1670 \
  --warm-up 70s --duration 320s --kill-at 300s --kill-count 100 --timeout 30s
```

| Measure | Value |
|---|---|
| From start until every node knows all 1,000 | 6.2 s |
| Queries a minute | 1,936 dashboard and 87 analyst |
| Refused, failed or wrong | 0 of 12,466, warm-up included. 64 met a broken connection and were answered elsewhere |
| Dashboard p99 before the kill, in the worst window | 475, 560 ms |
| Dashboard p50, maximum | 273, 766 ms |
| Cores in use by nodes | 63 of 400 |

The load continued for 20 s after the kill.

## Overload and rolling restarts

40 one-thread nodes run the first benchmark on a smaller lake, where a query takes 0.7 CPU-seconds. Each seed had
its own machines. [scheduling.md](earlier-scheduling.md#capacity-and-overload) has the mixed benchmark under overload.

```sh
FORTY="--shoal ./shoal --stand-in HOST:9000 --replicas --machines 5 --nodes 40 --threads 1 --pin
  --memory-limit 3GiB --shipments 3700000 --days 4 --files-per-day 1 --lake-seed 12 --aliases 54
  --history-days 20 --history-file-rows 4000 --ramp-up --warm-up 48s --timeout 20s --seed 1"
shoal-bench run $FORTY --refusal-retries 3 --rate 1180 --burst-every 3s \
  --steps 60s@1,30s@2.86,30s@7.15,30s@14.3,9s@1
shoal-bench run $FORTY --refusal-retries 3 --rate 1540 \
  --steps 30s@1,3s@2.86,9s@1,3s@7.15,9s@1,3s@14.3,9s@1,30s@2.86,30s@7.15,30s@14.3,10s@1
shoal-bench run $FORTY --rate 1170 --restart-every 2s --restart-from 5s --duration 90s
```

Searches in steps of 30 s gave capacities of 1,685 and 1,369 a minute with synchronised refreshes; the table uses
the higher. With Poisson arrivals, seed 2 gave a nominal 2,200, in a step that happened to offer 1,920.

| Arrivals | Load | Admitted p99 in ms, seeds 1 and 2 | Goodput, of capacity | Refusal p99 in ms |
|---|---|---|---|---|
| Synchronised | 0.7x | 1,691, 1,859 | Nothing refused | |
| | 2x | 2,568, 2,458 | 107%, 119% | 275, 342 |
| | 5x | 2,442, 2,539 | 110%, 109% | 389, 446 |
| | 10x | 2,551, 2,494 | 94%, 97% | 704, 748 |
| Poisson | 0.7x | 1,524, 983 | Nothing refused | |
| | 2x | 2,171, 2,206 | 129%, 123% | 157, 172 |
| | 5x | 2,135, 2,209 | 138%, 133% | 136, 153 |
| | 10x | 2,351, 2,300 | 125%, 113% | 166, 178 |
| A spike of 3 s | 2x | 2,178, 2,284 | 102%, 97% | 123, 103 |
| | 5x | 2,521, 2,586 | 100%, 94% | 96, 108 |
| | 10x | 2,560, **3,163** | 103%, 85% | 125, 165 |

**The bold figure misses the limit of 3 s.** A spike admits only 146 to 189 queries. No admitted query failed, every
refusal was the busy error, and the last one came within 3 s of an overload's end. **The goals of a p99 within 1.2x of
that at 0.7x, and of refusals within 10 ms, are missed.** Goodput can exceed capacity, which allows only 1% of refusals.

The rolling restarts failed no accepted query. They refused 14 of 1,864 and 6 of 1,648 dashboard queries, and the
admitted p99 was 2,058 and 1,993 ms.

## Repeating dashboards on fewer cores

40 dashboards repeat on the target run's lake at 2,000 queries a minute, and one node is killed.
**Both sizes miss the target,** which is a p99 under 3 s in every window on at most 100 cores.

```sh
shoal-bench run $COMMON $LAKE --workload repeating --machines 12 --nodes 24 --threads 4 --pin \
  --memory-limit 14GiB --warm-up 240s --duration 180s --kill-at 90s
```

| Cores | Dashboard queries refused | Admitted p50, p99 | CPU an answer | Rows read an answer | CPU use |
|---|---|---|---|---|---|
| 96 | **30%** | 356, 2,694 ms | 2.0 s | 270 million | 52% |
| 40, with `--machines 5 --nodes 10` | **78%** | 297, 4,313 ms | 2.6 s | 290 million | 56% |

No admitted query failed. On 96 cores, 57% of the lookups in [the result index](../docs/caching.md#the-result-index) were hits
and 17% were declined. Six panels had a median of 0.3 s, the top shippers 1.2 s and the distinct count 1.9 s. Over half
of the distinct counts were refused, so the CPU time understates the cost of the offered load.

## A cold start

The mixed benchmark's reference cluster gets its full load from the first second. The target is that every window from
60 s on has a p99 under 3 s. **Both workloads miss it,** because over 1% is refused long after the start.

```sh
shoal-bench run --shoal ./shoal --stand-in HOST:9000 --replicas --mixed --shipments 60000000 --machines 10 \
  --nodes 20 --threads 4 --pin --memory-limit 12GiB --warm-up 0s --duration 180s --timeout 60s
```

| `--workload` | Dashboard queries refused: first 10 s, whole run | Admitted p99 | Windows under 3 s |
|---|---|---|---|
| `never-repeating` | 37%, 3.9% | 2,540 ms | Those that start at 21 to 105 s. The last 20 s refused 12% |
| `repeating` | 42%, 11% | 3,518 ms | None |

## Planning

One node on one of those machines, with the same table and store profile, at `ae25fbe`. Times come
from the [query log](../docs/operations.md) and from `shoal_catalog_scan_planning_microseconds_total`.

| Case | Planning, median | Of that, pruning and splits |
|---|---|---|
| Warm, 4,500 files selected by time | 5.1 ms | 1.0 ms |
| Warm, all 7,533 manifests searched for one `shipment_id` | 12 ms | 9 ms |
| Dashboards on a lake of 2,000 files, without commits | | 0.46 ms (mean) |

A new node answered its first query, of 900 files, in 0.5, 0.8 and 1.9 s.
A first query that prunes no manifest takes 12 s. The index of
the whole table is then 815 MB, and the process has 1.7 GB resident.

## The target run at `b30e00e9`

The same command as above.

| Measure | Value | Target |
|---|---|---|
| Queries a minute | 1,933 dashboard and 82 analyst | 2,000 |
| Wrong; failed; refused | 0, by DuckDB on every answer; 0; 13 of 30,227. The warm-up refused 163 dashboard queries | None wrong |
| Dashboard p99 in the worst window, which is the first | **5.2 s** | Under 3 s |
| Dashboard p99 of the five healthy minutes | **4.1 s** | |
| p99 of the answers in each healthy minute | **4.8**, 1.9, 1.7, **4.2** and 1.6 s | |
| The same in each of the ten minutes of faults | 1.5 to 2.6 s | |
| Dashboard p50; p99 of whole refreshes | 0.77 s; 4.4 s | |
| Analysts' p99, maximum | 3.4 s, 4.9 s | 99% under 60 s |
| From start until every node knows all 400 | 4.8 s | |
| Tasks, rows and ledger writes a query | 2,625; 1.3 billion; 2.1 | |
| CPU a query, and of the median scan task | 5.6 s; 2.7 ms | |
| Cores in use: nodes, stand-in, its replicas, driver | 187 of 400, 0.7, 1.2, 0.1 | |
| Cache hits: columns, footers | 99.3%, 98.9% | |

The 200 slowest queries spent most of their time waiting for the catalog and for a node to claim their tasks. The cause was not found.
The machines share their hosts, and other benchmarks were starting or being checked on up to 77 more of them during the healthy minutes.
The time that the hypervisor took was not recorded, so the run does not show whether the engine or the machines caused the miss.
