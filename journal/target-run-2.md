# The target run after admission by measured cost

## The question before the first set of machines

Admission by measured cost (`54bd82ca`) has run only on eight cores, where a zone has one or two nodes. Does it keep the target load on time in zones of eight nodes,
with slow nodes, and in an overload by panels that nothing was tuned to? The answer directs the work on admission and placement, so the run is early and short.
The smallest cluster that answers it is the target's own.

One run each, with 3 to 5 stolen cores of 96. Samples of 300 and 100 answers matched DuckDB.

| Load at `54bd82ca` | Refused | Median; p99, in ms |
|---|--:|--:|
| 200 s healthy | 0.01% | 230; 1,170 |
| 160 s with slow nodes, stragglers and kills | 0.42% | 310; 2,003 |
| 70 s with the tuning panels as wallboards and drill-downs | 13% | 790; 2,497 |

Every refusal of the first two fell in a compaction, when evaluators declined 60% of their requests. In the third, background runs took 10.7 cores throughout.

## The questions before the second set of machines

Does the 30-minute target run hold its bounds after the changes to evaluators, placement, admission and the catalog check, and where does the time go now? The changes to placement have only
simulated gains, and one machine has no zone of eight nodes. And how many queries does the cluster answer, against `1ef05d79`, in an overload whose wallboards and drill-downs are the held-out panels?

## Where the time goes

One 30-minute run of `87605ebf`, [whose phases all miss their bounds](../docs/measurements/target.md). The method and the limit are those of [the earlier table](where-the-time-goes.md#how-it-was-counted),
with 2,800 to 4,000 profiles a column. Times are in ms. The catalog's check now overlaps planning and execution, so its row has only the wait that remains.

| | Healthy | Slow nodes | Silent zone |
|---|--:|--:|--:|
| **Refused** | 0.06% | 0.47%, and 0.11% lost their connection | 1.1% |
| **Stolen cores** of 96; most of one machine; of the stand-in's machine | 12.1; 35%; 20% | 9.1; 26%; 10% | 5.2; 19%; 6% |
| **1. The time and the limit** | | | |
| Median; its limit; ratio | 209; 92; **2.3** | 252; 92; **2.7** | 271; 92; **2.9** |
| p99; its limit; ratio | 1,513; 114; **13** | 2,160; 115; **19** | 2,285; 118; **19** |
| p99 of the worst 60 s | 2,207 | 2,645 | 2,705 |
| The nodes' CPU time for each answer | 97 | 110 | 98 |
| **2. When half; 90%; the last had finished** | | | |
| Whole queries | 209; 519; 4,328 | 252; 719; 6,010 | 271; 836; 5,700 |
| Catalog | 2; 80; 714 | 2; 88; 983 | 2; 81; 1,120 |
| Planning, with waits for metadata and evaluators | 40; 156; 2,994 | 47; 181; 3,180 | 54; 220; 3,013 |
| Execution | 28; 199; 3,967 | 33; 318; 4,249 | 43; 469; 5,193 |
| Commit | 81; 119; 517 | 83; 129; 571 | 83; 124; 946 |
| The nodes of a scan stage | 11; 29; 41 | 13; 34; 53 | 15; 45; 66 |
| The same in the slowest 1% | 93; 352; 549 | 72; 357; 673 | 94; 425; 755 |
| **3a. Mean critical path: the fastest 90%; the slowest 1%** | 224; 2,078 | 268; 2,603 | 298; 2,720 |
| Computing | 11; 105 | 10; 73 | 11; 74 |
| Loading input | 8; 50 | 9; 86 | 8; 60 |
| Sending: the client's time beyond the driver's | 12; 27 | 14; 113 | 14; 37 |
| Planning, with waits for metadata and evaluators | **56**; **976** | **69**; **947** | **84**; **823** |
| Waiting for admission | 2; 25 | 7; 115 | 2; 99 |
| Waiting for the catalog | 18; 37 | 21; 75 | 18; 77 |
| Waiting for the last batch's lease | 5; 507 | 9; 736 | 15; 782 |
| Waiting in that batch | 28; 234 | 41; 324 | 60; 585 |
| Waiting for the ledger's write | **83**; 113 | **87**; 121 | **86**; 173 |
| **3b. The machines' 96 cores** | | | |
| Compute threads | 17.4 | 18.8 | 17.2 |
| The nodes' other threads | 15.2 | 18.1 | 15.4 |
| Tunnels; MB/s sent | 3.9; 651 | 4.5; 772 | 3.3; 585 |
| Waiting for disks; GB/s read and written | 0.5; 2.6 | 0.7; 3.3 | 0.6; 3.0 |
| Idle | 41.0 | 38.2 | 49.0, 30 of them in the silent zone |
| **4. Why the slowest 1% were last** | | | |
| Arrived during a compaction: of all queries; of these; of refusals | 14%; **79%; 100%** | 14%; **76%; 100%** | 9%; 44%; 82% |
| p99 and refused during compactions | 2,488; 0.4% | 2,939; 3.3% | 2,955; 10.6% |
| p99 and refused between them | 919; 0% | 1,470; 0% | 2,035; 0.2% |
| The longest step was planning; the lease | 54%; 29% | 45%; 33% | 40%; 34% |
| More work: median compute of these; of all | 245; 9 | 214; 11 | 132; 10 |

The runs of `1ef05d79`, `54bd82ca` and this one had other machines and other stolen time, and each ran once, so small differences mean nothing.

- **Faults cost less.** With slow nodes the median is 1.2 times the healthy one, where `1ef05d79` had 2.0 and `54bd82ca` 1.35. Most of the fall in refusals, from 3.8%, came with `54bd82ca`.
- **The healthy tail did not improve.** Its p99 is 1,513, against 1,170 at `54bd82ca` with a quarter of the stolen time, and 1,320 at `1ef05d79`. Evaluators now decline 20% of their requests in a compaction instead of 59%,
  and the nodes then use 41 cores instead of 49. But the wait for a lease has become a wait for the catch-up.
- **The typical query gained 15 ms, not the 40 that the catalog's row lost.** Planning and the waits within batches grew, in part because a ninth of the predictions are refuted and run again.

## What stands in the way

1. **Compactions.** All states catch up at once, on 7 to 11 cores, while cold columns and join indexes are built. Only not rebuilding them would remove that peak, and [nothing proves a compaction harmless](catch-ups.md#options) without reading it.
2. **Nearly half of the nodes' CPU time is outside the compute threads,** and its profile is [flat](coded-expressions.md). So a light refresh costs 12 to 25 ms whatever it computes.
3. **CPU use still rises during a run,** from 33 to 41 cores, while scanned rows rise by 9%. Tasks rise by 44%, `runtime` threads from 7.4 to 11.3 cores, and foreground incremental runs from 3.1 to 5.0.
   A lead, not confirmed: the late rows and delete files of older days are never compacted, so each query has more files.
4. **One write and one read** are 92 ms, and the commit alone takes 83 against its 65.

The check failed on one machine, where DuckDB ran out of disk for 15 answers. The next run had deleted that lake, so those were not compared again.

## The overload with held-out panels

[The figures](../docs/measurements/untuned-panels.md) have 2.1 to 2.3 times the answers of `1ef05d79`, but most of the gain is the portal's queries, which admission now prefers.
The held-out panels themselves rose by 1.3 to 1.6 times, and by 1.04 to 1.3 on one machine, where none repeats. So the aim of twice is missed for them.
Their mean CPU time fell to a third, but the saving is in a few heavy panels, which an overload refuses in either build. Wallboards have only three viewers there, and a warm-up of 70 s may leave states unbuilt.

The scripts of L1 to L4 and L7 passed once each on `87605ebf`, except `slow_evaluator_raises_p99`, which ran only on an earlier build. The soak, the run on 400 nodes and the small cache were not repeated.
