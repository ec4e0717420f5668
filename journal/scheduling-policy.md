# One estimate for admission, order and relocation

## Problem

The first scheduler was tuned by single runs of eight similar panels on one-thread nodes. With mixed
panels on four-thread nodes it judged healthy nodes slow, and under overload admitted dashboards took
28 s, because admission counted queries. Five rules moved work, and each could modify the state that
exactly-once coverage depends on.

## Method

`shoal-simulator load` runs the production scheduler on modelled threads, caches and links. Unless
stated, figures are **simulated**, with seed 1 on 20 nodes of 4 threads. "Before" is `161ded3`. Rows
marked † were measured before the change for congestion below.

The simulator reproduced two of the old misses: 16 to 38 false verdicts a minute on 20 healthy
one-thread nodes (but at most one on four-thread nodes), and an admitted p99 of 10.5 s under heavier
queries (not 20 s). It did not reproduce 1.5x with one slow node in 20: it gave 1.0x to 1.2x.

| Dashboard p50, p99 in ms | Arguments | Before | After |
|---|---|---|---|
| Healthy | `--load 0.3` | 208, 651 | 144, 637 |
| One-thread nodes | `--load 0.3 --threads 1` | 453, 1,590 | 276, 1,214 |
| Three nodes, one slow link † | `--nodes 3 --load 0.25 --slow-nodes 1 --slow-kind peer-link` | 220, 1,403 | 115, 608 |
| Overload † | `--nodes 6 --load 1.6 --duration 30` | 847, 2,433; 45% refused | 799, 1,647; 13% |
| Ten times the capacity † | `--load 7 --duration 15` | Not finished | 792, 1,563 |
| Overload from a cold start † | `--load 3 --warm-up 0 --duration 20` | Not finished | 891, 1,782 |
| Every shape suddenly costs 10x † | `--load 0.3 --cost-factor 10 --duration 30` | 3,011, 10,519 | 223, **5,277** |
| Saturated links | `--nodes 10 --load 0.6 --link-megabytes 12 --warm-up 10 --duration 20` | 1,545, 10,910 | 529, 2,436 |
| Far beyond their capacity | `--load 1.4 --link-megabytes 12 --duration 30` | 1,889, 5,147 | 812, **5,094** |
| 400 nodes † | `--workload uniform --nodes 400 --threads 1 --load 0.35 --duration 40` | 330, 859 | 274, 739 |
| The same with faults † | `--slow-nodes 20 --kill-every 40` | 348, 987 | 304, 854 |

In an earlier run of the 10x row, the late queries were all admitted in its first 5 s, before their costs were measured.
Messages fell from 142 to 113 a query in the first row.

## Each mechanism's gain †

p99 in ms. The first three columns are the uniform workload on 40 one-thread nodes.

| Switched off | Healthy | Two slow nodes and a kill | Two nodes 2.5x slower | Mixed, 1% stragglers |
|---|---|---|---|---|
| Nothing | 968 | 1,310 | 1,065 | 823 |
| Stealing | 1,029 | 1,622 | 3,866; 17% refused | 817 |
| Speculation | 1,182 | 1,255 | 1,380 | 1,388 |
| Avoidance | 933 | 3,684 or more; over a third refused | 1,187 | 835 |

Standing claims, equal batches, the order by cost and the transfer threads were not measured apart.

## On real processes

On 8-core virtual machines, shortly before `85c799a`. The builds also differ from `5fd0dc3` outside the scheduler.

- The first benchmark, alternating: worst-window p99 666, 702 and 705 ms, against 879, 1,006 and 901 ms.
- Mixed overload: an admitted p99 of 3,682 ms at 831 answers a minute, against 15.0 s on other machines.
  That run still had 71 slow verdicts, all for the CPU, which the simulator does not model. A sample
  ended after 60 ms summed over threads, and a long slice was counted only at its end. With both
  corrected there were none, and p99 was 3,916 ms at 716 answers a minute. That build also had a new
  executor and file groups, and used 14% more CPU an answer.

## What failed

- **Ordering by the service received on each node.** A cold file made a query look heavy on exactly
  the node that it waited for. With a penalty from 100 ms of service, the healthy uniform p99 was
  1,323 ms. With the driver's estimate, and a penalty only from 500 ms, it was 923 ms.
- **A replacement node gave itself a full share** of its first queries, because it did not know that
  its peers were warm. They now tell it. With cold batches sized by their decoding time and the change
  above, p99 with faults went from 2,914 to 1,243 ms.
- **Congestion collapse.** On saturated links, late renewals looked like silent workers, whose copies
  are free of the budget. Goodput fell to zero at 12,000 messages a query, and the saturated row had a
  p99 of 27,596 ms, against 2,908 ms with all mechanisms off. Timeouts now follow the measured round
  trip, a fetching batch is not copied, and a node fetches for two batches a thread at most.
- **A prior of a cold read for every new shape** would refuse an ordinary burst after a start, since
  panels share that read. The prior is now a cached aggregate, or a shuffle if the scan does not reduce.
- **One limit for all dashboards.** On three real nodes, three heavy panels had light ones refused,
  although those would have overtaken them. Admitting such queries costs the 10x row: it was 3,532 ms.

## Not done

A query's group still follows its driver, not its data, and forming groups (`uneven-load.md`) still moves most
tasks; hysteresis only keeps a restart from doing so. Placement by data needs admission across groups.
A node still has a lease and an output for each thread, not one for each stage.
