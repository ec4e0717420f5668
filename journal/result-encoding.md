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

## Why ten times the rows took more than ten times as long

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
   The kernel's `post_alloc_hook` was a third of the node's CPU time.

1c49af7 decompresses and encodes a result on up to four threads. In alternating runs over HTTP Arrow,
10 million rows fell from 2,429, 2,329 and 2,463 ms to 1,962, 1,933 and 2,311, and 1 million from 116,
119 and 123 to 114, 114 and 115. The peak resident size rose by 80 to 110 MiB. With four threads on
every node, a one-thread node of 256 MiB peaked at 356 MiB instead of 299 on 1 MB strings, so the
count follows the node's threads. (The timed build had the constant, which is the same at 4 threads.)

## Who saves a large result

| Option | Verdict |
|---|---|
| The driver fetches and saves outputs as they win | Not built. Every byte still crosses the driver, one huge attempt still spills, and the lease table needs a state for "saved" |
| Attempts write result files, and their reports name them | Not built. Files enter the lease table, the checkpoints and the simulator |
| Attempts write result files, and the list of files is the output | Built (83dfdf4) |

The scheduler did not change. The list wins, is lost, is recomputed and travels with a report like any
small output, and the manifest names only the winners' files. An attempt with under 2 MiB keeps its
rows, so a dashboard has no more serial writes than before.

The costs: a losing attempt leaves files until the retention period ends, and an attempt holds its
place on the worker while it waits for the store. A runaway query used to stop at the spill limit and
would now fill the ledger, so `--result-limit` bounds it.

Seconds for 10 million rows (665 MiB) over HTTP Arrow, with the ledger on the stand-in's `s3` profile.
Each range has six runs, or two if sorted. The first two builds alternated. No run stored a file twice.

| Nodes x threads | Build | First row | Last row | Sorted, last row |
|---|---|---:|---:|---:|
| 4 x 1 | 6adf6ed | 5.3 to 6.8 | 8.6 to 10.4 | 12.1, 12.5 |
| | Attempts upload (0fab0a1) | 1.2 to 1.4 | 4.5 to 4.8 | 5.9, 6.3 |
| | Read up to 32 files ahead, not 8 (1b141b5) | 1.2 to 1.5 | 2.4 to 2.8 | 3.5, 4.3 |
| 1 x 4 | 6adf6ed | 5.5 to 5.9 | 8.8 to 9.4 | 11.3, 11.5 |
| | Attempts upload | 1.7 to 2.3 | 5.1 to 5.5 | 6.5, 6.8 |
| | Read up to 32 files ahead | 1.7 to 2.3 | 3.0 to 3.6 | 4.3, 4.5 |

## Long `IN` lists

An element cost 14 µs, because it was a node in the syntax tree, the logical plan, the physical plan
and their encoding, and every rule visited it. A `ValueSet` is one function that holds an Arrow array.
That alone left about 4 µs in the parser and the binder (0.6 s for 100,000, on a shared machine), so
lists of integers or strings are also packed into one token. DataFusion's hash set then took 19 ns for
each scanned row, a sparse `FxHashSet` 11 ns, and a Bloom filter before the set 5 ns.

## Each step

Milliseconds with the ledger in memory, one round each. Builds also differ by other work.

| Build | 10M rows, Arrow | 10M with deletes, JSON | 200 strings, PostgreSQL | `IN` 100,000, Arrow |
|---|---:|---:|---:|---:|
| 6adf6ed | 1,713 | | | 1,327 |
| Attempts upload; value sets (655614c; results kept) | 970 | 1,312 | 391 | 222 |
| Parallel decoding; files of 2 MiB; sparse set; larger cache shards (0bc54c1) | 590 | 1,519 | 279 | 248 |
| Shared string buffers charged once; Bloom filter (0fab0a1) | 625 | 1,145 | | 129 |

The last step removed a cliff. Each segment of a string column was charged for the whole Parquet
dictionary, so the larger table did not fit the cache, and every query decoded a few columns again.

Three alternating runs of the first build and 1b141b5, over all six clients:

| Case | Arrow before | Arrow after | Growth before | Growth after |
|---|---|---|---|---|
| 10M rows | 1,713, 1,706, 1,840 | 619, 661, 611 | 10.3 to 16.3 | 6.9 to 9.9 |
| `IN` 100,000 | 1,327, 1,351, 1,379 | 114, 112, 115 | 9.0 to 11.8 | 4.3 to 7.5 |

## The roofline

Commit, then send makes the time the sum of two phases. Saving moves the 665 MiB four times (decode,
concatenate, encode, write), and sending three times (read, and both ends of the socket). The
profile shows about 4 GB/s for one copy on one core. So saving needs 0.17 s on four threads and sending
0.17 s for each serial copy: about 0.35 s, against 0.6 s measured for Arrow. The other protocols are bound
by their clients, which spend 0.75 s (JSON), 1.1 s (libpq) and 1.5 s (ADBC, several threads) of CPU time.

## Fresh pages

The virtual machine returns free memory to its host, and the first touch of such a page is slow. With
results retained in tmpfs, `post_alloc_hook` was 35% to 48% of the node's CPU time for 10 million rows.
A loop that only writes files of 2 MiB there, without Shoal, shows the same:

| Files of earlier runs | 66 MiB | 660 MiB | Growth |
|---|---:|---:|---:|
| Kept | 60 ms | 3,172 ms | 53 |
| Deleted | 57 ms | 606 ms | 10.6 |

So the benchmark now deletes each result once it is read, for both sizes and for the old build too.
`--keep-results` restores the earlier method, and docs/clients.md reports both.

## Wrong guesses

- That `buffered`, which does not poll a new future while it holds finished ones, was why PostgreSQL
  text gained so little. Starting tasks eagerly changed nothing there. The time fell from 437 to 312
  with other engine changes in between, which were not isolated.
- That the hashing in the `IN` list's profile was DataFusion's pruning. A point lookup shows the same
  symbols, next to the scan's vector encoding.
- That uneven cache shards caused the repeated decoding. It continued with one shard.

## Left

- The tokenizer still makes two tokens for each element of a list.
- A scan decodes every column of a segment before it tests a set of mostly distinct values.
- Planning and opening 500 columns takes about 25 ms, in quadratic code of DataFusion and of the scan.
