# The claim protocol

## Problem

Nobody assigns work, 2,000 tasks must each be late with a probability of 5 in a million, and idle
nodes must not poll.

## The research behind it

These are as summarised in the project's research notes; the papers were not reread.

| Source | What was taken |
|---|---|
| Sparrow; Eagle | Late binding: an offer is a hint, and the worker pulls. One offer serves a stage until it drains |
| Lifeline-based load balancing | A node that finds nothing sleeps until it is woken. Ballista added push because polling cost 100 ms |
| Steal-half; Canary; Nimbus | Move ranges of tasks, and send the plan once |
| ClickHouse's and Snowflake's hashed files | Homes by rendezvous hash. Steal only when waiting costs more than a cold read |
| LATE; Mantri; The Tail at Scale | Copy what is late against its peers and its size, cap copies at a tenth, cancel losers |
| Metastable failures | Only idle nodes steal or copy, under one budget |
| Gray and Cheriton; Kleppmann | Leases give progress. Safety comes from the conditional commit |
| Spark's nondeterministic reruns | Never mix two runs of a nondeterministic stage |

## Decisions

**The batch is the attempt.** The starting design has one output per task, merged per node. Running
a whole batch in one pipeline gives the merged output directly, with one partial aggregate and one
report. The cost is that a batch wins or loses as a unit. Letting copies overlap in part was
considered and dropped: a copy leases exactly the same batch, so exact coverage holds by
construction. Batches are kept to 30 ms for dashboards, so little is repeated.

**Buckets are tasks.** A shuffle always has 16 to 1,024 buckets, and the same batching coalesces
them. No partition count is chosen from an estimate, and a small final aggregate becomes one batch
on the driver, which already has its inputs because small outputs travel with their reports.

**Steals go through the lease table.** A worker claims only one batch ahead, so waiting tasks are
still at the driver. Steals directly from peers were built in `a5e3c98` and removed in `cf1bc04`.

**Grants are deduplicated by a sequence number.** A duplicated grant would run one attempt ID twice,
and a nondeterministic stage would then store different rows under one name. Matching grants to
claim IDs also prevents that, but drops every grant that arrives after its claim was retried.

**Help goes first to a fixed backup node,** not to each task's second home. A batch holds tasks with
many second homes, so no one node would be warm for it.

`tail-latency.md` has the thresholds, the bounded fan-out and their measurements. Since
`scheduling-policy.md`, copies may overlap in part, and there is no backup node.
