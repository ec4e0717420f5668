# Teams

Time was divided by user, so five analysts took 83% from another team's one. `max_queries` counted only the queries that a node had been told of.

## Shares

Three nodes of two threads; the team of one has two connections, and the other ten. The figures are the small team's share of the compute time, from runs of 15 to 30 CPU-seconds on a busy machine.

| Design | Analysts, 1:1 | Analysts, 3:1 | Dashboards, 1:1 |
|---|---|---|---|
| A team's virtual time in the worker's claims and in the executor, queries of 0.1 s | 37% | 49% | 47% |
| And a new query's credit only within its team, queries of 3 s | 43% | 50% | 37% |
| Teams claim independently, and only the executor divides the time | 48% | 63% | 45% |
| And a team keeps 0.5 s of unused time, not 0.1 s | See `docs/measurements/security.md` | | |

The worker charges a batch when it ends. The large team's batches were preempted for seconds, so it looked underserved, and its 16 attempts filled the node's room:
the small team ran one batch at a time. Ignoring only the batches of a later rank changed nothing, for the same reason. The worker's team accounts were deleted.

Dashboards still got 20% to 28% in longer runs, because a worker stopped at the first offer without room, and the large team's were older. It now skips only that team.

A team with one query at a time leaves threads idle at each stage's end, so it cannot use 75%. It regains that time only if it may save it.

## Limits across nodes

| Option | Result |
|---|---|
| Announce each limited query to the scheduling group | The old design. Simultaneous queries, new nodes and other groups were missed |
| One owner for each limit, by rendezvous hash | One round trip, but its count must move at each change of membership, and leaks with a lost release. Not built |
| A conditional write to the ledger | A store request for each query, and leases. Not built |
| Ask every member, with claims in Lamport order | Chosen. No state outlives a query. It sends as many messages as the announcements did, and waits for the slowest reply |

Counting all claims would refuse every query of a burst. With the order, 15 simultaneous queries at three nodes fill a limit of 3 exactly.

## A team with one query

With one query at a time and weights of 3:1, a team got 65% to 72% instead of 75%, in short runs of a build before `27fcca9c`.
