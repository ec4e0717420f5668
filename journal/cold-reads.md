# Reading data that is not cached

## Problem

With a cache of a tenth of the data, a dashboard query cost ten times the CPU of a warm one, and as
much as with no cache at all. Every stolen task and every replacement node pays the same cost.

## Roofline

A query on the default lake reads about four columns of 5.2 million rows in 530 files of 300 KB. The
eight panels of a refresh read 33 columns together, of which 13 are distinct.

| Resource | Need of one query | CPU, ms | If a refresh shared everything |
|---|---|---|---|
| Requests | 530, at about 0.1 ms to sign, send and parse | 55 | 7 |
| Copies | 160 MB, from the socket and into one buffer, at 8 GB/s | 40 | 5 |
| zstd | 49 MB to 83 MB, at the measured 0.6 GB/s | 135 | 49 |
| Decoding | 21 million values, at 0.4 ns | 8 | 3 |
| The [warm query](fused-scans.md#roofline) | | 14 | 14 |
| Total | | 252 | 78 |

zstd is slow here because a plain 64-bit column is one short match for each value.

`perf` divided the 480 ms before this work as follows: zstd 25%, Parquet decoding and the conversion
from Arrow to vectors 21%, the I/O threads 37% (HTTP about 24%, footers 2%, caching unread chunks 2%),
and the fused stage 12%, of which date functions were 4%. The lake's pages have no checksums, and a
read verifies none.

## What each change gained

One node of 8 threads on an 8-core virtual machine, the `s3` profile, a 16 MB cache, and 96
never-repeating queries from 16 clients. Each row adds to the one above, and the rows ran in turn.

| Change | CPU per query, ms | Gain | Requests | Column chunks decoded |
|---|---|---|---|---|
| None | 752, 799, 739 | | 568 | 2,052 |
| Pages are decoded straight to vectors | 664, 681, 644 | 1.13 | 568 | 2,046 |
| Concurrent scans share small files | 438, 509, 478 | 1.39 | 206 | 2,051 |
| They share decoded columns too | 383, 401, 382 | 1.25 | 182 | 1,521 |
| A full cache admits no unread chunks | 389, 375, 373 | 1.02 | 181 | 1,516 |

On a faster machine, one run each went from 544 to 234 ms.

**Direct decoding** made decoding itself 3.3 times faster, relative to zstd in the same profile. It
handles only plain and dictionary pages of flat columns, and declines everything else, errors
included. The `parquet` crate's run-length decoder is private, so this has its own.

**Sharing** is separate from the cache because a full cache gives new entries 3% of its capacity: they
were evicted before the next panel reached them. Pinning them instead would make each eviction walk the
pinned entries. A map of weak references holds nothing by itself, and each scan counts what it holds
against its own limit. It helps only queries that are in flight together. About three are, because a
worker claims the batches of the oldest query first.

## Compressed bytes or decoded columns

The same machine and load, with 64 queries. The first column is a build in which
`ScanCache::insert_column` returns false, so that chunks stay. The data is 160 MB in the store, of
which queries read 125 MB.

| Cache | Compressed chunks, CPU ms | Requests | Vectors, CPU ms | Requests |
|---|---|---|---|---|
| 16 MB | 249, 280, 264 | 144 | 275, 321, 352 | 171 |
| 50 MB | 216, 283, 256 | 136 | 155, 209, 240 | 132 |
| 100 MB | 242, 243, 216 | 103 | 154, 180, 182 | 109 |
| 200 MB | 284, 255, 258 | 1 | 114, 143, 118 | 66 |
| Enough | | | 66, 73, 52 | 0 |

A hit on a chunk saves a request, which a refresh shares anyway. A hit on a vector saves zstd too.
Chunks win by 18% only where the cache barely holds the footers, which vectors then evict. So memory
holds **vectors**.

## The other tiers

| Mechanism | Load | Without | With |
|---|---|---|---|
| The disk cache, warm | A 16 MB memory cache, one run | 298 ms, 158 requests | 455 ms, no request |
| Waiting for a chunk that another scan is loading | A new node's first refresh on files of 1.5 MB | 881, 890, 952 ms; 536, 526, 488 requests | 958, 975, 961 ms; 436, 466, 461 requests |

Both save requests and neither saves CPU. The disk cache reads each chunk separately, 2,000 for a query
on these small files, and its reads end too soon for other panels to join them. Before sharing it did
gain: the same machine then took 544 ms without it. Waiting for chunks saves only 12% of the requests,
because each panel still needs a request for the columns that it alone reads.

## What failed, and wrong guesses

- I expected decoding to be the bottleneck. Removing most of it gained 13%.
- A cache hit on a footer made things worse for a small file: the scan then sent its own ranged
  request, which nobody could share. Small files are now always read whole.

## Vectors on disk

The disk held chunks, so a hit cost as much CPU as a miss, and foyer dropped whatever exceeded its
16 MiB buffer. The figures from here on are CPU times on a machine that others kept busy, from three
alternating runs, and are good only as ratios. One node of 2 threads grouped 18 million rows by two
columns, with a 12 MiB memory cache. The kernel's page cache served the disk's reads.

| Tier | Fifth scan, CPU ms | MB from the store in scans 1 to 4 |
|---|---|---|
| Chunks in foyer | 380, 702, 491 | 74, 39, 5, 0 |
| Vectors in our own log | 169, 164, 131 | 74, 0, 0, 0 |
| All in memory | 63, 61, 60 | 74, 0, 0, 0 |

foyer could have stored vectors with larger buffers, but it allocates them twice and for good, and takes
a blocking thread for each entry. That variant was not built. The log is append-only files, an index in
memory and a checksum, and one job reads up to 2 MiB of entries. Vectors are copied out of the read
buffer: slices of it would each report the whole buffer's size to DataFusion's memory pool.

### Reads that reach the disk

With the files evicted from the page cache before each query, eight cheap panels on two nodes with 40 MiB
caches cost **7.2 times** the CPU of the same panels in memory. The earlier 2 to 2.7 had hidden the kernel's work.

| Change | Without | With |
|---|---|---|
| `O_DIRECT`: the kernel's share in the reader threads | 44% | 15% |
| The same, CPU ms in one paired run with 60 MiB caches, whose builds differ in other ways too | 353 | 334 |

So the target of 2 is missed by far for cheap panels. They read 25 bytes a row, and their warm form takes a few
nanoseconds a row. Of what remains, 36% is computation, mostly of derived columns such as time buckets, which
only memory holds. Validating strings takes 5%, and checksums 3%. These scans also sent 45 requests a query to
the store, although nearly every column was on disk. They asked for page indexes first, and no longer do.

## Selective scans

`SELECT *` of one row, on a cold node. The first three tables have ten files of 600,000 rows.

| Change | Filter and files | Without: CPU ms; MB | With |
|---|---|---|---|
| Page indexes | A sorted ID | 760, 649, 679; 95 | 143, 90, 114; 12 |
| Filter columns first, then their pages | A random string; page indexes | 1,562, 1,753, 1,835; 233 | 504, 443, 483; 44 |
| Bloom filters | The same; Bloom filters | 2,145, 1,598, 2,023; 233 | 223, 178, 247; 33 |
| Filter columns first, alone | The same; 30 files without indexes | 5,854, 5,009, 4,982; 661 | 1,357, 1,126, 1,118; 115 |

Part of a column cannot be cached, so a dashboard that always read pages would wait for the store at
every refresh. Only the first request for a row group reads pages, unless its chunks are too large for the
caches. Selected pages are decoded directly too.

Without caches, 14 cheap panels cost 1.57 times DuckDB's CPU on local files before those two changes. zstd took
over a quarter of that, and receiving from the store about a sixth.

## What remains

Claiming batches by file across the queries of a refresh would approach the last column of the
roofline. Derived columns should be on disk too, and the files of a compaction loaded before a query asks.
Footers should outlive vectors in a very small cache. Page selection takes one span from the
first match to the last, and uses no string bounds.
