# Monitoring without a coordinator

## Problem

Trino's UI and system tables read the coordinator's memory. Shoal has no such node: each query is
known in detail only to its driver. Any node must still show the whole cluster, at 400 nodes and 2,000
queries a minute, without adding to a dashboard query's CPU time or to its ledger writes.

## The live view

Only the last option was built. The figures of the others are arithmetic.

| Option | Cost at 400 nodes |
|---|---|
| Every node sends its state to every other, every 2 s | 80,000 messages a second, also when nobody looks |
| State in gossip | A member's metadata is limited to 256 bytes, and queries don't fit |
| Profiles in the manifest, read by listing the ledger | Larger commits on the critical path, and 2,000 reads for each minute shown |
| **Ask each member when someone looks** | Nothing when idle, and 399 requests for each view |

Each member's share of a list shrinks with the cluster's size, so replies add up to a constant plus
one status for each node. Latency travels as histograms with buckets 2% wide, because the p99s of nodes
cannot be combined.

Measured on commit 273ae14, with `shoal cluster --nodes 400 --threads 1` on one VM of 8 EPYC cores and a
file ledger, after 4,000 queries spread over the nodes. Each request ran 11 times, in one run.

| Request | First | Median of the rest | Worst of the rest |
|---|---|---|---|
| `GET /v1/overview` (195 kB) | 286 ms | 76 ms | 101 ms |
| `system.nodes` (400 rows) | 253 ms | 45 ms | 201 ms |
| `system.queries` (about 4,000 rows) | 256 ms | 73 ms | 134 ms |

The query log then had each of the 4,000 queries once, in three files.

Every query is profiled, since nobody knows beforehand which will be in the slowest 1%. The lease table
appends one entry for each lease, and quantiles, the critical path and the plan's text are computed
only on request. Under callgrind (commit b1f2eee, one node, 101 group-by queries of 116 tasks in about
8 batches), recording took 11,000 instructions for each query, 0.1% of the process's total, and encoding
the log's file another 0.4%. A plain ring buffer would have lost the slow queries within minutes, so the slowest
dashboard query of each minute is kept apart.

## Counting what clients see

Everything was counted where a driver committed an outcome. So the page of `5fd0dc3` showed "p99 778 ms,
0 failed" while 73% of dashboard queries were refused, and an outage of the catalog changed no metric.

The first fix, `8a6f0b3`, added a counter for errors at submission. It missed parse errors, `pg_catalog`
queries and results that could not be read, and it wrote no row. Its series also first appeared with the value
of the first burst, in which Prometheus's `rate` sees no increase. Now every such error becomes a record,
one function feeds the metric, the page and the log, and the series that alerts use start at zero.

Counting successes at the client's node too was considered and not built. An HTTP client may fetch a result
at another node, twice or never, and only the driver sees an outcome once. The price is that a query which
succeeds while its client gets an error counts as both.

Refusals can outnumber accepted queries many times over, so they have their own ring buffer, and only half of the
log's queue.

`shoal-bench load` drove four one-thread nodes, a debug build just after `c738ed9`, whose tables and ledger were on the
stand-in. After each phase the metrics and the page's data equalled the driver's totals. At the end the log had
3,072 rows with 3,072 IDs, in the same states.

| Phase | Succeeded | Refused | `58030` |
|---|---|---|---|
| 9,000 a minute for 15 s, started cold | 278 | 2,218 | 0 |
| 200 a minute; the store answers 503 for 75 s | 73 | 39 | 264 |
| 200 a minute; the store hangs for 25 s | 93 | 83 | 24 |

The overload test then found 272 failures where its clients had 268. When a statement timeout passed during a
hand-off, the driver and a watching node both committed the failure, and both counted it. Letting only
the driver count would miss the failures of dead drivers. So other nodes send a failure to the manifest's
driver, or to its successor, which counts each ID once.

One difference remains. A slow node that forwards a query plans it itself after 2 s, and if the peer was already writing
its accept record, both run under different IDs. Two of nine overloads of 804 queries on a busy machine had 9 and 23
such copies, and the other seven matched exactly. So the test turns avoidance off. A shared ID would remove the
copies, but each forwarded query would then wait for its accept record before it starts. That was not built.

## A dead node's history

The middle two options were not built, and their figures are arithmetic.

| Option | Drawback |
|---|---|
| The browser remembers (`78e3c62`, for the list of nodes only) | Nobody has the page open before the alert |
| Read it from the query log | 120 files for each view, the last 30 s are missing, and it fails in an outage of the store |
| Broadcast it when the node departs | A copy to each of 400 nodes just when takeovers need the network |
| **Send changes to two successors every second, and fetch on view** | Two small requests a second for each node, also when idle |

Counts of an interval only grow, so copies merge by taking the larger. One rule covers a live node and a chain
of crashes: whoever holds a history sends it to the current successors of its node. The copy also has the rows that are not yet in
the log, which the first successor adopts after 10 s. A node that was only cut off then writes them a second
time. Its cost was not measured, and it has not run on a large cluster.

## The query log

| Option | Files a day at 400 nodes |
|---|---|
| One object for each query | 2.9 million, and one more ledger write for each query |
| Each node writes every 30 s | About 1 million, of 2 or 3 rows each |
| **One member collects all rows every 30 s** | 2,880 |

The collector is the member with the lowest ID. Nothing depends on there being exactly one: a member
keeps its rows until they are confirmed, and writes them itself if they wait for two intervals.

The first design filtered the log by user, with a view. That leaks: the optimiser may evaluate the
user's own predicate first, and the error of `WHERE query::int = 0` quotes the row. So the log is for
admins, and `system.queries` is filtered by each member before any plan sees a row.

## Versions

The engine version was the package version, so two builds of `0.1.0` would have decoded each other's
plans, and postcard often decodes a changed structure without an error. A number that developers
increase by hand fails on the day that someone changes a function's semantics and no format. A git
commit is absent from a source archive and ignores uncommitted edits. So a build script hashes the
engine's sources. It is too strict, since a changed comment makes a new version, and that costs only a
short period with two groups of nodes.

Checking the version only in the handshake was not enough: gossip would have listed the other
version's nodes as members, and homes would have been placed on them. The version is therefore mixed
into the cluster ID that authenticates gossip, and ends each registration's name, so that the two groups
do not even announce themselves to each other.
