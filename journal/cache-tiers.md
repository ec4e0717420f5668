# The table cache when data exceeds memory

**Problem.** The cache had 35% of `--memory-limit` while the queries' 40% was mostly idle, and easy panels cost 5 times their CPU with a fifth of their
data in memory. All figures are single runs on a busy machine.

## What was kept

| Change | Gain |
|---|---|
| The cache takes up to 70% less 1.5 GiB. The memory guard already shrinks it by the resident size | With [value indexes](value-indexes.md), on a node of 12 GiB: 54 to 24 CPU ms a portal query, and 26 GB to 2 GB from the store. The second build also had join indexes |
| Packing: floats with up to six decimal places as integers, distinct strings with offsets in place of views into pages, and constants without codes | 979 MB to 732 MB on disk for the easy panels |
| A full memory cache admits one in 13 columns from the disk; readers keep their buffers | Together with packing, easy panels with 160 MiB of memory cost 4.0 times those in memory, from 5.1 |

Two large sorts and aggregates beside a full cache raised a node of 10 GiB from 7.5 to 8.4 GiB.

**The target of 2 times is missed.** Over half of the CPU is on compute threads, mostly for derived columns that were evicted. The disk's readers take 28%, much of it in the kernel.
Derived columns on disk come next. A scan must know its consumer's expressions before it loads, which it does not today.

Without caches, the 32 mixed panels cost 0.77 times DuckDB's CPU on Parquet (geometric mean; 1.67 at worst) on one node with 3.9 million shipments. zstd takes over a fifth.

## What failed

With about half of its working set cached, a portal query reads 40 MB from the store, because a miss costs a whole column however few rows match.
No policy changed that much, so none was kept. GB from the store for 651 queries with 900 MiB on 3.9 million shipments, and for 503 with 2,400 MiB on 9.4 million:

| Policy for a full cache | Small lake | Larger lake |
|---|---|---|
| As it is | 18.7 | 20.3 |
| Lookups read pages and not whole columns; narrow columns are rarely indexed; filter columns are decoded first more often | 18.5 | 19.2 |
| The same, with 10% for new entries in place of 3%, and a short history of evicted keys | 16.5 | 17.2 |
| The same as the second row, admitting one in 4 or 8 decoded columns | 15.7 | 13.3 |

The last saved no CPU, probably because it decodes the cached chunks again. A short history may never admit a file that is read twice a minute.

## Not built

- **Bit-packed codes** would save about a quarter of the events' columns, but every warm scan would unpack them.
- **Requests in flight by the link's speed.** A scan has up to 64 MiB in flight, which at 50 MB/s a request is several times what its thread decodes. A limit would matter only on a congested link.
- **Secondary replicas on disk only.** They are loaded by ordinary attempts, which fill both tiers.
