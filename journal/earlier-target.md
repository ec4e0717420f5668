# The target run at `b30e00e9`

One run of `b30e00e9` on each cluster, both of 24 nodes in three zones 2 ms apart, on virtual machines of 8 AMD EPYC cores and 32 GiB.
The stand-in and the driver share one more. The command is [the target cluster's](../docs/contributing/target-benchmark.md), with these sizes:

| | 96 cores | 192 cores |
|---|---|---|
| Machines; a node's threads, memory and disk cache | 12; 4, 12 GiB, 6 GiB | 24; 8, 24 GiB, 12 GiB |
| Answered, of 605,115 queries | **94.1%** | 99.76% |
| Answers that were compared with DuckDB, all equal | About 22,700 | About 23,800 |
| Dashboards' median latency | 0.50 s | 0.31 s |
| CPU-seconds a query | 0.135 | 0.122 |
| MB a query between nodes; of that, between zones | 2.4; 0.41 | 2.1; 0.37 |
| Dollars a million queries: cores, store requests, traffic between zones | 4.2, 9.4, 8.2 | 8.0, 6.9, 7.3 |
| Mean cores that the hypervisor took: from the nodes' machines, from the stand-in's | 6.7, 0.3 | 18.6, 1.5 |
| p99 of the driver's dispatch lag | 3 ms | 9 ms |

The next tables have the share that was answered, and a p99 in seconds. On **96 cores** every phase has windows in which over 1% were refused, so
the p99 is that of the phase's answers. In the silent zone's first 10 s, **75** queries failed in the other zones. Analysts met their bound only when healthy and in the brownout.

| 96 cores | `portal` | `wallboard` | `drilldown` |
|---|---|---|---|
| Healthy | 99.7%; 1.2 | 99.1%; 1.7 | 99.5%; 1.9 |
| Slow nodes, store stragglers and kills | 97.2%; 2.5 | 96.5%; 3.1 | 95.3%; 4.0 |
| Spot replacement | 96.3%; 2.5 | 96.1%; 3.0 | 94.0%; 3.9 |
| One zone of three silent | 79.1%; 3.6 | 84.5%; 3.5 | 68.6%; 5.7 |
| Brownout | 97.5%; 3.0 | 96.6%; 3.4 | 96.5%; 3.9 |
| The last recovery | 96.6%; 2.7 | 94.8%; 3.3 | 95.6%; 3.5 |

On **192 cores** the p99 is that of the worst window, with a refusal as infinite. No query failed in the other zones in those 10 s, and analysts met their bound throughout.

| 192 cores | `portal` | `wallboard` | `drilldown` | Bounds |
|---|---|---|---|---|
| Healthy | 100%; **1.2** | 100%; **1.9** | 100%; **1.6** | 1, 1.5, 1.5 |
| Slow nodes, store stragglers and kills | 99.95%; **2.7** | 99.77%; **3.1** | 99.96%; **3.4** | 1.2, 1.7, 1.6 |
| Spot replacement | 99.99%; **3.1** | 99.99%; 2.6 | 99.99%; **3.7** | 3 |
| One zone of three silent | **98.8%; infinite** | **98.9%; infinite** | **98.5%; infinite** | 3 |
| Brownout | 100%; 2.6 | 100%; 3.0 | 100%; 2.8 | 3 |
| The last recovery | 100%; 2.1 | 99.98%; 2.3 | 100%; 2.4 | 3 |

![Dashboard p99 over time on 192 cores](earlier-target-p99.svg)

**The bottleneck** is the CPU in the 20 s of a compaction. [Incremental queries](../docs/caching.md#incremental-queries) then decline most refreshes, so each viewer's panel runs in full,
on files whose columns and indexes are new. On 96 cores the busiest nodes saturate at about three of their four cores, because the hypervisor, the network's tunnel and the stand-in's replica
take the rest. Those nodes also read over 1 GB/s from their disk caches. On both clusters the nodes' CPU use rose by a fifth to a third during the run, which is unexplained.
