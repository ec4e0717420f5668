# Compact vectors and fused stages

## Problem

The baseline spent 0.82 CPU-seconds on a dashboard query of 5.2 million rows in 550 files. Its profile
was 30% zstd, and then DataFusion's filter, join and aggregate, which copy the surviving rows of
16-byte decimals and string views at each operator. Caching Arrow arrays removed the first part and
left 0.23 s.

## Roofline

For that query, warm, on one core of an AMD EPYC of family 26:

| Resource | Need | Time |
|---|---|---|
| Store round trips | One catalog check and one manifest write, in series | 27 + 65 ms at the median, no CPU |
| Memory bandwidth | About 9 bytes of codes a row, at the 7 to 10 GB/s of one core | 5 ms |
| Aggregation | 3.2 million grouped rows, 2.8 scatters each, 0.35 ns a scatter | 3 ms |
| Lookups | 3,500 cache entries, each about three cache misses | 1 ms |
| Planning | DataFusion, once | 3 ms |
| Messages | About 60, at 20 µs on each side | 2 ms |

That is 14 ms of CPU and about 110 ms of latency. Cold, add 160 MB from the store and 130 ms of zstd.

## Options

| Option | Outcome |
|---|---|
| Cache compressed chunks | The baseline. 3 bytes a value, and every query decompresses and decodes. |
| Cache Arrow arrays | 16 bytes for a decimal or a string, so five times the memory. The operators remain. |
| Cache frame-of-reference and dictionary codes | **Chosen.** About the size of the compressed chunk, which it replaces, and loops can work on it directly. |
| Write kernels for each SQL function | Rejected: a second implementation of PostgreSQL's semantics. Keys and arguments are evaluated by DataFusion once for each segment and cached. Conditions on strings are evaluated on the dictionary. |
| Fall back for each row group | Rejected. The fused path emits nothing until the end, so falling back for the whole attempt needs no hand-over, and errors come from one place. |

Code 0 is NULL in every form, so no loop reads a validity bitmap.

## What each change gained

Eight one-thread nodes on one 8-core virtual machine, `s3` profile, 1,920 never-repeating queries a
minute (300 for the first row), no analysts. One run each, so differences under 10% are noise.

| Change | CPU per query |
|---|---|
| Arrow arrays cached | 229 ms |
| Vectors, and the fused aggregate with a hash table behind an array of slots | 72 ms |
| Accumulating by slot, in lanes, and skipping the time column | 68 ms; the compute threads went from 42 to 32 ms, while a scheduler change in the same build added to the rest |
| The fragment cache, on the repeating workload | 51 ms |

At commit `28ba236`, in three runs each in turn, the median CPU per query was 684 ms
at the baseline, 262 ms without fusion and 116 ms with it. So the caches and the scheduler's changes
gain 2.6 times together, and fusion 2.3 times by itself. [Cold reads](cold-reads.md) has the disk
cache and shared chunk reads.

On one node of 8 threads with 16 clients, in alternating runs, in milliseconds of CPU per query:

| Change | Load | Without | With |
|---|---|---|---|
| The fused top-N sort | The 100 highest charges in a dashboard's range | 130, 134, 140 | 32, 35, 34 |
| `BETWEEN` in one pass, vectorised lookups in tables of up to 16 codes, and unrolled gathers | Dashboards on 100 million rows; the builds also differ by other commits | 107, 113, 111, 121, 123 | 103, 100, 133, 109, 105 |

With every cache off, one zstd context for each thread and a direct-mapped table for string
dictionaries removed 6% of the profile (`ZSTD_createDCtx` 4.4%, and 1.6% of the encoder).

A scatter of 10,000 rows into 30 skewed groups, in nanoseconds a row, best of 60:

| Loop | 1 lane | 4 lanes | 8 lanes |
|---|---|---|---|
| Count | 0.78 | 0.43 | 0.35 |
| Integer sum | 0.81 | 0.58 | 0.42 |
| The same, unrolled by 8 | 0.78 | 0.38 | 0.33 |
| Float sum | 1.28 | 0.52 | 0.45 |
| Count and sum in one loop | 0.97 | 0.63 | 0.58 |

## Cold starts and huge pages

Started cold at 2,000 queries a minute, those eight nodes refused 80 queries. Clearing pages was 39%
of the CPU in the first three seconds, and the stalls made half of all store reads look late, so they
were hedged. mimalloc asks for transparent huge pages, and each first touch costs a fault in the host
too. Alternating runs of 8 s:

| Huge pages | Cold p99 | Hedges | Warm CPU per query |
|---|---|---|---|
| On | 1,393 ms; refusals (43 of 340) | 946; 943 | 73 to 80 ms |
| Off | 758 ms; 765 ms | 507; 507 | 85 ms (one run) |

Every failover is a small cold start, and the tail is what counts, so they are off.

## What failed, and wrong guesses

- I expected 15 ms after fusing, and got 72. The estimate assumed warm CPU caches. Streaming 45 MB
  evicts everything, so the allocator's free lists, the cache's hash table and the planner all run
  on cache misses: `malloc` alone is 12%.
- The first version looked each slot up in a hash table of groups. That was 14% of all CPU, most of
  it for `count(DISTINCT)`, whose groups are mostly new. A partial aggregate may emit a group twice,
  so the slots need no table at all.
- Clamping indices so that gathers vectorise made them slower: 0.59 ns against 0.32.
- Raising mimalloc's purge delay to 10 s gained nothing: 73 and 80 ms without, 75 and 76 with.
  That was with huge pages. Without them: 66, 73 and 52 ms against 72, 71 and 56 in a closed loop;
  64, 58 and 72 against 55, 70 and 67 in an open loop with analysts; 389, 375 and 373 against 350, 389
  and 333 with a small cache. All are within the noise, so the setting was removed. That
  was measured on too narrow a load: warm TPC-H, which frees gigabytes between queries, later took
  0.71 and 0.80 s without it and 0.64 and 0.59 s with `MIMALLOC_PURGE_DELAY=10000`, in alternating
  runs of one build. The longer delay should become the default again.
- A filter takes 0.04 ns a row in the CPU's cache and 0.26 from memory, which is 15 GB/s. Software
  prefetching gave 0.21 at best, about 2% of a query, and touching each page first gave nothing.
- Unrolling a gather with `array::map` made it slower, 0.47 ns against 0.40, because the call was not
  inlined. Nested loops give 0.32.
- The partial state of `avg` had a count of 0 for a group of NULLs, where DataFusion has NULL. The
  seeded comparison with DataFusion found it on its first run.
- A limit of 32 MiB for one cached column looked generous, but a million strings exceed it. A point
  lookup in pyiceberg's default row groups took 85 ms instead of 5.
- A fragment cache for each small file would have merged a million rows for a top-N panel, more
  than computing it. Hence groups of files, and no caching of results that reduce little.

## What remains

Half of the CPU is outside the compute threads, and is flat: the kernel's context switches and
sockets 14%, decoding the fragment on each node 5%, planning 5%, finding cached columns 6%, the
shuffle of the two panels with many groups 8%. A bitmap state for `count(DISTINCT)` and a cache of
decoded fragments would come next.
