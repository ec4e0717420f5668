# Tail latency: placement, slow nodes and admission

`docs/scheduling.md` has the resulting behaviour, the set-up and the main figures. Unless stated, a
figure here is one run of that set-up. Two healthy runs of one seed on different machines differed
by 20% in p99, so smaller differences mean nothing.

## Problem

The baseline stole about 40 tasks a query, each a cold read. Warm tasks then became ten times
cheaper, so every move of a task away from its cache became relatively worse. Slow links were not
detected, each driver had to find a slow node by itself, and admitted queries took up to 9.7 s.

## Each mechanism's gain

| Switched off | Condition | With it | Without it |
|---|---|---|---|
| Avoidance, with forwarding and hand-off | Two slow CPUs | p99 785 to 1,043 ms | 8% refused, p50 792 ms |
| Stealing, speculation and hedging as well | The same | | 36% refused, p50 3,629 ms |
| All four | Healthy | Maximum 1,496 ms | Maximum 5,276 ms, with the same p99 |
| Grouping | 140 nodes on 40 cores, 600 queries a minute | p99 891 ms, 0.74 CPU-s a query | 3,633 ms, 1.70 CPU-s |
| Balancing | Healthy; 2x overload | p99 1,082 ms; 3,180 to 3,500 a minute | 1,129 ms; 3,432 a minute |

Stealing, speculation and hedging were not measured apart. **Balancing showed no gain.** In its unit
test it takes the busiest node from over 1.5x the mean to under 1.12x, but these machines saturated
with about half of their cores used by the nodes, so the busiest node was probably not the limit.
It stays on because it cost nothing measurable, and it should be measured on a faster network.

## Trade-offs

**Leases against a durable write per claim.** Commit `c3f43ad` has the second design, and `d137bcf`
removes it. With one conditional write per task, 1,500 queries a minute need 19,000 writes a second.
The cluster managed about 6,500 and answered 472 queries in the minute, so it collapses at about 500
a minute, against 3,400 with leases. With one write per batch (46 a query), p50 at 1,800 a minute
went from 333 to 669 ms, and 3% were refused.

**Fan-out.** Groups won by a wide margin (above). Fewer nodes send fewer partial aggregates: 6 MB a
query against 21 MB. Column misses fell too, although each group caches its own copy. `--disable
grouping` is the other design. With nodes sharing cores, both runs had false slow verdicts (42 and
325).

**Steals directly from peers** were not built. A worker claims one batch ahead, so it holds almost
nothing to steal, and under 0.2% of tasks are now stolen at all. With the first threshold (a wait
above one cold read) a cold start stole 4.3 tasks a query, and the home won the race for 93% of
them. The threshold is now twice that.

## What failed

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
- **Admission by each node's own compute time** gave 3.9 s at 10x overload. The query log showed
  why: two or three nodes drove every query. Retrying clients had found the nodes with the lightest
  tasks. Using the busiest peers' time gave 1.2 s. Sharing the overload verdict came afterwards and
  showed no further gain.
- **Cold costs refused a cold start.** The first queries are slow once, not each. Cold queries are
  now left out of the estimate, and a new node's limit is doubled.
- **A spike still exceeds 3 s.** Lowering the burst limit from 2 s to 1.7 s did not fix it (3,440
  and 2,589 ms), and refused 25 queries at half load when a peer link turned slow during a burst,
  which made that run's p99 infinite. It was undone. A likely cause, not confirmed, is that offers
  and reports queue behind shuffles in the machines' tunnels.
- **Inlining up to 16 MiB** sent large partial aggregates to the driver and then on to the merging
  nodes. With 4 MiB, homes that are stable across commits, and the scan's shared chunk reads, a
  healthy run at 1,500 queries a minute went from 1,162 ms and 20 suspicions to 698 ms and none.
- The simulator's seed 73295 found an output that a long-paused driver never freed.

## Not done

Scheduling misses its goal of 10 µs a task. The control threads, which also carry shuffles, took
about 8 ms a query on 8 nodes (15 µs a task) and 60 ms on 40 (90 µs). The state machine is a few
percent of that in the profile; the rest is wake-ups, sockets and TLS for five or six messages per
node and stage. Granting the first batch with the offer would remove two of them.

Homes are balanced by bytes and threads, not by a node's measured speed. Second homes are not kept
warm, so the onset of a fault costs one cold read.
