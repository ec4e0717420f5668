# Where the time goes

This is the table of `1ef05d79`. [That of `87605ebf`](target-run-2.md#where-the-time-goes) uses the same method.

## The question before the run

Where does a dashboard query's time go on the target cluster at `1ef05d79`, and how far is it from the hardware's limit: when healthy, with 5% of the
nodes slowed, and past saturation? One machine holds a quarter of the nodes and has no links between zones, so it cannot show the fan-out, the traffic
or the imbalance of 24 nodes. The smallest cluster that answers the question is the target's own.

## The runs

Both used the release build of `1ef05d79` on [the target cluster](../docs/contributing/target-benchmark.md): 24 nodes of 4 threads and 12 GiB, on twelve virtual machines of
8 AMD EPYC cores in three zones. A thirteenth had the stand-in and the driver. The lake had 60 million shipments, a REST catalog and the `s3` profile.
The workload was `full`, after a warm-up of 2 minutes.

- **Run 1** had `--phases 10m@healthy,5m@slow-nodes`: two nodes slowed tenfold, 1% store stragglers and a kill each minute. The hypervisor took 42% of one machine throughout, and 43% of a second in the slow phase.
- **Run 2** had `--steps 6m@1,3m@2`, after those two machines were replaced. Its question was whether they had caused the healthy phase's tail.

Each ran once. **Samples of 1,311 and 661 answers matched DuckDB.** Disk caches had 6 GiB instead of 8, and the build had no stragglers in execution.
Zones were set 2 ms further apart: from one machine, round trips were 1.2 and 1.8 ms within its zone, and 3.5 and 6.7 ms to the others. Traffic went through tunnels
that use the machines' cores, and a fixed loop took 0.54 to 1.22 s, depending on the machine.

## The table

Times are in ms, and are those of answered dashboard queries unless a row says otherwise.

| | Run 1, healthy | Run 1, slow nodes | Run 2, healthy | Run 2, twice the load |
|---|--:|--:|--:|--:|
| Length | 600 s | 300 s | 360 s | 180 s |
| Offered; answered, a minute | 20,012; 19,974 | 20,105; 19,321 | 20,008; 19,974 | 40,416; 33,587 |
| **Refused** | 0.19% | 3.8%, and 0.13% lost their connection | 0.17% | 16.9% |
| **Stolen cores** of 96; most of one machine | 6.7; 42% | 10.3; 43% | 4.8; 11% | 6.7; 22% |
| **1. The time and the limit** | | | | |
| Median; its limit; ratio | 245; 92; **2.7** | 490; 92; **5.3** | 231; 92; **2.5** | 686; 92; **7.4** |
| p99; its limit; ratio | 1,320; 114; **12** | 2,929; 128; **23** | 1,349; 113; **12** | 3,011; 127; **24** |
| p99 of the worst 60 s; refused in it | 1,935; 1.5% | 3,618; 6.8% | 1,885; 0.9% | 3,443; 17.7% |
| The nodes' CPU time for each answer | 95 | 126 | 92 | 99 |
| **2. When half; 90%; the last had finished** | | | | |
| Whole queries | 245; 519; 7,797 | 490; 1,432; 9,272 | 231; 480; 4,447 | 686; 1,644; 14,509 |
| Admission | 0; 2; 1,925 | 0; 130; 3,176 | 0; 1; 1,451 | 1; 248; 2,279 |
| Catalog | 52; 117; 794 | 59; 147; 3,470 | 51; 114; 626 | 66; 159; 2,386 |
| Planning | 32; 156; 1,102 | 63; 239; 1,998 | 29; 149; 904 | 71; 269; 2,039 |
| Execution | 18; 169; 7,468 | 114; 912; 8,581 | 16; 162; 4,032 | 238; 1,100; 13,466 |
| Commit | 85; 122; 828 | 89; 146; 1,214 | 85; 120; 574 | 95; 156; 2,059 |
| The nodes of a scan stage | 8; 20; 29 | 20; 86; 185 | 8; 19; 24 | 44; 221; 356 |
| The same in the slowest 1% | 102; 407; 697 | 96; 610; 1,611 | 134; 556; 826 | 167; 660; 1,404 |
| The nodes of a later stage | 78; 116; 142 | 132; 250; 278 | 75; 134; 155 | 125; 238; 294 |
| **Median; p99; refused, by workload** | | | | |
| `portal` | 228; 1,082; 0.14% | 493; 2,628; 3.2% | 214; 1,113; 0.11% | 707; 2,715; 16% |
| `wallboard` | 270; 1,597; 0.26% | 427; 3,145; 4.6% | 260; 1,657; 0.27% | 540; 3,010; 16% |
| `drilldown` | 284; 1,599; 0.28% | 774; 3,669; 4.5% | 263; 1,569; 0.20% | 1,306; 4,136; 27% |
| Analysts, in s | 0.9; 11; 0% | 2.8; 40; 0% | 0.7; 12; 0% | 7.0; 62; 26%, and 4 timeouts |
| **3a. Mean critical path: the fastest 90%; the slowest 1%** | 251; 1,744 | 524; 3,825 | 240; 1,764 | 687; 3,807 |
| Computing | 9; 121 | 12; 185 | 9; 103 | 11; 154 |
| Loading input from disk, peers or the store | 9; 80 | 12; 185 | 9; 82 | 8; 102 |
| Sending: the client's time beyond the driver's | 9; 17 | 19; 80 | 8; 21 | 17; 46 |
| Planning, with waits for metadata and evaluators | 52; 154 | 99; 245 | 49; 140 | 112; 234 |
| Waiting for admission | 3; 159 | 28; 238 | 1; 182 | 51; 196 |
| Waiting for the catalog | **59**; 95 | 74; 250 | **58**; 97 | 80; 213 |
| Waiting for the last batch's lease | 5; **653** | 83; **1,507** | 4; **711** | **172**; **1,422** |
| Waiting in that batch, for a thread, a read or a message | 19; 247 | **102**; 735 | 17; 233 | 134; 990 |
| Waiting for an identical query, or a takeover | 1; 87 | 3; 228 | 1; 66 | 3; 263 |
| Waiting for the ledger's write | **87**; 131 | 93; 171 | **87**; 127 | 100; 187 |
| **3b. The machines' 96 cores** | | | | |
| Computing: the compute threads | 17.5 | 20.7 | 17.2 | 29.9 |
| Planning, scheduling, protocols: the nodes' other threads | 10.9 | 15.6 | 10.1 | 19.7 |
| Sending: transfer threads; tunnels; MB/s | 1.6; 3.8; 619 | 2.0; 5.0; 762 | 1.6; 3.5; 604 | 2.5; 6.3; 1,004 |
| Disk: the cache's threads; iowait; GB/s read and written | 1.8; 0.6; 2.4 | 2.6; 0.6; 3.1 | 1.8; 0.7; 2.3 | 3.7; 0.6; 4.5 |
| The store's replicas, the kernel and the machines' own services | 7.8 | 9.4 | 7.4 | 11.2 |
| Idle | **47.0** | 32.0 | **50.4** | 17.6 |
| Mean number of compute threads that waited for a core | 12 | 30 | 11 | 58 |
| **4. Why the slowest 1% were last** | | | | |
| Arrived during a compaction: of all queries; of these; of refusals | 13%; **79%; 100%** | 17%; 56%; **94%** | 14%; **95%; 100%** | 14%; 12%; 31% |
| p99 and refused during compactions | 2,103; 1.5% | 4,434; 20% | 2,113; 1.2% | 3,091; 37% |
| p99 and refused between them | 910; 0% | 2,550; 0.3% | 720; 0% | 2,999; 14% |
| Waiting for others: the lease was the longest step | 56% | 54% | 60% | 48% |
| More work: median compute of these; of all | 383; 9 | 472; 14 | 268; 9 | 398; 12 |
| A slower machine: the two with the most of these, as share (stolen time) | 24% (4%), 21% (42%) | 29% (41%), 22% (2%) | 17% (7%), 17% (11%) | 32% (10%), 29% (22%) |
| A fault: a takeover was the longest step | 0.6% | 1.3% | 0% | 0.4% |

### How it was counted

- **The limit of a query** is one read of the catalog and then one write to the ledger, 27 and 65 ms at the profile's medians, plus its measured compute divided among a zone's 32 threads.
  The table has the quantiles of that sum. It leaves out the store's own tail and the network, so the p99's limit is optimistic.
- **The limit of the rate** is about 110,000 queries a minute: 96 cores, at the 52 ms that compute threads spend on an answer when healthy. That takes today's operators as given.
  Past saturation the cluster answered 33,600, which is 3.3 times less. Memory is no limit: scans read 16 GB/s, and the twelve machines of run 1 scanned 1,100 GB/s in a test.
- **Whole queries** come from the driver's record of every request. Its dispatch lag had a p99 under 5 ms, and its machine was at least 61% idle in each phase.
- **Steps and critical paths** come from 6,300 to 12,000 profiles a column, fetched during the runs: 4% of the answers, 20% of the slowest tenth and half of the slowest 1%, weighted accordingly.
  So a step's last is the sample's last. Fetching them added load, whose cost was not measured.
- **A stage's row** has the medians, over the stages that ran on four nodes or more, of the times from the first lease until half, 90% and all of those nodes had reported.
- **Cores** come from `/proc/stat` and each thread's counters, every 2 s, over the whole phase. With the stolen cores they add up to about 98, because the two sources differ slightly.
- **A compaction** is the 25 s from the first commit of the large one, which comes every 3 minutes. A query's machine is that of the node with most of its critical path.

## What it shows

**A typical query waits.** Among the fastest 90% of run 1's healthy phase, 58% of the time is the catalog and the ledger, 21% planning, and 4% computing. Half of the cores are idle.

**The healthy tail is the compactions.** In run 1, evaluators then declined 45% of their requests instead of 5%, and their background runs took 5.1 cores instead of 0.4. The nodes' CPU use rose from 30 to 44 cores.
Queries then queued for leases and were refused, although 31 cores were idle on average over the 25 s. The shortage is real at the peaks: during a slow query, its node's cores were a median 12% idle, and the cluster's 22%.

**A wrong guess: that the half-stolen machine caused that tail.** Its replacement had 1% of the slowest queries instead of 21%, and p99 between compactions fell from 910 to 720 ms. The phase's p99 did not move.

**One node has more work.** In run 1's healthy phase it had 1.8 times the median node's estimated input, and 24% of the slowest queries. In run 2 the node at the same index had 1.6 times, and 14%. The cause was not investigated.

**The slow phase doubles even the median,** mostly through waits for leases and within batches. Only 1% of the slowest queries had most of their path on a slowed node, but a wait counts for the node that finally ran the batch.
The two half-stolen machines had 46%. So this run cannot tell the injected faults from the hypervisor's. Both of its compactions also coincided with a kill.

**Past saturation the nodes use 56 of the 96 cores.** Another 18 are idle, and the rest go to the tunnels, the hypervisor and the machines' other work. Of the nodes' CPU time, 46% is outside the compute threads.

## What to speed up first

1. **Keep incremental states across a compaction,** or share one full run among a panel's viewers while its state is rebuilt. Compactions have every healthy refusal, and, together with two kills, 94% of those with slow nodes.
   Between them, the p99 of each workload, over all that time, is within its healthy bound in both runs.
2. **Move queued batches off busy and partly slow nodes sooner.** The wait for a lease is 37 to 40% of the slowest 1% in every column. In the healthy phases, three quarters of that wait ended with the batch's own node claiming it.
3. **Shorten the typical query's fixed waits.** The catalog takes 59 ms against one read's 27, the commit 87 against one write's 65, and planning 52, or 84 for wallboards. Twice the limit needs about 60 ms less.
4. **For capacity, cut the CPU time outside the compute threads,** which is 45% of the nodes' when healthy. Computing is only 9 ms of the typical critical path.
