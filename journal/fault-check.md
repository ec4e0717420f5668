# Checking P1 to P3 from outside

The simulator models the executor and gossip, and its author wrote the protocol. This check was
written by a model that wrote none of the scheduler, ledger or node, and it runs real processes.
`docs/contributing/fault-suite.md` has the command, the faults and the exact checks.

## The promises

From the design, the interface, `docs/guarantees.md` and `docs/clients.md`:

| Promise | Check |
|---|---|
| P1: a result equals a single-machine run; no row is doubled or dropped; none is partial | `rows` |
| Outputs of different attempts of a nondeterministic task are never mixed | `rows`, on `random_shuffle` |
| P2: one snapshot per table, current during the accept; a takeover never replans | `snapshot`, `single_identity` |
| One idempotency key gives one query, at any node and after a restart | `single_identity` |
| P3: no client sees an outcome before the manifest is stored; no false success in an outage | `durability` |
| One outcome, the same at every node, also with two live drivers or a racing cancel | `single_outcome` |
| Any node serves an accepted query by ID; 404 only if the ledger has no such query | `replies` |
| An outcome within 60 s of losing the driver, even if no client reattaches or knows the ID | `deadline` |
| Saved results outlive all nodes and their disks | `durability` |
| A disconnect does not cancel; a node cut off from the store fails nobody's query | `failure_cause` |
| 99% of the queries that lose a driver succeed | `success_share` |
| SIGTERM drains and exits; no fault crashes another node | `no_crash` |
| Goal: a new driver within 2 s | Reported, not enforced |

## Method

- The rows check is `shoal_check`, fed with every distinct result of every query. The lake is two
  pyiceberg tables, because the freight lake commits only from inside `shoal-bench load`.
- Two drivers of a deterministic query produce the same rows, so an overwritten manifest would be
  invisible. One template therefore has a column that depends on `random()`, and the manifest's
  modification time must precede the first reply with an outcome.
- A fault near the end of a query proves nothing, so a loss counts only if a later reply shows the
  query still running or under a new driver. One fault can cause several losses.
- The checker is tested on 35 records: correct ones, and copies doctored in one way each.

## Runs

Measured on real processes: 20 single-threaded release nodes, the `s3` profile, 1.5 million rows,
6 queries a second (`--nodes 20 --rate 6`). The 32-core machine was also compiling, with load
averages from 23 to 116, so the times are upper bounds. Each run was made once.

| | First: `143c3ce` | Second: after the fixes |
|---|---|---|
| Duration, seed | 900 s, 1 | 360 s, 2 |
| Commits to the lake | 240 | 109 |
| Accepted queries; reads of rows | 4,582; 11,883 | 1,972; 5,231 |
| Kills, pauses, drains | 207, 79, 41 | 83, 33, 18 |
| Store partitions, peer partitions | 49, 48 | 20, 19 |
| Cluster restarts, store outages | 9, 9 | 4, 4 |
| Driver losses; the faults that caused them | 483; 369 | 143; 132 |
| Wrong, stale, conflicting or unreadable results | 0 | 0 |
| Succeeded, of all that should have | 4,308 of 4,312 | 1,881 of 1,881 |
| Succeeded, of those that lost a driver | 336 of 340 | 120 of 120 |
| From the loss to the outcome: median, maximum | 2.2 s, 55.5 s | 1.1 s, 19.1 s |
| Violations | 2 | 0 |

Seconds from the fault to the first reply that names a new driver, as median and maximum. The
machine was busier in the first run, so the columns do not measure the fixes.

| Fault | First | Second |
|---|---|---|
| SIGKILL | 0.50, 23.73 | 0.39, 0.57 |
| SIGTERM | 0.48, 1.90 | 0.33, 0.54 |
| SIGSTOP | 1.37, 21.76 | 1.25, 1.53 |
| Peer partition | 1.23, 4.65 | 1.16, 4.30 |
| Store partition | 8.75, 25.76 | 8.61, 8.98 |
| Restart of the cluster | 7.21, 18.17 | 3.30, 14.45 |

## Findings

1. **An accepted query was reported as unknown** (first run, once in 4,582 queries). A reattach sent
   0.6 ms after the 202 got `42704`, while the driver's peer port was cut. The cause, from reading
   the code: the standby could not reach the driver, began a lookup before the accept record was
   durable, and gave its stale answer to a client that arrived later. Fixed in `c86cb85`. At that
   frequency, a six-minute run without it does not show that the fix works.
2. **The cap on lost drivers failed innocent queries** (first run, 4 queries, `57P02`). Pauses and
   store outages counted as crashes, which made the share 98.8%. Fixed in `6da459d`. The checker
   passed this at first: it excused every query that overlapped an outage, as all four did. It now
   excuses only `58030`, and reports the first record.
3. **The 2 s goal is missed** for a driver that is cut off from the store, which hands over only
   after its 8 s request timeout, and after a restart of the whole cluster, where a query without a
   waiting client needs the sweep. Both remain.

One wrong guess: reading a run in progress, I took a takeover for a wrong suspicion. The driver was
in a 70 s pause, and a fault enters the record only when it ends.

## On separate machines

The faults of processes come from a seeded schedule on each machine, and partitions and power losses
from the VM service. Each VM logged the partitions and power losses that it observed through
heartbeats, so the fault log holds what took effect. Ten 2-core VMs (AMD EPYC) ran two release nodes
each, and an 8-core VM the store and the clients. All ten were destroyed before the audit.

| | Third: `1367d7c` | Fourth: `3d834e1` |
|---|---|---|
| Duration, rows, queries a second | 560 s, 1.5 million, 6 | 600 s, 2 million, 8 |
| Long queries at once, at most; mean gap between a node's faults | 5; 30 s | 10; 22 s |
| Accepted queries; reads of rows | 3,100; 8,106 | 3,966; 9,817 |
| Kills, pauses, drains | 137, 55, 32 | 239, 77, 49 |
| Power losses, group partitions, full file systems, each counted per VM | 37, 16, 0 | 35, 25, 14 |
| Store partitions, store outages, snapshot expiries | 41, 2, 18 | 65, 3, 19 |
| Drivers replaced in mid-query; takeovers from a live driver | 39; 18 | 192; 121 |
| Wrong, stale, conflicting, late or unreadable results | 0 | 0 |
| Succeeded, of those that lost a driver | 42 of 42 | 141 of 184 |
| Succeeded, of the dashboard queries that met a new fault | 837 of 837 | 1,710 of 1,710 |
| Failed with `58P01` after an expiry, and left out | 6 | 48 |
| From the loss to the outcome: median, maximum | 3.8 s, 15.3 s | 5.9 s, 35.8 s |
| Audit; check | 52 s; 18 s | 18 s; 10 s |
| Violations | Too few takeovers | 111 unexplained failures; both success shares |

I expected faults that are not aimed to hit a driver about one time in four. It was one in eight, so
the fourth run keeps more long queries running. Aiming would need a channel from the clients to the
machines, or a trigger on each node, which would also hit the successor and measure only the cap on
crashes. The audit was limited by one Python process, and now uses several. DuckDB checks the rows
during the load, so the final check has few left.

4. **A crashing query could kill the whole cluster.** Found by writing a test for each limit in
   `docs/guarantees.md`. The cap on dead drivers applied only from 8 s after the first loss, and
   killing each new driver at once took 11 of 12 nodes in 0.3 s. Now it stops at four.
5. **One node's full disk failed other nodes' queries** (fourth run, 111 queries, `53200`). Outputs had
   begun to spill between the two commits, and a failed write failed the query. An output that the
   disk refuses now stays in operator memory. On one machine (`--nodes 6 --rows 2000000 --duration 120`,
   one run each) 4 of 24 long queries failed so before, and 0 of 38 after. It was not repeated on VMs.
   An operator that must spill on a full disk still fails its query, with no attempt on another node.
6. One query of the fourth run failed with `57P02` because three nodes died while running one task.
7. One local run ended on an HTTP reply that was not JSON, and did not record it. My guess, unproven,
   is that another program had taken a dead node's port. Nodes now have a loopback address of their
   own, and such a reply is a violation of `replies`.

### The 30-minute run

A second checker, who had written none of the engine or the suite, ran a rehearsal and then the full
run, once each, with the fourth run's machines and rates. That checker also wrote the fixes of
findings 8 to 10, which nobody else has reviewed. The rehearsal's audit used the same hosts.

| | Fifth: `0307643` before its rebase | Sixth: `28ba236` |
|---|---|---|
| Load and faults together | 300 s | 1,805 s |
| Accepted queries; reads of rows | 2,184; 5,492 | 12,163; 30,743 |
| Kills, pauses, drains | 128, 41, 19 | 705, 288, 141 |
| Power losses, group partitions, full file systems, each counted per VM | 25, 8, 7 | 117, 58, 49 |
| Store partitions, store outages, snapshot expiries | 33, 1, 11 | 175, 8, 57 |
| Drivers replaced in mid-query; takeovers from a live driver | 98; 45 | 588; 256 |
| Wrong, stale, conflicting, late or unreadable results | 0 | 0 |
| Succeeded, of all that should have | 1,999 of 2,000 | 11,153 of 11,159 |
| Succeeded, of those that lost a driver | 50 of 51 | 437 of 443 |
| Succeeded, of the dashboard queries that met a new fault | 808 of 808 | 5,177 of 5,177 |
| Left out: intended errors, statement timeouts, cancellations | 59, 44, 27 | 319, 316, 122 |
| Left out: `58P01` after an expiry; of these, lost a driver | 54; 41 | 247; 186 |
| From the loss to the outcome: median, maximum | 7.5 s, 35.6 s | 7.0 s, 44.1 s |
| Violations | `no_crash`, `success_share` | `success_share` |

The sixth run **misses the 99%**, with 98.6%. The expiries flatter that share: they end 29% of the
queries that lose a driver, and presumably the longest ones, before these can meet more deaths. The
hosts started 45 s after the load, and the network and power faults 55 s later.

| Seconds to the first reply that names a new driver | Within 2 s | Median | Maximum |
|---|---|---|---|
| Kill | 316 of 385 | 0.7 | 30.5 |
| Drain | 47 of 58 | 0.6 | 20.1 |
| Pause | 77 of 135 | 1.7 | 15.5 |
| Group partition | 21 of 28 | 1.3 | 34.9 |
| Store partition | 20 of 93 | 4.1 | 16.5 |
| Power loss, eight times of all ten VMs | 19 of 112 | 4.1 | 17.0 |

These are upper bounds: they include store outages, and 3 s for each poll that meets a paused node.
At `28ba236` the simulator passed 100,000 seeds, and caught each of the six planted bugs by seed 17.

8. **A driver with a full disk retried its own batch until the query failed.** Two fixes had crossed:
   the executor began to report a failed spill as transient, while the scheduler moved a batch off the
   driver only after `53200`. With both errors modelled, seed 3318 failed. Fixed in `0307643`.
9. **The disk cache's flusher panicked on a full disk** (fifth run, once). foyer 0.22 abandons the other
   writes of a batch when one fails, and then expects their buffer to be free. Its I/O engine cannot be
   wrapped, because the trait's argument types are not exported, and preallocated files would not help
   under a quota. Since `d378f28` nothing is inserted while the disk is nearly full. A write that
   fails for another reason can still end the flusher.
10. **A driver behind a partition was counted as dead** (sixth run, three of the six failures). The
    transport reported timeouts and unknown addresses with the event that the scheduler documents as
    "refused or reset", so the two sides took a query from each other until the cap failed it. One such
    query had lost a single node. The simulator sent that event only for refusals and at random. I
    inferred the cause from the nodes' logs and the code. `176c0b8` separates the two events. It passes
    100,000 seeds and the 40-second suite, but **has not had a 30-minute run**.
11. **The cap on dead drivers fails innocent queries** (the other three, and one in the fifth run). Four
    drivers of each really died within 26 s, one of them in a power loss. That alone is 0.7%, so 99% has
    little margin even after finding 10, and 99.9% is out of reach at this rate of deaths. I did not
    raise the cap or exempt restarts of the cluster, since a query that crashes every worker looks the
    same. A remedy needs evidence of which query caused a crash.

## The third checker

A third model, which wrote no engine code, listed the promises again and judged the suite against them.

- **The exclusion of expiries was unfaithful.** The 99% has no such exception, and deleting files in use
  failed long queries within 30 s, before they could fail or be late for any other reason. Files now
  outlive every query, and their deletion in mid-query is a separate run. Failures in a store outage now
  count too. Outcomes that the client asked for are still left out.
- **The denominator was generous:** it held queries whose driver survived a brief fault. The share must
  now also hold among queries whose driver was replaced, and among those whose driver died.
- **Unchecked under faults were** slow nodes and their hand-offs, the busy error, Flight tickets at other
  nodes, binary, CSV and Arrow results, damage to a live cache, repeated queries across commits, outer
  joins, percentiles, ties and an unordered `LIMIT`. The gap between a node's faults went from 22 s to
  18 s, so that the two new kinds displace none.

Each run was made once, on the same ten VMs, and only the last one's audit had new machines. Their speed
varied, and the power losses and partitions were drawn at random, so the rows do not isolate the fixes.
The two runs with seed 104 had the partitions and the times of power losses of the second one's start.

| Commit, seed | Minutes | Power losses of all VMs | Succeeded after losing a driver | Late outcomes | Loss to outcome: median, maximum |
|---|---|---|---|---|---|
| `6adf6ed`, 101 | 9 | 9 | 170 of 175 | 0 | 8.3 s, 57 s |
| `9495fc8`, 102 | 30 | 9 | 544 of 598 | 23 | 11.1 s, 133 s |
| `7eb7193`, 103 | 7 | 1 | 120 of 120 | 0 | 5.1 s, 33 s |
| `4580f21`, 104 | 10 | 2 | 185 of 185 | 0 | 6.4 s, 52 s |
| `e46d023`, 104 | 9 | 2 | 180 of 180 | 0 | 7.6 s, 53 s |
| `861cac4`, 106 | 30 | 11 | 660 of 661 | 0 | 6.7 s, 56 s |

No run had a wrong answer. `recovery.md` has the fixes of findings 11 to 14.

12. **One lost output of a window restarted every later stage.** A 3 s query then needed a gap between
    faults as long as itself, and 53 reached the takeover timeout in the second run.
13. **A replaced driver that resumed kept moving the deadline.** About half of the 23 late outcomes began
    with a hand-off instead, which starts no timeout in the engine. The check still counts from there.
14. **Fetches waited 4 s for a paused holder**, often several times in a row.
15. **The limit on planning time counted a pause** (last run, once). The client got `54000`, which says
    that the query is at fault. Pausing a busy node for 32 s reproduced it, and no longer does at `6c70d51`.

The last run also refused six dashboard submissions as busy, at a load that is normally admitted.

### The soak

16. **With a disk cache, nodes of 1 GiB grew to 950 MiB in 20 minutes**, lost their memory cache and doubled
    p50. I took it for a leak, but a counter in the allocator showed level live bytes once two things were
    changed. The cache's reads had started up to 226 blocking threads, and glibc had fixed its limit of
    arenas before the node set it to one, so about 70 arenas held 340 to 400 MiB. With both corrected,
    nodes levelled off at 670 MiB. The two changes were not measured apart.

Without snapshot expiry, p50 went from 200 ms to 245 ms in 20 minutes. Every node reads each new metadata
file, which reaches 800 KB in an hour. At ten times the commit rate that came to over 1 GB a node in five
minutes, and latency collapsed, presumably because the VMs' link saturated. The soak therefore keeps 100
snapshots. Whether the drift had that cause is unproven: a fixed loop on the same VM later took between
81 ms and 125 ms of CPU time, and p50 followed it.

DuckDB checks only 20 to 30 answers a second on the default lake, hence the aliases. I ran `shoal_check`
on successive parts of the record during the run, instead of once after it.

## The fourth checker

A fourth model, which wrote no engine code, checked the rewritten scheduler, executor and planner.

### Review of changed fault tests

| Change | Verdict |
|---|---|
| `a5e6740` allows `57014` at submit | Accepted. `docs/guarantees.md` documents that reply, so the old check was wrong. The allowance needs a timeout that the client set and that had elapsed since this request was sent, and its test rejects an early one and one without a timeout. `failure_cause` is unchanged in effect. One gap: it would also excuse a repeated key of a query that was already accepted |
| A briefly paused driver no longer starts the takeover timeout, in `test_fault_limits.py` | Accepted, because the promise changed. Both sides of the 5 s bound are tested, and the takeover timeout must now fire before a statement timeout of 13 s, where it had 120 s |
| The simulator's checker counts from the first driver that has not released the query | As strict. It reads the ledger's keys, where it used to trust the engine's `loss_count`. As before, only a death starts its 60 s |
| `disks.py` skips a file that disappears while it is being corrupted | As strict: all other files are still damaged |
| Two planted bugs moved with the scheduler's code | `cargo xtask plant-bugs` at `67c5173` caught all six, by seed 50. The duplicate attempt trips an assertion, so it does not exercise the check of rows |
| A cast in `ENDLESS_QUERY`, and an empty listing from the mock store | No assertion changed |

`check_deadline` still counts 60 s from a drain, a hand-off or a brief pause, although the engine starts no
timeout then. It is stricter than the promise, and I left it so.

### New promises

| Promise | Under faults |
|---|---|
| A cached join table or task result is never stale | `rows`, on the new `repeated_join` and the older repeating queries |
| Join reordering, key filters, eager aggregation and unnesting change no result | `rows`, on the new `selective_joins`, `aggregate_over_join` and `correlated_subqueries`, and a run with `force-join-rewrites`. I did not inspect their plans |
| Damage to the new disk cache changes no result | `rows` and `no_crash` |
| The 60 s also start when a driver is cut off from the store | `deadline` |
| Losing many nodes at once attributes no crash to a query | `failure_cause`, which accepts no `53200` |
| A drain gives pooled clients only `57P01`; a failed query's files are deleted | Not checked by this suite, whose clients retry any broken connection |

### Runs

Each was made once. The VMs and rates were those of the third checker, with one-way partitions added.
Two engine fixes that came from other tests each restarted the run on VMs, so none lasted 30 minutes.

| Commit, seed | Nodes and options | Minutes | Accepted | Takeovers | Succeeded after losing a driver | Violations |
|---|---|---|---|---|---|---|
| Before `ba0190b`, 201 | 6 local, `--burst 300` | 1.7 | 494 | 38 | 43 of 43 | 0 |
| The same, 203 | 6 local, `no-fusion,no-caches` | 2 | 274 | 39 | 36 of 36 | 0 |
| `67c5173`, 202 | 6 local, `force-join-rewrites,shuffle-joins,force-skew` | 2 | 307 | 33 | 30 of 30 | 0 |
| `67c5173`, 204 | 6 local, `--burst 600 --delete-files-in-use` | 2.5 | 1,598 | 33 | 32 of 32 | 0 |
| `8475433`, 205 | The same with `--burst 2500 --rows 6000000` | 2.5 | 5,278 | 48 | 191 of 191 | 0 |
| `67c5173`, 211 | 20 on VMs, interrupted | 7 | 2,958 | 117 | 128 of 128 | 4 of `durability` |
| `8475433`, 212 | 20 on VMs, interrupted | 13.5 | 5,537 | 212 | 292 of 292 | 0 |
| `7cfc61c`, 213 | 20 on VMs, all replaced before the audit | 21 | 8,460 | 317 | 406 of 407 | 1 of `replies` |

The interrupted runs were audited by new nodes with empty caches on the same machines, and did not check
that the ledger has no active query. The four violations came from the interruption: two queries had no
final status in the record, so the audit looked for neither their manifests nor their rows. The new nodes
reported both as succeeded. The next run was audited twice to avoid that.

The last run's violation was a Flight request to a node that had been killed 2.3 s earlier. Its replacement
started 0.7 s after the request, was paused 0.4 s later, and lost power while paused. The client's ping timed
out 60 s after the pause began, so I infer that it had connected to the replacement, and that no live process
held the request. `merge_fault_logs` attributes a request to the node that had the address when it was sent,
so neither fault was subtracted. I think that the check is wrong here, and neither changed it nor ran it again.

A burst of 600, which used to get refusals, now gets none, so `admission` checked nothing until 2,500.

### Careless queries

`independent_queries.py` has 36, written before I saw the other ones. They ran on three nodes of 2 threads
and 2 GiB, on a busy machine, and singly they were cancelled after 8 s. No node passed its limit, no
answer was wrong and every error was clear. The nodes of 8 threads and 8 GiB were not run.

17. **A top-N heap of millions of rows could neither spill nor be cancelled.** `LIMIT 10 OFFSET 15000000`
    failed with `53200` after a minute, and `LIMIT 19000000` used 3.3 cores a second after its cancel.
    At `67c5173` the first takes 9 s and the second stops.
18. **Three queries still used 0.4 to 1.1 cores a second after their end** at `67c5173`:
    `tautological_join`, `one_csv_string` and `text_bar_chart`. Not fixed.
19. **Twenty at once delay other users.** With the module's last 16 and first 4 queries, another analyst
    waited 1.1 to 1.9 s in each of four runs. Dashboard p99 was 6.5 s against 0.25 s in the run at `67c5173`,
    in which the memory guard stopped six queries in half a second, and 1.14, 1.71 and 1.25 times its value
    alone in three at `8475433`. Split into groups of 7 and 13 they passed. I did not find the cause.

## The violation of `replies` at `7cfc61c`

The host's fault log has the incident: a kill 3.0 s before the replacement's start, a pause from 0.4 s after
it, and a power loss at 9.3 s. With one real node that starts 0.7 s after a Flight request:

| The request's connection | Reply |
|---|---|
| Is refused | An error after 0.01 s |
| Loses its first SYN | The new node's answer after 1.05 s |
| The same, and the node is paused before the HTTP/2 handshake | An error after 12.1 s |
| The same, and the node is paused after it | "ping timeout" after 61.05 s |

The last row is the run's symptom, and a process that was killed cannot hold a request. So the check was wrong: it now
attributes a request that was sent to a dead node to the next node at that address. Why the connection was
late in the run is unknown, since the log has no partition at that time.

## The fifth checker

A fifth model, which wrote no engine code, checked what had changed since `3aea8ae`.

### Review of changed fault tests

| Change | Verdict |
|---|---|
| `45453d2` attributes a request that was sent to a dead node to its replacement | Accepted. The old rule subtracted the faults of a process that could not have held the request. The limit is the same, one node's faults are subtracted, and its test rejects a shorter pause and a request that the old node received. As before, any kind of fault of that node is subtracted, even a full disk |
| `441737e` allows `57014` and `58P01` at submit only for a new submission | Stricter. It closes the gap that the fourth checker noted |
| `test_alerts.py` waits until the metrics reach the clients' total | Accepted. The counts must still be equal, and no page promises that they are immediate. A second count that arrives after that moment would pass, as before |
| The same commit ran that test with `--disable=avoidance` | Weaker: it hid forwarded queries that ran twice. The engine now gives both nodes one ID, and the option is gone |
| `e85537e` moves the rolling restart from `test_drain.py` into the suite | Weaker. It still drained two nodes, but of up to eight instead of three, and with eight only two of the nine clients, of one kind, ever met a drain. Now all start on the node that is drained first. I wrote that change, and nobody has reviewed it |
| `shoal_careless` counts `53000` as a clear error | The same in `test_isolation.py`, which already ignored it. The command is weaker: it passes if admission refuses the careless queries, so its figures need the count of refusals |
| The simulator's scenarios with groups have 128 nodes instead of 64, and 30% of its queries have alternative plans | As strict. Fewer nodes no longer form groups, and a seventh planted bug covers the new plans. That bug needs two edits, because the first alone had no effect. I did not run the planted bugs |
| `ef2ed3e` lets the simulator's admission refuse queries | Accepted. Only the tenth of the scenarios that have a user's limit allow it, although those do not check that the limit was reached |
| The executor's test harness waits for memory to be released | Accepted. Another thread now frees it, and the count must still reach zero |

### New promises

| Promise | Under faults |
|---|---|
| The result index is never stale, and a query survives the loss of its index node | `rows`, on the new `sliding_lists`, `sliding_edges` and `sliding_top_rows`, and the older repeating queries |
| Every alternative plan is right, whichever a later driver chooses | `rows`. On 16 nodes and 2 million rows, `EXPLAIN` shows two plans for the new `measured_join` and for three older templates |
| Joins of large tables without a shuffle, merged stages and list states change no result | `rows`, on `replicated_join`, `equal_stages` and `shared_stage`, whose plans I inspected |
| A forwarded query has one ID and one outcome | `single_identity` and `single_outcome`. A second run under an ID that no client received is visible only to `test_alerts.py` |
| Planning on the compute threads fails no query | `replies` and `failure_cause`. The long queries are analysts' |
| Delete markers in the ledger's bucket delay no takeover | `deadline`, in one run for which a script gave the stand-in its markers |
| Views; the history of a dead node | Not checked. The suite's catalog has no views, and its clients read no system table |

I read the index, the choice of plans, the merging of stages, the hash aggregate, forwarding and the heartbeats, and
found no way to a wrong answer. Without faults, 80 templates of repeated ranges, unions, outer joins and shared
subqueries ran 3,920 times on 16 nodes, with 1,639 hits of the index. All matched DuckDB.

20. **A busy error does not always mean that nothing was written.** A node that forwards a query, gets no answer
    for 4 s and refuses it itself returns `53000`, and the peer may still accept it. That wastes work and changes no
    answer. I found it by reading, and did not reproduce it.

### Runs

Each was made once. The local ones used builds from shortly before the run on VMs, on a busy machine.

| Seed | Nodes and options | Minutes | Accepted | Takeovers | Succeeded after losing a driver | Violations |
|---|---|---|---|---|---|---|
| 301 | 6 local | 2.5 | 921 | 46 | 77 of 77 | 0 |
| 303 | 6 local, `measure-joins,force-join-rewrites` | 2.5 | 894 | 59 | 72 of 72 | 0 |
| 304 | 6 local, 3 million delete markers under `active/` | 2 | 609 | 24 | 35 of 35 | 3 of `deadline` |
| 305 | 6 local, `--burst 2000 --delete-files-in-use` | 2.3 | 2,632 | 38 | 40 of 40 | 1 of `coverage` |
| 306 | 4 local, `--burst 800`, `no-caches` | 2.2 | 1,268 | 30 | 49 of 49 | 0 |
| 311 | 20 on VMs at `e08731e`, audited by 6 on new VMs | 29.4 | 12,183 | 381 | 443 of 443 | 0 |

The run on VMs was 38 s short of 30 minutes, because its end was fixed before a late start. For two of its minutes it had
no power losses or network partitions, while the other faults continued. In one sample of eight nodes' metrics, 31 of 118
lookups hit the result index and 7 failed. Four heartbeats and 28 objects under `progress/` remained after the load.

The burst of seed 305 caused no refusal, so `admission` checked nothing. Without caches there were 2,167.

21. **With delete markers, an accept record can outlive its query by minutes** (seed 304). All three queries had a
    timely outcome. Their accept records were written after their manifests, and were still there 75 s after the load.
    I infer that only the complete listing, of 120 s, finds them. No client sees that, and it is not fixed.

## The sixth checker

A model that wrote none of the code recorded clients of four nodes at `a8bd36bb`, twice for 170 s, on a PostgreSQL catalog and with query
sharing on. The faults were 14 kills (one of all nodes), 18 pauses, 4 drains, cancels, 72 lost or late catalog messages and 13 ledger faults.
It found no violation, and detected all seven errors that it planted.

| Promise | Evidence |
|---|---|
| Exact, never stale | 17,330 reads equal DuckDB's on their snapshots. 6,137 were incremental and 9,641 shared |
| One outcome and one log row for each ID | Each ID was reattached at a random node; 16,272 took the short path |
| A confirmed write applies once, a failed one not at all | 260 and 126 writes, beside 73 by pyiceberg |

It did not cover partitions, clock skew, retention, results over 1 MiB, grants, Flight or Trino's protocol.

Its review of the changed tests found these weaker, and they still are:

- Most fault tests and all differential modes ran with `no-query-sharing`. They now [run the default](identical-queries.md#tests-that-repeat-a-query), except the tests under `ledger/`.
- `measure_imbalance` ignores the stages of a plan that was not chosen, even if they ran.
- The test of the planning timeout allows 5 s of overrun, where its expected failure allowed 2 s.
- The simulator had neither writes nor queries that follow an identical one. [Writes](writes.md#the-simulator) were added later.

## The seventh checker

A model that wrote none of the code recorded the clients of four nodes in two zones, three times for 170 s, on a build of about `a91a62d9`
with a PostgreSQL catalog. The faults were 26 kills (3 of all nodes, 6 with an emptied disk), 16 pauses, 2 drains, 6 peer and 7 store partitions,
184 lost or late catalog messages and 14 ledger faults. The check detected all eleven errors that it planted. **It found one loss.**

| Promise | Evidence |
|---|---|
| Exact, never stale | 29,047 reads equal DuckDB's on their snapshots. The next four rows are among them |
| `ORDER BY … LIMIT`, also in order | 4,646 reads with and without a join, while the newest rows were deleted and late ones arrived. `EXPLAIN` showed a prefix plan for four of the six forms, whose filters include some that empty the prefix |
| Lookups by key | 4,567 reads, half of them for keys that had just been written or deleted. 224,001 splits were skipped |
| Sliding ranges | 3,849 reads. Of all reads, 6,625 were incremental, and backups received 2,213 states |
| A temporary table is private and exact | 3,477 reads by sessions with the same table name and query text, and mostly the same user, after `COPY`, failed uploads and rollbacks |
| A query on one survives its session's node | No fault hit such a query in these runs. In a separate test, 12 of 12 were exact after a kill, pause or drain, and 10 had a new driver |
| A confirmed write applies once, a failed one not at all | 612 and 226 writes, beside 104 by pyiceberg. 117 of the confirmed ones were uploads. Of 70 whose client got neither an ID nor an outcome, 2 applied, once each |
| One key gives one write | 510 repetitions at a random node got the first ID |
| A replaced node fills its cache from peers | About 300 columns were copied in the first two runs, and no answer was wrong |
| A Flight session keeps its confirmed uploads | **Violated** in 2 of 9 sessions. Otherwise they outlived their nodes |

22. **The first upload of a Flight session can be lost.** All 100 violations are reads of those two sessions. In each, the read after the first
    `adbc_ingest` got `42P01`. The next `create_append` made a new table, so the 56 and 42 later reads lacked exactly the first upload. One node
    without faults loses 19 of 900 sessions. The session's token first arrives in the reply to `DoPut`, and ADBC 1.13 drops the metadata of 2% to 3% of such
    replies, also against a pyarrow server. Cookies, trailers and a delay do not help. `CREATE TEMP TABLE` as a query, whose token also arrives
    in a unary reply, lost none of 300. My first guess, that the handshake's reply overwrites the token, was wrong: clients without a handshake lose it too.
    It is [fixed](temporary-tables.md#when-the-client-gets-the-token).

It did not cover grants, clock skew, retention, Trino's protocol, catalogs of other kinds, zones of eight nodes, or `fad1e0a4`.

### Review of the tests changed since `ff6ca821`

The review only read the diffs.

| Change | Verdict |
|---|---|
| `shoal_faults/lake.py` is divided into methods for the Delta writer | As strict. It makes the same commits and expiries from the same random numbers |
| The fault tests run with query sharing | As strict. Five tests that need each execution use `make_distinct`, and no limit changed. I found no other that a reused result could satisfy |
| `26322c2f` | Stricter, as described [below](#review-of-the-simulators-changes-since-7cca302) |
| The simulator has writes | Stricter. Their 65 s of extra time and their three errors apply only to runs with writes |
| `907dca48` moves `max_queries` out of the scheduler | **Weaker.** The simulator's client now refuses queries by its own count, so `refused_count > 10` tests no engine code. The new count across nodes is not simulated, and `test_query_limits.py` has no faults |
| `peers/tests.rs` | As strict. The boundary of 8 nodes in a zone is tested from both sides |
| `admission/tests.rs` has new counts | They follow the new limit, and are still exact. Four tests are new, but two are gone: nothing there checks that analysts' share shortens the dashboards' queue, a rule that the manual no longer has, or that the limit recovers after a late queue |
| The same file's test of a heavy shape's turn | Slightly weaker. It refills the queue before it expects the refusal |

## The eighth checker

A model that wrote none of the code checked `b30e00e9`. **It found no violation.** `5bc398cd`, which fixes leaks past row filters and touches scans and the planner, came later. So its scripts ran once more, unchanged, on `24bc7181`: two zones of 2 nodes for 150 s, with 9 kills and 12 pauses. They found no violation in 4,220 reads, 217 confirmed writes and 948 first uploads.

It reused the suite's processes and proxies, and wrote its own lake, clients and checks. The catalog was PostgreSQL, behind a proxy that lost or delayed a quarter of the commits' requests or replies.
The large table had 3.2 million rows in eight files of over 16 MiB. Upserts by equality deletes, position deletes, deletes of the current extremes, compactions of up to four large files and commits to two joined tables
landed every 2 to 3 s. The reference was DuckDB on a model that has each row's first and last version, so it reads no Iceberg file. psycopg, Trino's client, ADBC and HTTP sent the queries.
At the end, new nodes on empty disks served every ID that a client had received.

| Run | Nodes | Seconds | Reads checked | Incremental answers; background runs | Columns from peers | Copies that won | Takeovers |
|---|---|---|---|---|---|---|---|
| 1 | Two zones of 8, one thread, 640 MiB | 300 | 9,625 | 2,165; 314 | 4,829 | 1,240 | 122 |
| 2 | Three zones of 2, two threads | 240 | 7,844 | 1,388; 211 | 1,587 | 838 | 33 |
| 3 | Two zones of 2, with `force-incremental`, `duplicate-tasks` and both forced indexes | 150 | 3,845 | 2,869; 1,171 | 230 | 6,551 | 25 |

The faults were 36 kills, 40 pauses, 18 slowdowns, 15 drains, 8 corrupted caches, 11 peer, 15 store and 7 zone partitions, 3 kills of a zone, one of all nodes, and 339 faults of the catalog.

| Promise | Evidence |
|---|---|
| P1, P2: exact, on a snapshot that was current between the request and its accept | 21,314 reads across 22 compactions. Without an ID, as in Trino's protocol and ADBC, the rows must match a snapshot that was current before the reply |
| Split filters | 4,801 of those are lookups, by keys that upserts and deletes keep changing. 34,620 splits were skipped |
| Extremes under deletes | In 668 of the 980 such reads of the first two runs, some group had lost the last true value of its `bool_or` |
| P3: one outcome, stored before any reply, within 60 s, and outliving all nodes | 13,829 IDs. The slowest outcome took 16.2 s from the request |
| A confirmed write applies once, a failed one not at all | 931 and 127 writes of five concurrent writers, beside 58 by pyiceberg. 192 of the confirmed ones were an `UPDATE` or `MERGE` that appends to a list. Of 53 without an ID or an outcome, 9 applied, once each. pyiceberg read the final tables |
| A write is visible once confirmed, and never in part | 718 reads of the written tables during the runs |
| One key gives one write | 239 repetitions at a random node |
| A Flight session keeps its first upload (finding 22) | 4,859 sessions read it back exactly. Some used another node for each call |

In each record it planted 16 errors, one at a time, and reported all: missing, wrong and stale rows, a stale snapshot, a second outcome or ID, a lost result, an early reply, a late outcome,
a lost, repeated or invisible insert, a repeated update, an applied failure, and a lost or foreign upload. Two development runs on earlier builds had no violation either.

It did not cover P4, overload, grants, row filters, clock skew, retention, store outages, other catalogs, or three zones of eight. No metric shows that the zones of run 1 were groups; their size implies it.

### The suite and the soak

[The manual](../docs/measurements/faults.md) has both runs. The suite passed with no margin: 211 of 213 queries succeeded after their driver's death.

23. **The soak failed on latency,** and was not repeated. Its four cores also ran two nodes of another benchmark for part of the time, and compilers. In the first eight minutes, at load averages of 23 to 45, nothing was refused
    and no minute's p99 exceeded 1.7 s. At 47 to 67, up to 418 queries a minute were refused. In the last three, at about 32, nothing was refused, but p50 was 380 to 500 ms against 280 to 350 at the start.
    I infer that contention is the cause, and have not shown it. Only 8 refusals were at pauses. In a one-minute rehearsal, 12 queries that were sent during a pause were refused as it ended, which made p99 3.4 s.

The manual's earlier runs were seed 311 above, a run on Delta without a violation (`--delta --nodes 4 --duration 180 --seed 7`, 546 of 546 queries), and an hour's soak at `861cac4` on eight cores of its own.
That soak answered all 120,683 queries, with a worst window of 2,827 ms, and p50 went from 257 to 236 ms.

## Review of the simulator's changes since `7cca302`

A model that wrote none of them read the changes to the simulator's checker, clients, execution, faults, nodes, scenarios, store and world,
line by line. No check was removed, and no timeout or fault rate changed. Three things had become weaker, and are tightened:

| Weakening | Now |
|---|---|
| A query on stale snapshots was dropped, which removed about 7% of the workload before it could be accepted | It is submitted again under a new ID. The deadline counts its work once |
| The six short queries of each burst counted towards the 1,000 successes that 500 seeds must have, and could supply them alone | They are not counted |
| If one pool lacked spill space, `DriverLost` and `Unavailable` were excused for the queries of the other pool too | Only for that pool's class |

The 500 quick seeds pass with those changes. These were accepted:

| Change | Reason |
|---|---|
| `OutOfMemory` is excused if all disks of the query's pool are full, and not only those of the cluster | A class runs only in its pool |
| Three queries in four may end without an accept record, so their 60 s start only once a client has the ID | That is the promise. `verify_paths` adds two checks |
| The client of a failed shared write stops waiting | It has no ID. Any outcome that it is shown later is still checked |
| Half of the partitions follow zones, if the scenario has several; `FullStore` is a sixteenth fault | Each kind is still drawn with probability 0.3 |
| A result file that cannot be decompressed is skipped at the final check | Its missing rows then fail that check |

One gap is older: a refusal is excused once any two queries have been submitted, even if they have ended. The burst reaches that sooner.

## Bugs planted in the engine

Five of the simulator's six bugs, each in a dev build, on 8 nodes for 60 s with 160,000 rows. The
sixth edits the simulator's own task descriptors.

| Bug | Reported by |
|---|---|
| A duplicate attempt is counted twice | `rows`, `no_crash`, `deadline`, `replies`, `success_share` |
| Rows are sent before the commit | `durability`, `single_outcome` |
| The manifest is written unconditionally | `single_outcome`, `durability`, `success_share` |
| A lost output is ignored | `rows` |
| Outputs with different fingerprints are mixed | Nothing. With 500,000 rows for 240 s: `rows`, twice |

## The scenario of writes

`python -m shoal_faults.writes` has [the faults](../docs/contributing/fault-suite.md#writes) behind D1, D2, D4 and D8. The bugs were not planted again:
the release `1ef05d79` has them, so its binaries stand for the planted ones. A cycle has 50 writes. All runs shared three cores.

| Build | Seeds | Writes | Violations |
|---|---|---|---|
| `1ef05d79` | 1, 2, 3 | 150 | 79, 84 and 93. Most are counted once for each of the two readers |
| `d99d3192`, unoptimised | 2, 3, 4 with `--duration 90` | 600 | None |
| Between `8bbcac77` and `48ceab67`, unoptimised | 5 to 8 with `--duration 100` | 800 | None |
| The same, six runs at once | 1, as in CI | 300 | None. Each run took about 40 s, and one alone about 30 s |

Each of the three runs of the release reported all of these:

| Bug | Round | Check | In seed 1 |
|---|---|---|---|
| D1 | `ledger_copy` | `ledger_copy`, `readable` | The node on the copy wrote to the lake, and committed data files were missing |
| D2 | `repeated_requests` | `readable`, `replies` | Current manifest lists and metadata files were missing |
| D8 | `lost_forward_reply` | `failed_write`, `replies` | `42P07` for a table that the statement itself had created |
| D8 | `reload` | `failed_write` | `42501` for a write that committed |
| D4 | `none` | `transaction`, `replies` | Rows of a rolled-back transaction of Trino's protocol, and of read-only ones |
| D3 | The one with a replacement in a transaction | `confirmed_write`, `other_rows` | The replacement emptied its table |

No write of the fixed builds ended with `40003`, so only doctored records exercise `unknown_write`. HTTP and Flight SQL refuse `START TRANSACTION` with `0A000`,
and Trino's protocol a write in a transaction with `25001`, so only PostgreSQL's protocol commits one. The two planted bugs of K117 were not tried here;
[the simulator](bugs/d8-keys-and-timeouts.md) catches them.

## The check after the last change to the engine

A tester (a model) who wrote none of the engine recorded histories under load and faults, with batches, transactions, idempotency keys and reloads.
It first turned each tolerance of the earlier checker that the manual does not justify into a violation. The checker detects 54 of 54 defects that are planted in a record.

| | `6deb4aa9` | `31417ffe`, the final engine |
|---|---|---|
| Histories | 14 | 2 |
| Results; reads of written tables | 15,798; 3,119 | 2,210; 408 |
| Confirmed writes; batches | 3,951; 860 | 517; 139 |
| Faults; takeovers | 385; 539 | 60; 84 |
| Lost, doubled or wrong rows | 0 | 0 |
| Violations: a cancelled write gave `40001` | 34 | 6 |
| Violations: a node without the lake failed a batch, a transaction or an upload | 11 | 0 |

[Both bugs are open](bugs/e2-staged-writes-and-early-cancels.md). One further violation was the harness's own. It did not try JDBC, batches over several tables, upgrades, restores, or real REST and Glue servers.

## Not covered

- Clock skew, and the expiry of results, on real processes.
- Corruption of spill files.
- PostgreSQL's cancel request, TLS on client ports, delete files, and the latencies in P4 and P5.
- The deadline of a query whose ID no client received. It only must not stay active.
