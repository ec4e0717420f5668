# Refusals with idle cores, and stuck nodes

## Problem

On 96 cores, 3% of the target's queries were refused while healthy and 15% with a silent zone, at 30 to 50% CPU use.
A run of `38c4e9f2` with per-second data showed where:

| Finding | Evidence |
|---|---|
| Refusals come in episodes of 3 to 25 s: compactions, a drain, the cut of a zone | None in the 145 s before the first compaction |
| Most start with the wallboards' tick, and refuse queries that would have been in time | In their seconds, admitted queries had a median of 0.3 to 1.4 s, apart from two seconds. After the first refusals the wait fell from 1 s to 0.3 s |
| The slowest queries waited for one of a few nodes | One batch took 3 to 9 s for 0.06 to 0.6 s of compute. 19 of the 22 slowest stages had no copy |
| One late copy disabled all others | It was charged the seconds for which the original had waited, and a driver earns 0.05 s a second. Copies fell from 30 a second to 1 to 7 in each episode |
| Half of the tasks had no usable second replica until gossip removed the silent zone | From the code. Queues then waited for 5 s |
| Congestion spread between zones | From the code. A node that stole one task counted the whole query in its backlog |

The same build with `--disable admission` had a p99 of 5.2 s in a compaction, and collapsed after the cut: thousands of unfinished queries wrote
checkpoints, the stand-in answered with errors, and the nodes isolated themselves. So the limit on an idle group stays at four times the usual one.

## Changes

The simulator's `target` now has the lake's tasks: two a day for shipments and invoices, eleven for events, and up to 31 days. `--stalled-nodes` gives
nodes other work for 95% of their threads' time, which no probe and no estimate sees. Each cell has seeds 1 and 2: p99 in s, and the refused share.

| Change | Case | Without | With |
|---|---|---|---|
| Other zones do not count a query | 6 of 24 nodes stalled for 4 s | 3.0, 3.5; 0.2%, 0.3% | 3.0, 3.5; none |
| A reserve for stuck work, which a winning copy refunds; a deferral does not cancel a missed start | 1 of 24 stalled for 8 s | 1.7, 2.1 | 0.70, 0.67 |
| Stuck tasks may go to a cold node of the zone | 3 stalled for 8 s | 5.7, 6.6; 3.4%, 3.7% | 3.6, 3.7; 0.3%, none |
| The wait lasts up to 2 s, and shortens by excess work instead of by the count of refusals | All 8 stalled for 2.3 s | 2.3, 2.3; 26%, 21% | 2.2, 2.3; 10%, 3% |
| All, with the third zone as a replica | A silent zone, and 1 stalled for 6 s | 5.1, 5.8; 19%, 25% | 1.1, 1.1; none |
| | A silent zone, and a quarter of the nodes 2.5 times slower | 3.7, 6.3; 10%, 25% | 1.6, 3.2; 1%, 8% |
| | 6 nodes, a silent zone | 1.8, 1.2; 9.4%, none | 2.1, 1.3; 4.7%, 2.0% |
| | 6 nodes at `--load 7` | 2.1, 2.1; 82%, 84% | 1.8, 2.0; 82%, 79% |

The longer wait has a price in a slight overload of heavy queries. With `large-files` on 6 nodes at `--load 1.2`, three seeds went from 2.8, 2.9 and 3.4 s to 2.9, 3.1 and 3.8 s.
Two changes have only unit tests, because the simulator has neither case: an evaluator's answer is always admitted, and a scan with a broadcast input is copied while it loads.

## What failed

- **The first guess was that two row groups a day overload their primaries.** With those tasks, a simulated silent zone still had a p99 of 0.8 s and no refusal. Stealing by the other zone evens them out.
- **Placing tasks in another zone by backlog or speed** gained a tenth at 0.25 s or 0.08 s of difference while healthy. With a silent zone and slow nodes, the worse seed went from 3.2 to 4.1 s.
- **Ten times the budget for copies** changed nothing for three stalled nodes, whose tasks had both replicas among them.
- **A wait of 1.8 s that only refusals shorten** delayed the strict rules at the start of a threefold overload: 3.8 s against 1.8 s in one seed of three. Subtracting the waiting work from the wait cured that, and lost the whole gain in a stall. The cube of the excess does both.
- **A higher limit on the delay** (85% instead of 60%) also ended the refusals in a stall, but raised p99 by a quarter at high load.
- **A ninefold limit for an idle group** refused a third less with two stalled nodes. It was withdrawn after the collapse above.
- **A shorter yield of heavy queries** (0.7 s) gained them 5% and cost light ones up to half.
- **`heavy_panel_that_meets_the_objective_is_not_refused` was at its bound by chance.** Its one seed had 2,909 ms before these changes, 2,887 ms after them, and 3,006 ms after an unrelated change of a message.
  Lowering its panel from 20 to 16 CPU-seconds, on six seeds, passed. A review found that weaker.

## On 96 cores

One run of `0dee8655`, which also has the changes to the evaluator and to cold reads, on machines that were about 20% slower: 97.1% were answered against 96.2%, and the
worst p99 of the answers in 4 s fell from 8.9 to 4.7 s. The remaining refusals follow the wallboards' tick during a compaction, a drain or the loss of a zone, while the busiest nodes
use 3.1 of their 4 cores and the hypervisor and the tunnels take the rest. In most of those seconds the admitted p99 was 2 to 3 s, so admitting more would miss the other bound.

## Three spoilt runs of the daily cluster

They refused up to 52% of a phase at half of the CPU, which looked like a regression. One node had used 52 CPU-seconds and its peers up to 260, and healthy nodes were judged slow over a dozen times a run.
Other clusters were pinned to the cores of two nodes. With the nodes moved off them, the same build refused nothing. The runs
show a real limit: with a third of the nodes starved and a zone lost, queues wait for 8 s while admission sees an idle group. Two of them also had 12 GiB a node instead of 14.

## Earlier figures

These were in the manual. The simulated ones have the older `target`, with six tasks a day and up to 14 days.

### The daily cluster at `4ccfa0b8`

One run of `full --rate 5000` on an idle machine with 32 cores, with 60 s of warm-up and `--phases 60s@healthy,60s@zone-silent,15s@recovery,40s@brownout`.
**It met every bound.** Of 14,752 queries, none was refused, and 44 lost their connection to the silent zone in its first 10 s. The warm-up had 94 refusals.
A sample of 84 answers matched DuckDB. A query took 0.093 CPU-seconds and sent 1.0 MB between nodes, 0.77 MB of it between zones. A million cost $26, $15 of it for that traffic.

| Median; p99 in s | `portal` | `wallboard` | `drilldown` | Bounds |
|---|---|---|---|---|
| Healthy, with a compaction | 0.18; 0.83 | 0.28; 1.07 | 0.22; 0.99 | 1, 1.5 and 1.5 s |
| One zone of three silent | 0.18; 0.74 | 0.25; 0.98 | 0.22; 1.46 | 3 s |
| Brownout | 0.55; 2.08 | 0.70; 1.92 | 0.55; 1.56 | 3 s |

No phase is longer than one window, and the healthy `portal` is within 20% of its bound. Slow nodes and spot replacement were not part of the run.

### Zones, compactions and overload with cheap queries

**Simulated** with `shoal-simulator load --workload target --link-megabytes 200 --share-loads`, which has no incremental queries and no derived structures.
Six nodes are in three zones at `--load 0.42`, about 60% of their capacity, and the table has the worst of seeds 1 to 3. The other rows have seed 1.
These are later builds than those above: `4ccfa0b8`, and `e0db51c3` for 24 nodes.

| Nodes | Case | Admitted p99 | Refused | Last refusal |
|---|---|---|---|---|
| 6 | Healthy, seed 1 | 437 | None | |
| | A zone killed; silent | 1,647; 1,726 | 3.5%; 3.7% | **12.7 s** |
| | Cut off inbound; outbound | **3,275**; 1,464 | 1.5%; 1.0% | **12.2 s** |
| | A zone ten times slower | 789 | None | |
| | `--compacted-share` 0.07; 1 | 471; 2,657 | None; 7.7% | 3.3 s |
| | A cold start | 1,690 | 3.5% | 2.6 s |
| | `--load 7`, at which the answers are 41 to 44% of the compute time, against 70% at capacity | 1,972 | 80% | |
| | `--load 0.8`: 82 to 93% CPU use | 977 | None | |
| 20 | Healthy | 598 | None | |
| | One slow CPU; peer link; store link, each with stragglers and a kill | **984**; 725; 823 | 0.3%; none; none | |
| | A quarter at half speed | 1,098 | None | |
| 24 in three zones | Healthy, at 49% CPU use; 2.5% of the bytes cross zones | 453 | None | |
| | A slow CPU, stragglers and a kill | 577 | None | |
| | A silent zone | 761 | None | |
| | 75%; 84% CPU use | 880; 1,148 | None; under 0.1% | |
| 128 in three zones | Under 0.1% of the bytes cross zones | 169 | None | |

On processes, three of six one-thread nodes were replaced with 30 s notice (`--reclaim-at 5s --reclaim-count 3`), under `full --rate 900` on two million shipments
and a busy machine. All 1,076 queries were answered, with a p99 of 1,260 in the worst window. The new nodes copied 760 MB of decoded columns from their peers,
and read 257 MB of Parquet from the store. The gain in capacity was not measured.
