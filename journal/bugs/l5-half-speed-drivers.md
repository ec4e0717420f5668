# L5: a node at half speed drove its full share of the queries

**Found by** a model, on processes (`../choosing-replicas.md`): two of six nodes stayed saturated while the others were half idle.

**Cause.** Placement moves a slow node's tasks, but not its planning and its clients' protocol. The simulator planned beside the compute threads, so it hid this. `--driver-millis` now takes a thread, and `--workload light` has the queries.

**Fix.** A node that is saturated and has a slow processor forwards new dashboards to a peer with room (`admission/spare_drivers.rs`). Its queries in planning count towards that. The thresholds are those of placement and admission.

Simulated on eight one-thread nodes with `--link-megabytes 500 --share-loads --warm-up 20 --duration 30 --slower-every 4`, and `--driver-millis 1` unless stated. Cells are the p99 in ms of seeds 1 to 3, and the refused share.

| Workload | Half speed | CPU use | Before | After |
|---|---|--:|---|---|
| `light --driver-millis 20 --cost-factor 0.3 --load 0.27` | A quarter | 53% | 820, 1,198, 735; none | 464, 409, 426; none |
| The same with `--load 0.32` | A quarter | 63% | 2,380, 2,693, 1,508; 0.5% | 678, 615, 1,476; 0.1% |
| The same with `--load 0.4` | None | 79% | 642, 547, 617; none | 642, 547, 627; none |
| `light --driver-millis 10 --load 0.8` | None | 100% | 1,442, 1,449, 1,436; 42% | The same |
| The same | A quarter | 94% | 2,655, 2,586, 2,502; 51% | 2,660, 2,506, 2,490; 52% |
| `target --driver-millis 5 --load 0.27`, 13 seeds | None | 81% | 9.4% | The same |
| `mixed --load 0.525` | A quarter | 64% | 1,896, 1,463, 1,432; 0.2% | 1,919, 1,396, 1,524; 0.1% |
| `shippers --load 3`, on four nodes of two threads | A quarter | 86% | 1,905, 1,854, 2,043; 7.4% | 2,026, 2,017, 2,133; 8.5% |
| `uniform --load 0.525` | A quarter | 61% | 3,197, 1,628, 1,857; 2.0% | 3,008, 1,568, 1,921; 1.5% |
| `large-files --load 0.42` | A quarter | 63% | 3,002, 5,658, 2,401; 4.6% | 2,997, 5,563, 2,298; 2.1% |
| `target --driver-millis 5 --load 0.22`, 13 seeds | A quarter | 68% | 8.6% | 8.6% |

`mixed --load 0.7` and `shippers --load 3` on four healthy nodes are unchanged. The `shippers` row forwards 0.1% at most, so its difference is probably noise.

**Cost.** A forwarded query gets an accept record. In the second row a ninth are forwarded, and the median rises from 228 to 234 ms.

**What failed.**

- Without the condition that the group has room, an overloaded `target` forwarded a fifth of its queries.
- The share of threads with batches alone worked in the simulator. On processes it forwarded only a seventh of a saturated node's queries, which waited for planning.
- If contention counts as slowness, healthy nodes forward up to 20% in bursts, for no clear gain.
- Sending the planning load to peers adds four bytes to each message. That alone took seed 1 of `silent_or_slow_zone_delays_the_others_no_more_than_a_dead_one` from 1,910 to 2,815 ms with slow links, and failed it. The cause of that sensitivity is unknown.

**Open.** Forwarding helps little where tasks saturate the node, as in the last three rows, which miss the target of 1% refused. Seven healthy nodes, which have the same capacity, refuse 0.1%, 1.0% and 7% of those workloads.
Latency was not measured on processes, so the first run's p99 of 2.3 s may have further causes.

**Tests.** The simulator's `half_slow_machines_forward_the_light_queries_that_saturate_them`, and `test_saturated_slower_node_forwards_dashboards_to_its_peers`, which counts forwarded queries on processes.

**On processes** that test at first passed only on a busy machine. `pool/slowdown.rs` divided the compute threads' busy time by the CPU time of the whole process. On a node that was stopped half of the time,
samples of 60 to 73 ms had 77 to 183 ms of that, because the threads that serve clients ran on other cores. The simulator is given the true slowdown, so it cannot show this.

A second measurement now uses each slice's own CPU time, and credits other threads only by the compute threads' share of the cores. In 6 s the throttled node forwarded 97 queries instead of 4, and an unthrottled one none (debug build, busy machine, one run each).
It decides only forwarding. For exclusions or placement it would be too sensitive to other programs. It costs one reading of a thread's clock for each slice.
Capping the process's CPU time in each short interval was rejected, because that clock lags by a tick of 4 ms for each running thread.
