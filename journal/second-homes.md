# Second homes

## Problem

On 400 nodes the worst window with faults had 1.85 times the healthy p99, and 150 of the 176 slow
dashboards arrived around a move of the slow set. A warm task of 700,000 rows takes about 2 ms, and
a cold one 100 to 300 ms of CPU after its reads. Every mitigation moved tasks to cold nodes, and a
replacement node got its full share while its cache was empty.

## Method

A run on 400 nodes costs over 100 core-hours. Most experiments used 48 to 72 nodes with the same
work for each node: fewer aliases, and a load driver patched to send a random share of the panels.
Three or four nodes were slow, others took their place every 20 s, and one or two were killed. The
critical path of each slow query came from `GET /v1/queries/{id}/profile`. Each row below is one run
of two to three minutes, so small differences mean nothing. Only rows marked * had their answers checked.

| Design | Nodes, rows a task | Healthy p99 in ms | With faults | Median at onsets |
|---|---|---|---|---|
| One warm home (`6adf6ed`) | 48, 440,000 | 1,043 | 13 refused; up to 3,643 | 1,683 |
| Two warm homes | The same | 923 | 1,071 | 668 |
| The same, with larger tasks | 48, 690,000 | 1,585 | 2,120 | 1,294 |
| Batches of 70 ms, and cold helpers as a last resort | The same | 1,394 | 1,480 | 973 |
| The sibling group as a third home | 72, 690,000 | 836 | 1,031 | 461 |
| The same (`0bc54c1`) | 400, 690,000 | 1,755 | 77 refused in 140 s; stopped | |
| One group width, and backoff on relapse * | 400, 640,000 | 1,361 | 2,082 | 590 |
| Lateness only in a scan's tail; four more nodes at about half speed * | 70, 660,000 | 707 | 860 | 436 |

`target-run.md` has the full runs. Changes in one row were not measured apart.

## Choices

**A warm-up is an ordinary attempt whose output is discarded.** It fills exactly the entries that a
query would use, derived columns included, and needs no code in the scan. It starts only after its
query has succeeded, or a task that crashes nodes would escape the crash cap. The price is twice the
cache for dashboards, and at most 2% of the compute time once it is full.

**A task never goes to a third node of its group.** Bounded loads used to overflow to any node, so
the fallback depended on who was slow and could not be warmed. Two choices still balance to under
1.12 times the mean.

**Both homes share the queue.** With two warm homes a steal is free, so a node fills its last batch
from lagging queues. About 15% of the scan tasks move in this way, before any verdict on a slow node.

**The sibling group is the third home.** With 5 of 100 nodes slow, about 4 of a query's 2,000 tasks
lose both homes. Their cold fallback decoded for a second, and every query waited for it. The next
group already has those files. It runs such tasks ahead of its own queue, or the query would wait in
two. Using it for all tasks of a slow node would need no second copy, but would double each query's
fan-out, and a cluster of under 64 nodes has no sibling group. That was not built.

**All panels use one group width.** By bytes alone, the eight panels ran on 50, 100 and 200 nodes.
The narrow one doubled the caches and the wide ones the batches. Notices of slowness also reached
only the smallest group, so most drivers of a wide query never got them.

## What failed

- **Lateness against the median batch.** Dividing a late batch makes many batches of one task. They
  lowered the median, more nodes looked late, and a query ended with 25 late nodes of 100 and 300
  batches. The limit was then used up before the real straggler appeared. Worse, a cold task on a
  sibling was itself late, and moved from one cold node to the next for 2 s. Neither showed on 72
  nodes. A batch is now late only in the scan's tail, and only if one of its tasks has a ready home.
- **Bypassing the last sixth of the queues at once** made the two homes of many tasks both late.
- **A fixed slow period.** A machine that lost 44% of its CPU time to the hypervisor was slow only
  under load, so its nodes returned every 3 s.
- **Letting only second homes steal during a cold start.** At full load from the first second, on 72
  nodes, it cut the bytes read from 48 to 37 GB. The slowest query went from 10.7 to 12.1 s, so it was
  dropped. A fifth of the CPU time of a cold start is the virtual machine's first touch of its memory.

## The limit of the ratio

A queueing model with perfect mitigation, Poisson refreshes and 21 of 400 nodes missing gives the
worst window a median of 1.23 to 1.28 times the healthy p99 at 45% utilisation, and 1.31 to 1.42 at
60%, over 20 seeds. The worst of 541 windows contains a larger burst than a typical five minutes do.
Neither the number of groups nor choosing the shorter of two groups' queues lowered it.

The run at `861cac4` missed with 2.17, although its median window fell from 1.39 to 1.06. Its largest burst
met a move and a kill. Some of those scans were 80% complete after 0.8 to 1.3 s and ended after 1.8 s,
and merges took up to 0.7 s. Their critical paths show what to try next:

- A driver that turns slow hands off a nearly finished query, which then restarts from its checkpoint.
- Some single tasks were cold, probably on a third choice in the sibling group. A late home is warm,
  and would have been faster.
- Merges were slow, probably in fetching from holders that had just turned slow.
- At a move the old slow nodes return only after three probes, so a tenth of the nodes is briefly out.

A pair of runs on 40 nodes, with a tenth of the data at the same rate, could not measure a kill each
minute: bursts had 32 dashboards refused without kills and 45 with them, so both worst windows were
infinite. That cluster saturated at 3,414 queries a minute, and the 400 nodes answered 3,628.
