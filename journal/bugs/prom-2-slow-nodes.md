# PROM-2: slow nodes with other faults, and healthy nodes judged slow (open)

**Found by** the project's benchmarks and a tester (a model): p99 rose up to 2.17 times, and 66 verdicts were given for 18 slowed nodes.

**Reproduced** in `shoal-simulator load --workload large-files`, on 20 nodes, with seeds 1 to 3:

| Fault | p99 over the healthy one |
|---|---|
| One slow node, of any kind | 1.01 to 1.20 |
| A kill | 1.04 to 1.08 |
| 1% stragglers | 1.06 to 1.41 |
| A slow CPU, stragglers and a kill | 1.36 to 1.65 |

So stragglers contribute most. A straggling task of 0.4 s is copied only once it is overdue, and the copy takes as long again. The
misses with a slow node alone, on real machines, did not reproduce.

Healthy nodes are judged slow in the simulator only on congested links: one to four verdicts a minute with `--nodes 10 --link-megabytes 12 --load 0.5`.
A late probe is discarded only while the node's own link is busy.

**What failed.** Also forgetting a peer's earlier samples after such a probe raised the false verdicts of eight runs from 11 to 19, so
it was dropped. No change was tried for stragglers: copying earlier would spend more of the compute time on copies.

**Tests.** Two expected failures in `crates/simulator/src/load/known_bugs.rs`.
