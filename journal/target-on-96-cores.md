# The target on 96 cores

## The question before the first run

One machine holds six nodes and a quarter of the load, on a lake of 14 days. It cannot show what 24 nodes on real links do: how many nodes and
tasks a query then uses, what the work that every node repeats costs (metadata after each commit, dimension tables, gossip), whether 12 GiB
hold a node's share of 32 days, and whether the harness keeps up. Those decide where the remaining effort goes, so the first run is early,
with `a8bd36bb`, which is known to miss the bounds, and with short phases. The smallest cluster that answers it is the target's own.
It was rehearsed on one machine, with a network namespace for each of three hosts.

## The first run, at `a8bd36bb`

It had `3m@healthy,2m@slow-nodes,2m@spot,2m@zone-silent,1m@recovery,1m@brownout`, disk caches of 6 GiB, and the nodes' traffic in tunnels that took 6% of each machine.
The healthy phase answered 84% at half of the CPU, that with slow nodes 65%, and that with a silent zone 37%. A sample of 600 answers matched DuckDB.

| | Daily cluster | 96 cores |
|---|---|---|
| CPU-seconds a query | 0.125 | 0.194 |
| Tasks, and nodes, a query | 90, 4.6 | 177, 14.6 |

After four minutes one node had read 6.9 GB from the store, of a lake with under 10. A lookup of one shipment took 26 tasks on 18 nodes. Compute threads had 53%
of the nodes' CPU time, and allocators 13%. So the daily cluster had hidden the two largest costs: data that is cached many times, and tasks that follow the cluster's size.

## The question before the second run

Zones of eight nodes are now groups, admission lets queries wait, and tasks follow a query's cost. The daily cluster has zones of two nodes, and so cannot show
whether a zone's own copy of the data fits its caches, or whether a lost zone then leaves them warm. Nor can it show whether huge pages stall new virtual machines.

## Five more runs, on one set of machines

Each ran once, with phases of different lengths. CPU-seconds are for the whole run.

| Build | Healthy: answered | Silent zone: answered | CPU-seconds a query |
|---|---|---|---|
| `4ccfa0b8` | 93% in 180 s | 38% | 0.187 |
| The same without the evaluator (`no-query-sharing`) | 98% in 100 s | Not run | 0.129 |
| `2caf9a34` with jemalloc and huge pages; it also has `ae9d41c8` | 100% in 100 s, worst-window p99 1.4 s | Not run | 0.113 |
| The same, with faults | 100% in 60 s | 72% | 0.133 |
| `3b49394d` | 97% in 180 s | 85% | 0.116 |

The first row had converged when the rule that a zone with short caches spans the others moved every task to a cold node. That rule is gone.
The allocator's gain was not measured apart here. The last row's refusals in the healthy phase are unexplained; only healthy phases of 180 s have them at that rate.
One node had read 10 GB from the store, only 3 GB of it for winning tasks. The evaluator and the split filters are the suspects.

## The question before the third set of machines

Why are queries refused in the healthy phase, with half of the CPU idle? The daily cluster does not show it. This run records each node's counters and
its threads' CPU time every 2 s, through a compaction, a replacement and a silent zone. The next build then runs on the same lake, to see which fixes hold.

`38c4e9f2` answered 96.2% of `200s@healthy,70s@spot,70s@zone-silent,20s@recovery`. Between events p99 was 0.6 to 0.9 s at 31 cores, and every healthy refusal fell in a compaction.
Its 280 MB of new files caused 7.5 GB of reads, and the evaluators went from 5 to 15 cores. The slowest queries were single batches that waited 7 s on one node and were never copied.
[Compactions](compactions.md) and [stuck nodes](stuck-nodes.md) have the changes that followed.

With `--disable admission`, a compaction had a p99 of 5.2 s, and the silent zone ended in a collapse that did not recover: thousands of unfinished queries wrote checkpoints until the
stand-in returned errors, and the nodes isolated themselves. So refusing less is no fix.

## The question before the fourth set of machines

Do the fixes for compactions and stuck nodes remove the refusals on 96 cores? And if not, do twice the cores and memory, as 24 nodes of 8 threads?
The second answer chooses the size of the long run, which costs four times as much as this one.

At `0dee8655`, on slower machines, 96 cores answered 97.1%. Store reads in a compaction fell to an eighth, and **its refusals rose from 464 to 724**, so the guess that
the store's link caused them was wrong. The evaluators now decline while they rebuild, and the cluster runs those panels instead. 192 cores met every bound.

## The questions before the final runs

Does the 30-minute target run hold on 96 cores, and on 192? The short run suggests no and yes, but it had neither slow nodes nor a brownout.
If 192 cores hold, do 144? Does the run hold with a fifth of the data in memory? And does the run on 400 nodes still hold, after
the redesign of fan-out and zones? Its harness was rehearsed with 12 nodes on two hosts of one machine.

[The figures](earlier-target.md) answer each with no. 144 cores were not tried, since 192 missed. 312 were tried instead, the most that the budget allowed for a full run.

- **The short run misled.** It had two compactions and the long one ten, and the worst window decides. The hypervisor also took 19 cores instead of 7.
- **Slow nodes miss 1.5x by design, not only by size.** The median window with slow nodes on 192 cores was already 1.5 to 1.7 times the healthy phase's p99.
- **The stand-in's one machine is part of the result.** It serves the ledger, the catalog and all new files, and compacts them too. When the hypervisor took half of it, 312 cores stalled for a minute.
  A next run should put the lake's writer and the new files on machines of their own.
- **The runs overlapped,** to save time. The 400-node run's healthy minutes coincided with the other runs' checks and with the start of the 312 cores, and it did not record stolen time. That was a mistake: its miss cannot be attributed.
- **The distributed check ignored the sample** and compared all 23,000 kept answers, which took 12 minutes. On two machines DuckDB ran out of disk for 25 of them. Those were compared again alone, and matched.

The next step is to keep a panel's state across a compaction, or to share one full run among its viewers while the state is rebuilt.
