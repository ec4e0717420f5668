# Table shapes that exceeded a node's memory

Three shapes killed nodes of 2 GiB, because nothing bounded or counted what a scan allocated for them.
The table has one run each after the changes, on three such nodes of 2 threads and a busy machine.

| Shape and query | Cause | Change | Highest RSS, MiB |
|---|---|---|---|
| Six row groups of 1 GB; `SELECT * … ORDER BY … LIMIT 10` | All chunks were loaded, and all vectors retained for the cache | Pages are streamed, and a row group's columns share one retention limit | 1,137 |
| 500 files of 2,000 columns and 8 row groups; `sum(c0)` | 128 footers were decoded at once, and only chunks counted against the read-ahead | Footers count too, and a round opens only those that fit | 1,191 |
| 30 million equality deletes in 60 files; `count(*), sum(v)` | A boxed key in a hash table took over 70 bytes | Sorted arrays with a directory take 13 | 808 |
| 2,000 columns in row groups of 128 MB; the first query | Each attempt pinned a row group that it had read ahead | None that large is read ahead, and one that is needed waits up to 5 s for memory | 1,270 |

## Options that were not built

- **A blocking read in the decoder** would have been the shortest way to stream. It holds a compute
  thread, and deadlocks where delete files are decoded on the I/O runtime. Instead, the pages of the next
  segment are queued before it is decoded, which for lists means counting repetition levels.
- **Sharded hash tables** for delete keys avoid one large doubling, but by arithmetic 30 million keys fall
  just past a power of two in every shard, and would take 870 MB.

Streamed columns are not decoded directly, because a direct decoder that declines needs its pages again.
A row group whose chunks are each one page cannot be streamed, and fails with `53200` if it does not fit.

## Delete masks

A mask's key covered the whole group of delete files, so each commit recomputed all masks of a partition.
A mask now records a hash of the prefix of files that it has applied, and only the rest is decoded. Three
masks are kept for each row group: with one, a query that pinned the previous snapshot would have found
only a later mask and decoded everything.
