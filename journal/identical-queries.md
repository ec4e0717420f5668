# Running identical queries once

## The problem

At `7cca302`, 92% of 500 identical queries sent at once were refused. Each was planned, admitted and run by itself.

## Where a follower waits

| Option | Why not |
|---|---|
| Before its accept, then one write | A follower of a long query has no ID for as long, so it can be neither reattached nor cancelled |
| Forward all to one node | That node serves every client's ledger writes, and its loss takes them all |
| An accept record that names the leader | A takeover must then read a second query, which may have been cancelled or expired |
| **An ordinary query with the leader's graph, whose driver waits instead of offering tasks** | Chosen. Takeover, timeouts, cancellation and the log are unchanged, and any follower can run |

A follower bypasses admission, so it waits until its leader has passed it. Otherwise a refused leader would let one copy in for free.

After a takeover, a follower waits under its key plus its epoch. With the same key, a promoted follower that was handed off would wait for itself.
The followers of a lost node still share one run.

A leader on the short path is accepted only by its one write. So its followers waited for that write and then for their own: a median of 182 ms, where
the leaders had about 110. If the leader's graph is an evaluator's constant answer, they now run that graph themselves, and share the leader's write.
That lowered the median by 20 to 30 ms, and costs a task: 6.2 ms of CPU a query instead of 4.8, in one run each.
Followers of other short queries still wait twice.

## The key

It is a hash of the bound plan, so it has `now()`, the user's name, the time zone, views and policies exactly where they matter. A list of inspected settings
would have to follow every change of the binder. DataFusion's `Hash` omits the types of literals and the arguments of table functions. So the types
are added, a table function prevents sharing, and the text and the parameters are in the key as well.

The first version missed the names of the result's columns, which are not in the plan. A view that only renamed a column returned the old name.

## Across nodes

A claim is one request to a node chosen by the key, made only by a query that scans 32 MiB or has local followers. Others poll the claimant, which also detects
a pause. The scheduler's silence detection would not, because it sends that node nothing.

## Results in files

A result over 1 MiB is in files that are collected with their query, so a second manifest cannot name them. Copying them would cost a write for each
follower. Such queries are rare on dashboards, so they run one after another instead.

## Figures

Three nodes of one thread, the clients and the store shared four cores of a busy machine. The lake is the dense one, without commits.

500 identical panels over seven days, sent at once to all nodes, with the `s3` profile. None was refused in three runs:

| Panel | CPU ms of one | Of 500 | Slowest, s |
|---|---|---|---|
| `superset_distinct_customers` | 938, 659, 1,076 | 2,269, 1,912, 2,447 | 1.8, 1.8, 1.7 |
| `metabase_invoiced_margin` | 284, 803, 808 | 1,390, 2,779, 1,548 | 0.8, 2.1, 1.2 |
| `looker_top_shippers` | 210, 166, 273 | 1,679, 1,777, 1,650 | 1.5, 1.4, 1.3 |

In one run over one day, `7cca302` refused 484 of 500 `superset_top_lanes`. A follower costs 1.5 to 4 ms, so 500 cost as much as five only if the panel costs 0.4 s or more.

| CPU ms a query, three alternating runs | Sharing | `no-query-sharing` | `7cca302` |
|---|---|---|---|
| One client repeats `superset_receivables` exactly | 2.7, 3.0, 2.7 | 8.1, 10.2, 10.5 | 11.3, 11.7, 13.4 |
| Portal panels that never repeat | 14.7, 15.9, 14.7 | 16.4, 14.9, 14.6 | |

Parsing and binding are 32% of a reused result's cost. Skipping them would need a key that lists all that binding reads.

## Planted bugs

The tests fail if the key omits the plan, the slots' values, the tables' versions or the columns' names, and if a query with a volatile function, or with a table that
has no digest, is shared. The fault suite passed once with sharing on. The simulator has no followers.

## Tests that repeat a query

A finished result is reused, so a test or a benchmark that repeats a query to warm a cache, or to make load, would measure nothing.
The Python tests therefore set `no-query-sharing` at first, which [hid bugs](doubtful-tests.md#the-default-configuration). Now a test that needs several executions gives each query
a unique comment, and the differential modes give each run another `shoal.takeover_timeout`.
