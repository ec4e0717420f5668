# Tail latency: placement and slow nodes

`docs/scheduling.md` has the resulting behaviour, the set-up and the main figures. Unless stated, a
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
