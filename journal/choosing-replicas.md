# Choosing among warm replicas

## Problem

On 96 cores, the wait for a lease was 37 to 59% of the slowest queries' time, and mostly ended with the batch's own node claiming it (`where-the-time-goes.md`).
The simulator showed three causes once some nodes were half as fast, or were occupied by work without a lease:

- In a zone of eight, each of the three zones has a task cached, but only two were asked. A task whose two replicas were both behind waited for over a second.
- A lagging queue was offered once, to all secondary replicas whatever their backlogs. In a burst those messages saturated the slow nodes' control threads.
- A node's speed came from compute time over estimate, averaged over 100 batches of at least 2 ms. Light queries have few of those, and an incremental run does not show in it at all.

## Changes

Simulated, with `--workload target --nodes 24 --zones 3 --link-megabytes 200 --share-loads --cache-megabytes 4000 --warm-up 25 --duration 12`. Each cell is the mean p99 of three seeds in ms,
and the messages for each query. The faults start with a burst of wallboards. Each row adds to the one above.

| Change | A quarter at half speed, `--load 0.52` | Three nodes occupied for 4 s, `--load 0.45` |
|---|--:|--:|
| None | 1,020; 48 | 1,610; 42 |
| The less loaded of the two other zones' primaries is the secondary | 718; 45 | 1,604; 42 |
| A lagging task is offered to one replica that could start it earlier, and to the next after 100 ms | 656; 41 | 603; 37 |
| Speed includes the CPU sample and the contention, and scales the estimates of queues | 645; 42 | 510; 36 |
| No empty warm-ups, and that day's changes to admission and copies (the kept code) | 625; 40 | 486; 35 |

The first row varies widely: two seeds of the commit before `bugs/l5-stragglers-and-congested-links.md` gave 818. Without faults, p99 is 457 ms at `--load 0.52`.
With one node slowed tenfold, stragglers and a kill it is 524, or 1.10 to 1.18 times that; six seeds of 20 s had 1.38 times before. With half-slow nodes, 29% of the bytes cross zones instead of 27%.

## Messages of a light query

In the same cluster, at `--load 0.4`, a query had 35 messages: 9.5 reports, 7.8 grants, 6.5 notices of its end, 4.1 claims, 3.1 offers, 1.3 for warm-ups, 1.2 deferrals, 0.9 for probes and 0.6 others.
A final stage of under 30 ms already ran on the driver, and most of a portal panel's 246 tasks are its empty buckets, which cost no message.

A standing claim covered only one batch of one stage, so a join's scans needed an offer and a claim. And the nodes of a small zone asked for warm-ups that were nearly always empty.
With both changed, and fewer offers to thieves, a query has 32 messages instead of 36 at `--load 0.52`. The simulator has no joins, so the gain of the first change is not measured. The notices remain: they release memory and end a query's count in admission.

## On processes

Six one-thread nodes without zones had 110 never-repeating queries a second, nine tenths of them light, at half of their CPU. That is 60% of what remains with two nodes at half speed.
Each phase began after about a minute of load. The mechanisms were switches of one build, without the last row above or the changes for stragglers. These runs cannot show the choice among zones.

| p99 in s; refused | Healthy | Two nodes at half speed, 30 s | One slowed tenfold: the first 10 s; the next 10 s |
|---|--:|--:|--:|
| Before (one run) | 0.24 | 2.30; 1% | 2.13; 0.42 |
| After (one run) | 0.27 | 2.28; 1% | 0.78; 0.41 |
| And the smallest scans move too (two runs; not kept) | 0.27, 0.26 | 2.47; 3%, and 0.63; none | 3.13; 1.23, and 3.24; 0.51 |

**So no gain is shown here, and both targets are missed.** The half-speed nodes stayed saturated in all runs but one, while the others were half idle. They still drive a third of the queries,
and a light query's planning and protocol probably cost as much as its tasks. At the tenfold onset the other nodes read 0.3 to 1 GB from the store, of 4.5 GB in all:
their warm-ups had covered only a part of the pages that lookups by shipper touch, although the nodes counted as warm.

## One node has more input

Dashboards mostly read the newest days, which are a few dozen large tasks, and a hash divides so few unevenly among eight nodes. The simulator has the same structure: its busiest node scans 1.25 times the mean,
and 1.67 times with `--workload hot-files`. Larger zones balance each scan between two replicas, but a small zone has only one.

We built a remedy and did not keep it. Every 256 scans, each driver moved the hottest slots of a node with over 1.15 times an even share to a node of the zone with room.
That took the two figures to 1.19 and 1.43, and p99 down by 5%. It read 11 GB from the store while the drivers converged, and would do so again after each compaction, when cold reads hurt most.

## What failed

- **Offering a lagging queue to both other zones at once** helped occupied nodes (704 ms), but not half-slow ones (935 against 818), some of which were then judged slow.
- **Stealing sooner,** with a lower required gain and repeated offers to all replicas, raised the half-slow case to 1,278 ms. The stolen batches had one task of 2 ms each.
- **Moving even the smallest scans off a slower node** gained nothing (626 against 645), and noise then moved 10% of a healthy cluster's bytes across zones instead of 6%.
- **Leasing up to 5 ms for each thread of an idle node without an offer** gave 29 messages. But at full load, light panels were then refused in 2 seeds of 24 instead of none,
  probably because such batches pass the worker's queue.
- **Cold steals within a small zone** changed no p99 by more than 3%. A burst of 170 CPU-seconds on the two newest days ended after 2.0 s with or without them, against a limit of 1.8 s.
