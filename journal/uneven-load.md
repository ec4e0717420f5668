# Refusals with half of the CPU idle

## Problem

The reference cluster refused dashboards while its nodes used 50% of the cores. With `--disable admission`, p99
was about 3.3 s at 1,500 a minute and 10 s at 1,960. So admission was not merely over-reserving. The kernel's
counters and the queries' critical paths showed:

- The tunnels took 1.1 of each machine's 8 cores. Two machines of ten were 80% busy while the others were 60%
  busy, and one node was on the critical path of all five of the slowest queries that were inspected.
- A batch that had *waited* for 200 ms counted as endless. So a node claimed the more, the further it was
  behind, and left nothing to steal.
- One late heavy panel could double admission's correction, for light panels too.
- In an overload, analysts had half of the compute time and of the shuffled bytes while dashboards were refused.

The simulator reproduced the refusals only with large tasks and unequal machines:
`--workload large-files --speed-ratio 1.8`.

## Changes

Simulated figures are the means of two to four seeds, with `--load 0.7` unless stated.

| Change | Without it | With it |
|---|---|---|
| Shares of tasks and buckets follow each node's measured speed | p99 1,960 ms, 2.6% refused | 1,674 ms, 0.4% |
| A batch is long only by the time for which it had a thread | 1,740 ms, 1.2% | The same run |
| Both | 2,224 ms, 7.0% | The same run |
| An overdue batch needs three times its delay, not once (equal machines, `--load 0.45 --stragglers 0.01`) | 1,526 ms | 1,184 ms; 1,351 ms with eight times |
| The correction lapses once latencies are low (40 one-thread nodes, `--load 0.45`) | 1.5% refused | None |
| A correction for each size class, and fewer batches for analysts under congestion (saturated links) | 2,915 ms, 29% refused | 2,584 ms, 10%; analysts' p99 from 4 to 15 s |
| Peers report the delay of their saturated links (30 seeds) | 0.3 false verdicts a run | 0.0 |

On real machines, in one run each at 1,967 a minute, the first two changes and a limit of 80% instead of 70% took
refusals from 23% to 7%, and the admitted p99 from 2,706 to 2,350 ms. The limit is now 75%: with 80% and a
slower correction, saturated links gave 3,419 ms in the simulator. The pacing of analysts' fetches was not
measured apart. `docs/measurements/scheduling.md` has the final runs.

## What failed

- **Advertising a lagging queue earlier** gave 1,674 against 1,658 ms, and was removed.
- **Nearly first come, first served.** A yield factor of 0.3 instead of 4 took p99 from 1,708 to 1,581 ms, and that
  of light panels from 632 to 886 ms. It is now 2.5.
- **No groups**, so that all nodes add cache. On 400 simulated nodes p99 went from 816 to 1,288 ms, and messages
  from 925 to 3,022 a query. Groups now start at 128 nodes instead of 64. Larger clusters have the same groups as
  before, and still cache their data once for each.

## Not solved

- Nodes still use at most about 60% of the cores. No sample showed a machine receiving more than about 130 MB/s of
  shuffles, so the tunnels may be the limit.
- One very heavy panel had a fifth of the others refused. At `a3a726e`, on other machines and for 70 s, it had none
  refused, and their p99 was 1,481 ms. The cause was not isolated.
- A node with a slow CPU sometimes recovers for half a second. The probable cause is that its probe counts the CPU
  time of the whole process, whose other threads run in the same intervals.
