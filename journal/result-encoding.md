# Encoding large results

## Problem

`python -m shoal_protocols` times each protocol on small and large inputs. Its first run showed
Flight SQL 30 times slower than the others on wide rows, and text formats three times slower than
Arrow on long results.

## Changes

Milliseconds, in alternating runs on an 8-core virtual machine.

| Change | Case | Before | After |
|---|---|---|---|
| Size Flight messages by their rows | 2,000 rows of 500 columns, Flight SQL | 2,776, 2,435, 2,851 | 121, 112, 133 |
| Encode text on four threads | 1,000,000 rows, JSON | 508, 470, 658 | 187, 290, 220 |
| | CSV | 556, 662, 631 | 331, 318, 328 |
| | PostgreSQL text | 551, 488, 523 | 457, 435, 437 |
| Decode saved chunks without a copy | 1,000,000 rows, Arrow | 175, 178, 176 | 175, 160, 158 |
| Start each chunk's task at once | 1,000,000 rows, JSON | 191, 198, 223 | 173, 175 |
| | PostgreSQL text | 312, 329, 311 | 329, 303 |

The first three changes were measured together (153e1b4 against a build that also had other work),
and each row is the case that its change dominates. The last pair ran on a later engine, and its
third run is missing.

arrow-flight splits a batch by the size of each column's allocation. All columns of a decoded IPC
batch share one, so it was counted once for each column.

## Why ten times the rows take more than ten times as long

`EXPLAIN ANALYZE SELECT * FROM data.events` at a78fc1c, one run each on the same kind of machine:

| Rows | Memory limit | Output | Spilled, compressed | Compute | Scan stage | Save and commit |
|---|---|---:|---:|---:|---:|---:|
| 1,000,000 | 2 GiB | 67 MiB | 0 | 44 ms | 15 ms | 62 ms |
| 10,000,000 | 2 GiB | 665 MiB | 239 MiB | 2,615 ms | 867 ms | 1,005 ms |
| 1,000,000 | 20 GiB | 67 MiB | 0 | 34 ms | 11 ms | 26 ms |
| 10,000,000 | 20 GiB | 665 MiB | 0 | 469 ms | 134 ms | 686 ms |

1. Only the larger result spills. An earlier run at 12 GiB seemed to rule that out (2,536 ms against
   2,723), but the output budget at that limit is 614 MiB, and string columns of million-row row
   groups were not cached yet.
2. The ledger retains each result in tmpfs, so the larger case keeps touching new pages. Writing
   512 MiB there took 0.38 s for the first 1.5 GiB and 2.2 to 2.6 s from 2 GiB on, without Shoal.
   The kernel's `post_alloc_hook` was a third of the node's CPU time. This probably explains the
   ratios above 10 that remain without spilling, but it was not isolated.

1c49af7 decompresses and encodes a result on up to four threads. In alternating runs over HTTP Arrow,
10 million rows fell from 2,429, 2,329 and 2,463 ms to 1,962, 1,933 and 2,311, and 1 million from 116,
119 and 123 to 114, 114 and 115. The peak resident size rose by 80 to 110 MiB. With four threads on
every node, a one-thread node of 256 MiB peaked at 356 MiB instead of 299 on 1 MB strings, so the
count follows the node's threads. (The timed build had the constant, which is the same at 4 threads.)

## Wrong guesses

- That `buffered`, which does not poll a new future while it holds finished ones, was why PostgreSQL
  text gained so little. Starting tasks eagerly changed nothing there. The time fell from 437 to 312
  with other engine changes in between, which were not isolated.
- That the hashing in the `IN` list's profile was DataFusion's pruning. A point lookup shows the same
  symbols, next to the scan's vector encoding.

## Left

An `IN` list costs about 14 µs for each element, much of it in planning: every optimiser rule walks
each literal. One list-valued literal that pruning understands would remove that.

Saving chunks while the last stage runs would avoid the spill, but changes how results are committed.
