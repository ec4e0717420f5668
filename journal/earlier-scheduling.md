# Slow nodes, faults and overload at earlier commits

Unless a section names another method: [the mixed benchmark](../docs/contributing/mixed-benchmark.md) on real processes, with analysts, at `1442ca7` plus the
scheduler's commits up to `2615ebb`. The virtual machines have 8 AMD EPYC cores, of which their network tunnels use
about one, and their speeds differ by up to 2x. Every run has `--warm-up 60s --ramp-up`, and `--duration 180s`
unless stated. DuckDB checked **a sample** of 200 or 300 answers of each. Times are in ms, and bold figures miss
their target.

## Faults

The reference cluster at `--rate 1100`, about 60% of capacity. Each column is one seed on one set of machines.
A cell has the dashboards' p99, that of the worst window, and the ratio of the first to the healthy one. Nothing
was refused or failed. The targets are 3 s and 1.5x.

| `--slow-kind` | `cpu`, seed 1 | `peer-link`, seed 2 | `store-link`, seed 3 | `cpu` on 50 nodes of 8 threads, `--rate 5000` |
|---|---|---|---|---|
| Healthy | 1,650; 2,112 | 1,486; 2,176 | 1,296; 1,661 | 935; 1,197 |
| Slow nodes | 1,784; 2,407; 1.08x | 2,119; 2,963; 1.43x | 1,908; 2,258; 1.47x | |
| Stragglers | 2,041; 2,680; 1.24x | | | |
| Both, and kills | 2,501; 2,888; **1.52x** | 2,057; 2,603; 1.38x | 2,656; **3,386**; **2.05x** | 1,545; 1,696; **1.65x** |

| Fault | Options |
|---|---|
| Slow nodes | `--slow-nodes 1 --slow-from 0s --slow-move-every 30s`; 3 nodes of 50 |
| Stragglers | `--store-stragglers 0.01`, and the [build with stragglers](../docs/contributing/shoal-bench.md#faults) |
| Kills | `--kill-every 60s --replace-killed`. Arrivals are a Poisson process, so a kill meets no planned burst |

The three healthy runs judged no node slow, and the one on 50 nodes did so once. Most other runs had further
verdicts, such as 9 with stragglers alone, and 66 for 18 slowed nodes of the 50. They were not compared with
the machines' counters. Two panels that join facts are most of the slowest 2% of queries.

At `--rate 220`, without `--ramp-up`, 80 healthy seconds preceded 120 with a slow node. The worst window had 1.00,
1.09 and 1.19 times the healthy p99, for the three kinds in that order. These windows hold only about 220 samples.
**The check of the first of these runs failed.** Its output was not kept, so whether an answer was wrong is unknown.
At `e08731e`, two runs with the same seed and load, and one at 900 a minute, matched in about 5,000 checked answers.

Three nodes of 4 threads, with 18 million shipments, refuse 2% at 1,722 a minute. At `--rate 750` with one
slow node they refused nothing, and the worst window's p99 was 1,233, 1,439 and 2,259.

## Capacity and overload

The reference cluster's capacity is between 1,500 and 2,000 a minute. No admitted dashboard query failed.
Admission refuses costly panels first, so **the answers under overload are cheaper on average**. From 2,446 a
minute on, analysts are refused too, and under the higher loads some admitted ones exceed 60 s.

| Offered a minute | Seconds | Refused | Answered a minute | Admitted p50, p99 |
|---|---|---|---|---|
| 1,513 | 60 | None | 1,497 | 272, 1,602 |
| 2,043 | 60 | 4% | 1,948 | 400, 2,838 |
| 2,446 | 60 | 18% | 2,022 | 442, 2,542 |
| 3,648 | 90 | 15% | 3,077 | 436, 2,668 |
| 17,909 | 90 | 49% | 8,932 | 1,215, 2,143 |
| 17,990, with `--warm-up 0s` | 180 | 41% | 10,532 | 963, 2,060; **10,489** in the first 10 s |
| 1,835, only hard panels | 90 | 26% | 1,353 | 853, **3,208** |
| 8,989, only hard panels | 90 | 63% | 3,297 | 1,037, 2,331 |
| 2,016, `--workload repeating`; the target is 1.5 s | 180 | **11%** | 1,802 | 348, **2,699** |
| 1,092, with a 33rd panel that ranks a week of events | 180 | **22%**, also of the other panels | 846 | 429, **4,833** |

The nodes used at most 62% of the cores over any of these runs.

## Each mechanism

**Simulated**, as the mean p99 of seeds 1 to 3 of `shoal-simulator load --workload large-files --load 0.45`, at
`a3a726e`. The faults are `--slow-nodes 1 --stragglers 0.01 --kill-every 60`.

| `--disable` | Healthy | Its CPU use | Faults | `--speed-ratio 1.8` |
|---|---|---|---|---|
| Nothing | 943 | 49.4% | 1,482 | 1,276 |
| `stealing` | 925 | 49.3% | 1,467 | 1,265 |
| `speculation` | 929 | 49.2% | 2,775 | 1,283 |
| `avoidance` | 937 | 49.3% | 4,986; 16% refused | 1,233 |
| `balancing` | 1,287 | 49.9% | 1,981 | 1,770 |
| `warming` | 959 | 48.5% | 1,855 | 1,550 |
| All five | 1,363 | 48.1% | 15,679; 65% refused | 2,704; 4% refused |

Stealing gains only for the light panels of the last column, whose p99 is 415 with it and 503 without.
