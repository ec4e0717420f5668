# Splitting a plan into stages

## Problem

DataFusion plans for one process. Shoal needs stages whose tasks can run on any node, in any
batches, more than once, and still give the rows of one machine. The choices below come from reading
DataFusion 56.1 and from tests. None has been timed yet.

## Where the exchanges come from

| Option | Verdict |
|---|---|
| Plan for N partitions and replace each `RepartitionExec` | Not built. It fixes the parallelism at planning time, and a partition is tied to one index, so tasks cannot be batched. |
| Ballista's or datafusion-distributed's splitter | Not usable: both need DataFusion 55. |
| Plan for one partition and insert our own exchanges | Chosen. A fragment is one pipeline that does not know how many tasks it serves. |

Because a batch of tasks is one pipeline, the bucket count can be generous (16 to 1,024) and the
scheduler coalesces small buckets. A query has one bucket count, so any two shuffles can be joined.

An operator that the splitter does not list runs in one task above a gather. A new DataFusion
operator is therefore slow, not wrong.

## What a one-partition plan still hides

- **It has several partitions above a union**, and the operators that merge them spawn tokio tasks.
  Unions become a sequential `ConcatExec`. A limit on each sorted partition must then be dropped: on
  the concatenation it would keep only the first branch's rows.
- **A sort spawns tasks whenever the current runtime is multi-threaded.** The first design entered
  the node's runtime from the compute threads, which would have moved sorts onto the threads that
  handle leases. The compute threads enter a private current-thread runtime instead.
- **Order is implicit.** `SELECT rank() OVER (PARTITION BY g ORDER BY id) ... ORDER BY g, id` has no
  final sort, and its projection drops both columns. The splitter passes "order matters" down the
  tree and restores an order before its columns disappear. The first version then gathered every
  row before `WHERE rank <= 2`; a snapshot showed it, and the filter is now also applied first. The
  plan does not say whether the query has an `ORDER BY`, so a window's incidental order is restored
  too, at the cost of a final sort in one task.
- **An exchange forgets constants and equalities.** After `WHERE g = 1`, a window partitioned by `g`
  is sorted without `g`. Each rebuilt operator's ordering requirement is checked again.

## Joins

In order of preference: the small side is embedded in the probe fragment (no stage, no barrier), it
is broadcast, both sides are shuffled, or the join runs in one task. A side is replicated only if it
produces no output by itself. That is also the condition under which the other side's hash
partitioning survives the join, so one predicate decides both.

A node decodes a fragment once and copies it for each batch. The copies of a broadcast hash join
share one table. `SortExec` is constructed anew, because its clones share the top-N threshold.

## Serialisation

datafusion-proto lacks recursive queries and drops the projection and ordering of
`generate_series`. prost also refuses more than 100 nested messages, about 50 operators. Its
`no-recursion-limit` feature would leave the stack unprotected, so every eighth level is stored as
opaque bytes, and each level checks the remaining stack.

## Outputs

One batch for each bucket would make 64 buckets of a ten-row aggregate cost ten batches. An output
is instead one batch of up to 65,536 rows, sorted by bucket, with offsets. Reads are slices. The
consumer copies them once into full batches, although the design called for local reads that copy
nothing: joins and sorts charge a slice to the memory pool at the size of its whole buffer.

## Checks

`crates/executor/tests/cluster` runs each query on three executors with random batching and
placement, with the small side embedded, broadcast and shuffled, and compares it with the unsplit
plan. It covers written queries, TPC-H and random compositions of operators. The reference is
DataFusion itself, so its own errors pass unnoticed here.

A longer run of 1,200 random queries gave no wrong rows. DataFusion's own planner rejected one (an
`ORDER BY` over a union), and in one a decoded constant column became non-nullable, correctly.

## Not done

Join strategies use estimates and are not revised at run time. [skew.md](skew.md) covers hot keys and
sorts, and [memory.md](memory.md) spilling.
