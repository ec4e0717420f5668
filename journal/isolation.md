# Containing a careless query

## Problem

On three nodes of 2 threads and 2 GiB, `x = ANY(ARRAY(SELECT …))` took every node past its limit in
4 s, a join on `OR` raised dashboard p99 to 33 s and ran on for 100 s after its cancel, and an
abandoned cross join blocked every other analyst. DataFusion bounds a batch in rows, reserves memory
for only part of what it allocates, and yields only between batches. We cannot change its loops.

All timings below are single runs on a 32-core machine with a load average of 20 to 100 from other
work. They are a guide only.

## CPU

| Option | Verdict |
|---|---|
| Yield between batches, as before | A join that rejects every pair produces no batch |
| Separate threads for each class, with different niceness | Not built. It doubles the cores that `--threads` uses, and niceness does nothing under a CPU quota |
| Slots, and a thread that blocks at a preemption point while another takes its slot | Chosen. Any callback inside DataFusion can then be such a point: a join condition, a function, an accumulator, a spill write |
| Start urgent work beside a slice that has overrun by 2 ms | Chosen, for code without a callback |

Steps start at 16 rows and grow up to 32 times at once, towards 5 ms. Two first attempts failed:

- Slicing only between operators missed functions in scans and fused stages. After the cancel of a
  `levenshtein` over 1,800 characters, 2.3 to 3.1 cores stayed busy. With the steps inside every
  function of text or lists, 0.02 to 0.06 did.
- The attempts of a stage shared one step size, so one with cheap rows kept raising it for one on a hot
  key. A running `string_agg` used 1.4 cores one second after its cancel, and 0.2 with separate sizes.

An `OFFSET` of 15 million still used 4 cores after a second, all in DataFusion's top-N heap. Above
250,000 rows, a top-N is now a sort that spills.

Analysts are ordered by virtual time, with a bounded head start. The dashboards' rank, arrival plus four
times the service, would not do for them: each of 20 heavy queries gets a twentieth of the time, so all
would stay ahead of a new one for ever.

## Large values

A join fixes its batch size when it starts, and the widest row is known only later. So the attempt
restarts, with a smaller size for that operator alone. One size for the stage was rejected because one
50 MB list would make an aggregate below it work row by row. `unnest` and windows build a row's or a
partition's copies in one piece, so those are checked first and refused.

With only this, the `ANY` query over 10,000 by 50,000 values finished in 3.5 s. Planned as a join, it
takes 0.1 s. `ntile` over 20 million rows now spills, and takes 17 to 53 s in its one task.

## The backstop

A Rust allocator can neither unwind nor fail without aborting the process, so it can only count, mark
the query, and put the block somewhere harmless until the next preemption point.

| Option | Verdict |
|---|---|
| A balance for each thread | Wrong for rows that one thread fetches and another frees. Kept as an estimate for blocks under 16 KiB |
| An owner in each block's header | Not built. Arrow's buffers are powers of two and would move up a size class |
| An owner table indexed by address | Chosen |
| Block the thread at the limit | Leaks what the thread holds. Kept for a block that fits neither in memory nor on disk |
| Map a temporary file | Chosen |

The first guard reclaimed whenever the node was above 75%, and shrank the cache to reach 68%. Under 20
careless queries that was 580 times in 18 s and 8% of the node's CPU, and a dashboard's compute time rose
from about 100 to as much as 617 ms, probably from losing its columns. It now waits for 5% of growth, and
the cache gives way at 78%. The gain of that has not been measured.

## Cost

The share of `perf` samples in the pool, the pacing, the accounts, the clock, the measuring of batches
and the allocator's wrappers was 2.0% for a fused dashboard query, 3.1% for a shuffle join and 1.2% for a
distinct count. These are upper bounds, since much of that code ran before. In the join, 1.8 points are the
measuring of batches.

## Not done

- A dashboard's short statement is planned outside any account.
- Freeing millions of small values, or one long step of a window, can use CPU for over a second after a cancel.
- A query that runs out of memory is retried on other nodes, and may shrink their caches too.

## Steps that collapsed to one row

Steps shrink until they take 5 ms, which assumes that a step's cost follows its rows. DataFusion's streaming window
copies and searches all the rows of an unfinished peer group for each batch. Past about 100,000 peers no step was
short enough, so they fell to one row, and a generated query of 3 s ran into its timeout of 2 minutes. A step now has at
least 1/128 of the rows before it, so under a uniform cost it takes that share of the time so far. Two groups of a
million peers take 12.8 s in a debug build, against 6.6 s in the release of `5fd0dc3`. Both were quadratic. Each batch now has half
as many rows as wait in the window, which makes the copies a geometric series for every kind of frame.
Ten groups of two million peers finish on 2 GiB nodes. One of 18 million fails with `53200`, because the window cannot spill.

## Twenty at once

Beside 20 careless queries another analyst waited up to 1.9 s, and dashboards once 6.5 s. The runner now keeps
the profiles of slow bystanders. The load average was 30 to 120, so the figures are shares and CPU times, and
no change's gain in latency was measured apart.

| Evidence | Cause | Change |
|---|---|---|
| Up to 89% of the analyst's wait was "until the lease" | A worker counted only finished batches as service, so users with endless ones ranked first | A short analyst's query always gets a batch |
| The guard had 12% as many `perf` samples as the compute threads, two thirds in `malloc_trim`. One reclaim took up to 155 ms of CPU | It reclaimed after each 5% of growth above 75%, holding the lock of the only C heap | It reclaims once a second below 84%, and small queries bypass that heap during a trim. `realloc` copies outside the lock |
| Runtime threads had 23% as many, partly in decoding deletes and encoding pages | Analysts' loads shared two threads with all clients, above the priority of dashboards' compute | A runtime for analysts, at the priority of compute |
| From reading the code | Planning, parsing, and freeing a query's outputs ran on the clients' or the control thread | Planning is a job with an account. Large inputs are parsed, and large outputs freed, on other threads |
| One run had dashboards of 8 s, at a peak of 91% of the limit, with slices that held a slot and got no CPU | Probably their blocks went to files, or waited for the heap's lock. Twelve statements with a million-element parameter were in planning, at 77 MiB each | Small queries have a reserve above the overflow limit, and 16 MiB of statements are planned at once |

A thread whose slice overran used to be demoted by nine levels of niceness, which is removed. It made the threads of heavy
panels exit and start again, and such a thread may hold the allocator's lock. One node stopped answering clients for 8 s
on the busy machine; I suspect that inversion, but three more runs did not reproduce it.

`block_in_place` was rejected for parsing: it turns a blocking thread into a worker, and such a thread may have
inherited the niceness of a compute thread.

With an account, planning 500 files of 2,000 columns failed: the catalog decoded their footers concurrently,
which nothing had counted. My first guess, the scans' read-ahead, was a real gap but not this one.

## CPU after the end

| Query | `perf` after its end | Change |
|---|---|---|
| `tautological_join` | mimalloc's delayed purge, on a runtime thread | The guard purges as soon as an aborted query has dropped its work |
| `one_csv_string` | Spilling one huge row, which is copied five times, into overflow files | The copies are checked against the account first |
| `text_bar_chart` | A sample of 4,096 long sort keys was copied repeatedly | Samples and the batches of projections are bounded in bytes |
| Distinct counts of text, beside 19 others | Each spilled block of a list column held the strings of its whole chunk | Compaction cuts lists to their elements, and each block is a preemption point |

The test of a failed query's files had always passed, because its pattern missed a level of directories.

## The run at `e08731e`

One run of [the first command](../docs/contributing/testing-guarantees.md#isolation) at `e08731e`, on an otherwise idle virtual machine with
32 AMD EPYC cores. Each of its four clusters has three nodes of 2 threads and 2 GiB. **It exits with status 1.**

| Careless queries | Dashboard queries | p50, ms | p99, ms | p99 to its value alone; the limit is 1.5 |
|---|---|---|---|---|
| None | 1,200 | 143 | 218 | |
| One at a time | 5,753 | 153 | 253 | 1.16 |
| 20 at once | 539 | 169 | 429 | **1.97** |

No node was killed, no answer was wrong, no dashboard query was refused, and no other analyst waited for 1 s.
One careless query was refused as busy.

**Four trials still used CPU one second after their end,** where the limit is 0.2 cores:
`unbounded_distinct_recursion` 1.74 cores, `or_chain` 1.04, `tautological_join` 0.52, and one group of 20 queries 0.22.

Nodes of 8 threads and 8 GiB have run only on a busy machine, without a kill or a wrong answer.
It was not repeated with later code.
