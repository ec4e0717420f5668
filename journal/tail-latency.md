# Tail latency: placement and slow nodes

`scheduling-policy.md` has replaced some of these rules. The last section has the set-up and the main
figures. Unless stated, a
figure here is one run of that set-up. Those marked † are older: a query then had 780 tasks of
0.5 ms, and capacity was 3,400 a minute. Repeated runs of one seed differ by 15% to 20% in p99, so
smaller differences mean nothing. `second-homes.md` and `admission.md` are related.

## Problem

The baseline stole about 40 tasks a query, each a cold read. Warm tasks then became ten times
cheaper, so every move of a task away from its cache became relatively worse. Slow links were not
detected, each driver had to find a slow node by itself, and admitted queries took up to 9.7 s.

## Each mechanism's gain and cost

Measured just before `f1eaa3a`, with seed 3 at 1,150 queries a minute, for 40 s each. The faults are
two slow CPUs that move every 13 s, 1% of store requests taking 10x longer, and one kill. The runs
with everything on were the first and the last. Costs are counted in those two.

| Switched off | Healthy p50, p99 in ms | CPU-s a query | With faults: p50, p99, maximum | Cost when on and healthy |
|---|---|---|---|---|
| Nothing | 331, 801; 349, 829 | 0.657; 0.671 | 344, 894, 1,012; 361, 1,022, 1,261 | |
| Stealing | 342, 883 | 0.662 | 355, 919, 989 | 6 tasks a query move to a warm home |
| Speculation | 346, 991 | 0.653 | 376, 1,053, 1,215 | 0.4 batches a query are restarted |
| Hedging | 352, 838 | 0.686 | 386, 1,195, 1,749 | 1 more store read in 23, and 0.14 ledger writes a query |
| Avoidance | 346, 870 | 0.671 | 1,245; **18% refused** | Per node and second, 10 probes and a store read |
| Balancing | 381, 874 | 0.670 | 408, 1,034, 1,235 | None measurable |

Only avoidance is indispensable by itself. Hedging cuts the maximum by a third, and balancing the
median by a tenth. The gains of stealing and speculation are within the noise here, because
avoidance removes a node that is 10x slower within a second. Stealing matters when a node is only
2x slower (below). No mechanism's CPU time exceeds the 2% by which the machines drifted.

Grouping†, on 140 nodes with 40 cores at 600 queries a minute, took p99 from 3,633 to 891 ms, and a
query from 1.70 to 0.74 CPU-s.

## Trade-offs

**Leases against a durable write per claim.**† Commit `c3f43ad` has the second design, and `d137bcf`
removes it. With one conditional write per task, 1,500 queries a minute need 19,000 writes a second.
The cluster managed about 6,500 and answered 472 queries in the minute, so it collapses at about 500
a minute, against 3,400 with leases. With one write per batch (46 a query), p50 at 1,800 a minute
went from 333 to 669 ms, and 3% were refused.

**Fan-out.**† Groups won by a wide margin (above). Fewer nodes send fewer partial aggregates: 6 MB a
query against 21 MB. Column misses fell too, although each group caches its own copy. `--disable
grouping` is the other design. With nodes sharing cores, both runs had false slow verdicts (42 and
325).

**Steals directly from peers against steals through the lease table.** Commit `a5e3c98` has the
first design, and `cf1bc04` removes it. There a worker claims all of its home tasks at once. An idle
worker polls a random peer every 20 ms, and gets a lease that would wait longer than the same
threshold. The driver learns of the move from the next renewal.

The three variants ran in turn, before there were second homes: 25 s healthy, then 35 s with two
nodes at half speed, which avoidance detects only at times. Cells are seeds 1, 2 and 3.

| Steals | Healthy p99 in ms | p99 with the slow nodes | Refused | Tasks stolen | CPU-s a query |
|---|---|---|---|---|---|
| Through the lease table | 800, 641, 883 | 1,210, 1,507, 1,186 | 1, 0, 0 | 1,330, 1,244, 1,356 | 0.678, 0.699, 0.638 |
| Directly | 1,217, 853, 1,114 | 1,265, 1,312, 2,313 | 0, 2, 0 | 224, 240, 354 | 0.681, 0.691, 0.674 |
| None | 922, 553, 958 | 1,398, 1,255, 2,389 | 4, 0, 57 | 0 | 0.656, 0.627, 0.672 |

The lease table stays. It had the lower p99 in five of six comparisons, and it needs no second queue.
Direct steals sent 42,000 polls a minute, nearly all in vain: only the driver knows which node is
behind. They also depend on a reply from the very node that is slow.

With the first threshold† (a wait above one cold read) a cold start stole 4.3 tasks a query, and the
home won the race for 93% of them. The threshold is now twice that.

## What failed†

- **Avoidance fed itself.** The first version suspected a node after 40 ms and restarted its work
  elsewhere. The cold reads made other nodes late, and 40 cold nodes never settled: 1,726
  suspicions and 96 answers in a minute. Refuted suspicions now lengthen the timeout, a query
  restarts work three times at most, and avoiding a node moves only its own tasks. These changes
  went in together with a lighter workload, so their separate effects are unknown.
- **The median of five round trips** called dozens of nodes slow in the same second, whenever a
  shuffle filled the network. Congestion spares some probes and a slow link spares none, so the
  verdict uses the minimum.
- **A busy node found its store link slow,** because the probe waited in its own runtime. The probe
  now counts completed sleeps. Likewise CPU time is the process's, since the I/O threads take it
  from the compute threads.
- **Inlining up to 16 MiB** sent large partial aggregates to the driver and then on to the merging
  nodes. With 4 MiB, homes that are stable across commits, and the scan's shared chunk reads, a
  healthy run at 1,500 queries a minute went from 1,162 ms and 20 suspicions to 698 ms and none.
- The simulator's seed 73295 found an output that a long-paused driver never freed.

## Not done

One of the final runs with slow peer links had 2.07 times the healthy p99. No driver suspected a
slow node in that run, so the queries that arrived just after the onset waited for the nodes' own
verdict, which took 0.7 s. A likely cause, not confirmed: the hypervisor was taking a quarter of one
machine's CPU time, and two nodes had recovered from a slow verdict 11 s before. `stop_avoiding` counted
such a recovery as a wrong suspicion, and each of those lengthens the answer timeout by half. Since
`70a999e`, only refuted suspicions count. The ratios of the three seeds before that were 1.00, 0.78 and 1.31
for CPUs, 1.13, 0.99 and 2.07 for peer links, and 1.07, 1.26 and 1.37 for store links. All nine were run once
more after it, and the highest was 1.15. Those runs had other machines, so they do not prove the cause.

Stragglers in execution do not hurt even with the mechanisms off (1.02 times healthy). An attempt
takes about 15 ms, so ten times that is less than the queueing in a burst of refreshes.

Scheduling misses its goal of 10 µs a task. The control threads, which also carry shuffles, took
about 8 ms a query on 8 nodes (15 µs a task) and 60 ms on 40 (90 µs). The state machine is a few
percent of that in the profile; the rest is wake-ups, sockets and TLS for five or six messages per
node and stage. Granting the first batch with the offer would remove two of them.

A shuffle gets a bucket for each 16 MiB scanned, even after a partial aggregate of 20 groups. So
three quarters of a dashboard's tasks are nearly empty buckets, and no size of the data brings the
median of all tasks to 2 ms on warm caches. Fewer buckets would need an estimate of the group count,
and a wrong one would make a large aggregate spill.

## Final measurements of this design

Measured on real processes at `861cac4`. Forty one-thread nodes had their own cores on five 8-core AMD
EPYC virtual machines, joined by software tunnels that share those cores. Each seed had its own
machines. DuckDB confirmed every answer.

```sh
shoal-bench run --machines 5 --nodes 40 --threads 1 --pin --memory-limit 3GiB --replicas \
  --shipments 3700000 --days 4 --files-per-day 1 --lake-seed 12 --aliases 54 \
  --history-days 20 --history-file-rows 4000 --ramp-up --warm-up 48s \
  --rate 1170 --duration 60s --timeout 20s --seed 1  # and the options of shoal-bench.md for machines
```

Capacity, searched in steps of 30 s, is 2,031, 2,031 and 2,150 dashboard queries a minute, so the load
is 54% to 58%, beside 20 analyst queries. A query costs 0.6 to 0.7 CPU-seconds and has about 680 tasks.
The median scan task takes 2.1 to 2.6 ms of CPU. Three quarters of the tasks are nearly empty shuffle
buckets, so **the median of all tasks is 0.07 ms**.

### Slow nodes, stragglers and kills

Each run is one 60 s window. Runs of one seed vary by about 20%, which explains the ratios under 1.

| Dashboard p99 in ms, and ratio to healthy | Seed 1 | Seed 2 | Seed 3 | Mechanisms off, one seed |
|---|---|---|---|---|
| Healthy (p50 310 to 380 ms) | 881 | 1,072 | 739 | |
| Two slow CPUs, with a period of 100 ms | | 822 (0.77) | | |
| 1% of attempts take 10x longer | 949 (1.08) | 939 (0.88) | 807 (1.09) | 1,092 (1.02) |
| One kill | 873 (0.99) | 828 (0.77) | 828 (1.12) | |
| Slow CPUs, both kinds of straggler and a kill | 1,004 (1.14) | 970 (0.90) | 834 (1.13) | |
| Healthy at `70a999e`, like the next three rows | 778 | 868 | 808 | |
| Two slow CPUs | 793 (1.02) | 790 (0.91) | 927 (1.15) | 48% refused |
| Two slow peer links | 828 (1.06) | 984 (1.13) | 862 (1.07) | 1.4% refused |
| Two slow store links | 834 (1.07) | 970 (1.12) | 810 (1.00) | 1,837 (2.49) |
| Cold reads, healthy | 1,069 | 876 | 1,110 | |
| Cold reads, of which 1% take 10x longer | 1,256 (1.17) | 904 (1.03) | 1,082 (0.97) | 25% refused; one ledger timeout |

The runs at `70a999e` had other machines of the same kind, whose capacity was not searched. Their last
column is from `861cac4`, where one run with slow peer links gave 2.07 (`journal/tail-latency.md`).
No run with the mechanisms on had a refusal.

- Slow nodes are `--slow-nodes 2 --slow-move-every 25s`, so a run has two onsets.
- Cold reads are `--shipments 240000 --lake-seed 2 --aliases 20 --warm-up 8s -- --test-switch no-caches`,
  at 53% to 71% of their own capacity. The median task takes about 1.7 ms, and a scan task 3 ms.
- "Off" is `--disable stealing,speculation,avoidance,hedging,warming,skew`. When healthy, that gives a
  p99 of 1,084, 1,089 and 941 ms. The mechanisms cost 5.3%, 9.3% and 3.2% more CPU time.

### Overload

Clients have `--refusal-retries 3`. The table has the range over the three seeds. No admitted query
failed, and every refusal was the busy error.

```sh
--rate 1505 --steps 30s@1,3s@2.86,9s@1,3s@7.15,9s@1,3s@14.3,9s@1,15s@2.86,15s@7.15,15s@14.3,10s@1
--rate RATE --burst-every 3s --steps 60s@1,15s@2.86,15s@7.15,15s@14.3,9s@1
```

With synchronised refreshes, capacity is 1,355, 1,280 and 1,518 queries a minute, and `RATE` is 70% of it.

| Arrivals | Load | Admitted p99 in ms | Goodput, of capacity | Refusal p50; p99 in ms |
|---|---|---|---|---|
| Poisson | 0.70x to 0.74x | 891 to 1,396 | 7 of 2,272 refused | |
| Poisson, sustained | 2x | 1,420 to 1,805 | 113% to 135% | 5 to 8; 27 to 72 |
| | Then 5x | 1,499 to 1,800 | 124% to 131% | 4 to 7; 23 to 32 |
| | Then 10x | 704 to 739 | 130% to 131% | 4 to 8; 21 to 30 |
| A spike of 3 s | 2x | 1,607 to 1,764 | 101% to 133% | 6 to 7; 49 to 83 |
| | 5x | 1,786 to 2,149 | 113% to 121% | 5 to 7; 44 to 61 |
| | 10x | 2,023 to 2,116 | 103% to 125% | 5 to 7; 27 to 46 |
| Synchronised | 0.7x | 1,271 to 1,453 | Nothing refused | |
| | 2x | 1,763 to 1,992 | 103% to 114% | 10 to 17; 144 to 163 |
| | 5x | 1,816 to 1,931 | 102% to 115% | 20 to 24; 159 to 177 |
| | 10x | 1,874 to 1,955 | 101% to 116% | 26 to 29; 166 to 273 |

Goodput exceeds capacity because a rate counts as capacity only if under 1% is refused. The last
refusal came at most 1.9 s after an overload ended.

A rolling restart of all nodes (`--restart-every 2s --restart-from 5s --duration 90s`, seed 1) failed
no accepted query. Admitted p99 was 1,892 ms, and 23 of 1,864 dashboard queries were refused: at that
pace the caches do not become warm. Wait for a node's `shoal_node_warm` gauge before the next restart.

[Benchmarks](earlier-benchmarks.md#a-small-cluster-started-cold) has the cold start of a small cluster.
