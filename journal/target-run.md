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

Capacity, the run with the mitigations off, the control threads' CPU and 1,000 nodes were not repeated.

## The check

The run had `--defer-check`. Then 29 machines each ran `python -m shoal_check --shard INDEX/29` on a
replica's files, to which the record, the commit log, the dimension tables and the files of the run's
commits were copied. All 32,986 answers matched, in under 80 s.

`--distributed-check` was not tried. Its code downloads every path of the commit log that is not on the
replica's disk, which here would be 1.5 million aliases for each machine.
