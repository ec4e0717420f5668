# Value indexes

**Problem.** At `7cca302`, one small shipper's 21 events cost a scan of 46 million rows, because files are in time order. A `portal`
query took 0.58 CPU-seconds. The figures below are CPU times on a busy machine, so only paired ones compare.

## The index

| Option | Bytes a row | Outcome |
|---|---|---|
| A Bloom filter for each row group | 1.3 | Not built. Every row group has most tenants |
| Sorted keys, offsets and rows | 5 for tenants, 12 for unique IDs, more for strings | Not built |
| A copy of each column in the key's order | All columns twice | Not built: other dashboards read the same columns in time order |
| **Buckets of 32-bit entries, each with a row and the low bits of its slot** | At most 4.5 | Chosen |

A slot has up to 29 bits. For integers within that range it is the offset, so the index is exact and the key column need not be
cached for one value. Otherwise it is a hash, and a lookup in a million rows has a false match once in 500. The consumer applies its filter anyway.
Two passes of a radix sort build it. A node builds on a column's second lookup, in at most half of one thread's time.

## Segments

An index that only narrows each segment's selection leaves the operators' fixed cost of several microseconds for each of the
4,900 segments of the dense lake's events. The median tenant has 19 rows in each. So the matches of many row groups are *gathered* into one
segment, and a column is copied only when it is read, and only in the rows that earlier conditions left. Such a segment has no cached
derived columns. Where over a sixteenth of the rows match, as for the largest tenant, the scan is as before.

**Roofline.** A gathered value is one cache miss, 6 to 10 ns when misses overlap. The mean tenant apart from the largest has 0.35% of the rows: on
the lake below, 33,000 shipments, or about 1.5 ms for six columns. Gathering took 9% of a query's 23 ms in a profile, and opening row groups 5%.

## Figures

The portal's pages, one query at a time without commits, on one node of 4 threads and 12 GiB, with `--mixed --days 5 --shipments 9375000`. Each run has
503 queries after 90 pages of warm-up, and their answers agreed. The later build also has join indexes, plan templates and the short path, so only the switch isolates the indexes.

| Mean CPU ms in two alternating runs | All tenants | Without the largest | The largest |
|---|---|---|---|
| `7cca302` | 53.4, 63.1 | 44.7, 54.0 | 171, 186 |
| With `no-value-indexes` | 27.9, 27.8 | 24.3, 24.1 | 76, 77 |
| With indexes | 18.4, 18.7 | 15.6, 15.8 | 56, 57 |

A lookup in one file costs about 9 ms outside the scan, which is the floor. On the daily cluster under `full`, with 11 GiB a node and before packing, a portal query
still took 77 to 133 ms of compute, because the caches were too small.

**What failed.** The first version gained nothing: 54 ms against 53. The working set just exceeded the cache's 35%, the indexes added a fifth to it,
and 9,000 of them were built where 1,800 exist. See [the cache's size](cache-tiers.md).

One panel of a tenant with 2,000 rows, in 40 files on one node; three rounds of 50 queries:

| Other tenants' rows | 4 million | 40 million | Ratio |
|---|---|---|---|
| Without indexes, CPU ms | 17.5, 16.6, 18.8 | 48.9, 47.3, 47.6 | 2.5 to 2.9 |
| With | 14.1, 12.0, 12.9 | 13.0, 11.8, 13.7 | 0.9 to 1.1 |

## Top-N

A fused top-N passes its current last key to its scan, which reads the row groups with the best bounds first. The bound belongs to one run of one batch,
because partial results are cached by their files. The first gathered segments are small, so that a bound exists early.
The largest tenant's latest 20 events take 15 ms. The latest 20 shipments of a week take 14 ms of CPU, and 72 ms if the key is `created_at + interval '1 second'`, which has no bound (medians of nine alternating runs on two nodes).

## The file level

On 24 nodes, a lookup of one shipment made 26 tasks on 18 nodes, and one by reference 111 on 22. Each of those nodes also indexed its part of the whole history.

| Option | Outcome |
|---|---|
| The nodes that have the indexes send filters to the drivers | Not built. It needs a protocol, and the owners must first index every row group |
| One node holds a column's filters, and drivers ask it | Not built. It adds a round trip to each lookup, and a failure to handle |
| **Each driver reads the column itself, and keeps a Bloom filter for each split** | Chosen. Every node reads the key column once, and holds about 2 bytes for each distinct value. That limits it to tables whose filters fit a sixteenth of the cache |

Nothing says in advance whether a key is nearly unique. The first batch of filters is a trial, and a column whose filters exclude under three quarters of the splits gets no more.

**On 24 nodes its net gain is unproven.** In a short run with thrashing caches, a lookup by reference fell from 111 tasks on 22 nodes to 16 on 6, but that build also kept queries within zones.
Its task time did not fall, and the builders took 3.3% of a machine in the fourth minute. They read the key columns from the store at every driver, and small files whole.
Two guards followed, neither measured there: the trial uses the largest splits, and an evicted filter is not built again within the hour.
A later run still showed 0.8 cores in them, so the filters of large files are now [built once a zone](compactions.md).

**The portal's ratio of a fifth is missed** ([figures](#the-portal-against-7cca302)). A small tenant's warm panel takes 13 to 16 CPU ms on one node, of which opening 160 files and gathering
take a fifth. Planning takes a quarter, and the rest is spread over decoding fragments, messages and thread switches. No faster scan can reach the target.

## The portal against `7cca302`

`portal` ran alone with `--analyst-rate 0 -- --disable admission`, as in [the target benchmark](../docs/contributing/target-benchmark.md).

| Cluster and lake | Queries a minute | Warm-up; measurement | `7cca302`, CPU ms a query | With value indexes |
|---|---|---|---|---|
| The daily cluster, 26 million shipments | 1,200 | 50 s; 45 s | 180, with a p99 of 0.82 s | 108 at `4ccfa0b8`, with a p99 of 0.57 s |
| Three nodes of one thread, 3 million shipments | 1,500 | 60 s; 35 s | 54, 53 | 38, 36 at `3e57b0f5` |

The first row had under 600 queries of warm-up, so it mostly measures first reads and index builds. The ratio with warm caches is not measured.
In `full` at `4ccfa0b8`, a portal query had 37 ms of task time.

## What remains

- A tenant's panel still has a task for each large file, because nearly all have the tenant. It therefore involves most nodes. One node for each range
  of tenants, which holds their [blocks](cache-tiers.md#clustered-copies) of all files, would make it one task. That needs placement by key, and an exception for large tenants.
- A compaction's file is indexed only after two queries have asked for it.
