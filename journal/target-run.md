# The target run before and after the redesign

## Problem

At `861cac4` the worst window of the 400-node run had 2.17 times the healthy p99, against a limit of
1.5 (`second-homes.md`). Admission, leases, file groups and the compute threads' scheduling all changed
afterwards. The run was repeated once at `67c5173`, with the same load, faults and seed. No change was
measured apart at this size, and the two runs had different virtual machines.

| Measure | `861cac4` | `67c5173` |
|---|---|---|
| Healthy p99 | 932 ms | 1,088 ms |
| p99 of the worst window, and its ratio | 2,017 ms, 2.17 | 1,408 ms, 1.29 |
| Windows over 1.5, of 541 with faults | 60 | 0; 81 are over 1.2 |
| Ratio of the median window | 1.06 | 1.04 |
| p50, p99 over the ten minutes of faults | 481, 1,095 ms | 512, 1,176 ms |
| Analysts' p99 | 1,106 ms | 1,311 ms |
| Refused of 30,227, and in the warm-up | 7, 19 | 0, 1 |
| Winning scan tasks, shuffle buckets a minute | 4.07, 1.98 million | About 3.3, 2.0 million |
| CPU a query, of the median scan task | 5.5 s, 2.10 ms | 5.2 s, 2.51 ms |
| Cores used by nodes, and lost to the hypervisor | 184, 10 | 173, 8 |

## What the figures show

**The largest burst no longer decides.** At 748 s, 160 queries arrive in 2 s, and at 750 s the slow
set moves and a node is killed. That event caused the old miss and all 7 refusals. It still has the
slowest query, at 2,111 ms, but its windows reach only 1,341 ms. The worst window now starts at 301 s,
just after the first nodes turn slow.

**Part of the better ratio is a worse denominator.** The healthy p99 rose by 17%, and against the old
one the worst window would be 1.51. Typical latency under faults rose by 6 to 7%, although a query takes
less CPU. One run of each cannot tell the engine from the machines, and the cause was not investigated.

**There are fewer scan tasks for the same rows,** because small files are grouped. The workload was
sized for 4 million scans a minute, and was not resized. Nodes looked up 4.2 million footers a minute.
The winning scans are an estimate: the 5.27 million winning tasks less the 1.98 million buckets that ran.

## A regression at `e08731e`

The run was repeated once more, on other machines, after joins and aggregation moved to vectors and admission changed.

| Measure | `67c5173` | `e08731e` |
|---|---|---|
| Healthy p99, and its worst window | 1,088, 1,222 ms | 1,599, 1,770 ms |
| p99 of the worst window, and its ratio | 1,408 ms, 1.29 | 1,928 ms, 1.21 |
| p99 of whole refreshes, of analysts | 1,457, 1,311 ms | 2,145, 1,602 ms |
| Refused of 30,227, and in the warm-up | 0, 1 | 25, 155 |
| Median of `count_distinct` | 583 ms | 1,066 ms |
| Medians of the other seven panels | 314 to 607 ms | 362 to 614 ms |
| CPU a query, of the median scan task | 5.2 s, 2.51 ms | 6.7 s, 2.68 ms |
| Shuffled bytes a query | 5.0 MB | 8.7 MB |
| Checkpoints written | 296 | 2,113 |

**The ratio improved only because the healthy run got worse.** Against the earlier healthy p99 it would be 1.77.
A query takes 30% more CPU, but the median scan task only 7%. The likely cause is that
a distinct count's partial state became a list of values, but no run isolated that change.

Both runs won 5.27 million tasks a minute. The later one did not count scans apart, so its 3.3 million is the earlier estimate.

| Other runs | `861cac4` | `e08731e` |
|---|---|---|
| 1,000 nodes: time to form, cores in use | 7.0 s, 56 | 6.2 s, 63 |
| 1,000 nodes: healthy p99, worst window | 405, 470 ms | 475, 560 ms |
| The control threads' CPU a task | 180 µs, shuffles included | 150 µs, and 23 µs in the transfer threads |
| 40 nodes: capacity with synchronised refreshes | 1,280 to 1,518 | 1,369, 1,685 |
| 40 nodes: highest admitted p99 in an overload | 2,149 ms | 3,163 ms |
| 40 nodes: highest refusal p99 | 273 ms | 748 ms |

Capacity at 400 nodes and the run with the mitigations off were not repeated. At `4446fd8`, a cold start of 72 nodes
with the target run's work per node refused 19% of the dashboards in 45 s; its answers were not checked.

**A wrong guess:** from the rows that covered panels read, `docs/sizing.md` had extrapolated 0.25 CPU-seconds for a refresh
on this lake, and so 28 cores. The measurement was 2.0 s, and 96 cores refused 30% of the load.

## The check

The run at `67c5173` had `--defer-check`. Then 29 machines each ran `python -m shoal_check --shard INDEX/29` on a
replica's files, to which the record, the commit log, the dimension tables and the files of the run's
commits were copied. All 32,986 answers matched, in under 80 s. At `e08731e`, 58 machines confirmed all
32,807 in the same way.

`--distributed-check` was not tried. Its code downloads every path of the commit log that is not on the
replica's disk, which here would be 1.5 million aliases for each machine.
