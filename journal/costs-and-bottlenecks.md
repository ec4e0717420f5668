# Abandoned statements, costs and the bottleneck

## Problem

With one table's store stalled and a client timeout of 3 s, the page of `7cca302` showed "0 failed" and a p99 of 494 ms while half of the dashboards
timed out. It could not total a recurring panel, or tell a small cache from too few nodes.

## Counting a client that leaves

A disconnect does not end a query, so a statement can end twice. Only the last option was built.

| Option | Drawback |
|---|---|
| Record a rejection when the request is dropped | An accepted query counts again at its outcome |
| Mark the query, and count it at its outcome | A stalled query is missing for as long as the stall lasts |
| **Count at the disconnect, and let a shared flag suppress the outcome** | One message to the driver. A takeover loses the flag |

The flag is in a `StatementTrace` that follows the query through its change of ID. The row still waits for the outcome, so the log keeps one row for each query.
The same flag removed an older double count: an error for an unconfirmed commit, followed by that commit's success.
PostgreSQL's listener does not drop a submission at a disconnect, because a pipelined write must still be accepted. It signals a token instead.

**What failed.** A node that is isolated or draining drops the wait itself, which first looked like a client's disconnect.

## Fingerprints

| Option | Drawback |
|---|---|
| The key of the plan template | A refused, rejected or abandoned statement has no plan |
| A hash of the syntax tree | A traversal for each query, and nothing for a syntax error or for a row that is recovered from a manifest |
| **A lexical pass over the text** | `GROUP BY 1` equals `GROUP BY 2`, and two spellings of one query differ |

Only the last was built.

## Costs

Grouping the recent queries on demand needs no new state, but 0.5% of a node's memory holds only minutes of them, and the query log is 30 s late, for admins only and
unavailable in an outage. So each node sums by five minutes and by panel, user, team, application and class. A full period folds its cheaper half into one
remainder; refusing new entries instead would hide a costly panel that starts late. The sums are not replicated: a ranking survives the loss of one node's share.

Callgrind counted one node's instructions for 100 queries of 437 bytes over 100 files, in one run of each release build:

| Instructions a query | `38c4e9f2` | `27fcca9c` |
|---|---|---|
| Recording the outcome | 13,000 | 40,000, of which 20,100 are the fingerprint |
| Finding the unpruned scan, which this query has | | 12,800 |
| Watching for a disconnect | | 2,300 |
| The whole process, with unrelated changes | 22,500,000 | 24,900,000 |

That adds 42,000 instructions, or 0.17%.

**What failed.** Reads by tier were first summed from attempts' reports. On 96 cores the nodes read five to eight times as much from the
store as their tasks did, so the totals moved into the scan. Incrementally evaluated panels also showed no CPU, until the evaluator's answer carried its time.

## The sentence

Its thresholds are judgements, tried on three debug nodes of one thread with the S3 stand-in:

| Situation | Wrong first answer | Change |
|---|---|---|
| A cache of 1 MiB, and then the store paused | "The cache is too small" | A stalled service ranks before the cache while threads are free |
| The load generator was killed | "Single queries are slow", at a p99 of 1.4 s | Disconnects within the objective are their own finding |
| Bursts, with 24% refused at a mean use of 33% | | Refusals mean CPU at any mean use, and ask for at least one more node |

## Not done

The compute time of a cancelled query falls when a node that worked for it has drained, because its account leaves with it.
Trino's clients abandon a query by not polling, which no single node can see.
