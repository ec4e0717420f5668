# Reading a compaction's files

## Problem

On 96 cores, only the healthy runs with a compaction had refusals. Every three minutes, six commits replace the two newest days of each fact table
by 280 MB of new files, which nearly every query reads. In a run of `38c4e9f2` those files caused 7.5 GB of reads, through the one
machine that also serves the catalog and the ledger. Tasks read a fifth of the bytes. The code showed four causes:

| Cause | Evidence |
|---|---|
| Evaluators, the build sides of join indexes and the builders of split filters read a file on every node | 1,150 MB/s from the store in a compaction, and 240 for tasks. Between compactions, 347 and 64 |
| Scans that waited for the same chunk all decoded it, because a column was shared only once it was complete | From the code; eight concurrent queries decoded a column about three times |
| A batch that read the store in its compute phase counted as holding a thread. Five stopped a node's claims for 200 ms | From the code. A tenant's filter on a cold row group always does that, since its column is decoded first |
| A chunk's first reader held its claim until its own query got a thread, so a background run could delay dashboards | From the code. Batches with 0.3 s of compute took 8 s on a node that lost cores to the hypervisor, but that was not traced to this |

## Options

| Option | Outcome |
|---|---|
| Replicas preload a compaction's files when they see the commit | Not built. By estimate a zone sends 40 queries a second to a hot split, so its first task comes no later than a poll of the catalog would |
| Queries read the replaced files for a few seconds | Not built. The next commit, 3 s later, has deletes that name the new file. Nothing but the writer's word shows that a `replace` kept the rows |
| Split filters only for old files | Not built. It leaves the evaluators' reads, which are most of the bytes |
| **Other nodes ask the split's primary replica in their zone, which loads what it lacks** | Chosen. It serves all three readers without a change to them, and a new node gets its filters in the same way |

The request carries a scan of one column and the sender's cache key. The replica answers only if it derives the same key, so nodes that disagree
about a damaged file share nothing. A secondary replica never asks, because it exists to replace a primary that is late. Neither does a node
in another zone, whose traffic would be charged for, nor a load on behalf of another node, which rules out cycles.

**Decoding** is shared by segment: whichever scan first needs a segment decodes it, and the others decode other columns meanwhile. Waiting for a whole column
would tie a dashboard to an analyst's priority. Blocking on a mutex would make the node look slow, since its threads would hold work without using CPU time.

## Figures

The first two rows ran on four cores of a machine with a load average of 30 to 65, with three days at the reference lake's density and the `s3` profile. Answers were equal.

| Change | Load | Without | With |
|---|---|---|---|
| Shared decoding (`38c4e9f2` against `b7c9c1a1`, where one node has no peer to ask) | One node of 4 threads; two panels, eight queries at once, after each table's compaction. CPU ms of three alternating runs | 5,504, 3,894, 4,242 | 3,545, 4,730, 3,359 |
| Reads through peers (`no-peer-loads`) | Eight nodes of 1.5 GiB; 15 incremental panels through one compaction. MB from the store, and CPU s, in two alternating runs | 1,129, 804; 15.5, 14.0 | 783, 931; 12.7, 15.2 |
| The same | Six nodes of 2 GiB under `full` at 500 queries a minute, one run each. GB from the store; CPU ms a query; p99 | 5.3; 145; 2.0 s | 4.7; 161; 2.6 s |

So shared decoding gains about 15% there, within the noise, and **reads through peers show no gain on small nodes.** In the last row the nodes read the lake's
size many times over, so a replica seldom still had the column. The waiting batches and the detached reads have tests, but were not timed apart.

On 96 cores, one run of each build ran on different machines. The second also moved costly incremental runs to the background, kept fewer states, and created join
indexes faster. It lacks the detached reads.

| Steady; in a compaction | `38c4e9f2` | `0dee8655` |
|---|---|---|
| MB/s from the store | 347; 1,149 | 105; 140 |
| MB/s of columns from peers | 0; 0 | 171; 286 |
| Cores of the threads `split-filters` | 0.8; 0.5 | 0.1; 0.2 |
| Cores of the threads `transfer` | 1.2; 1.3 | 2.6; 3.4 |
| Cores of all nodes | 31; 48 | 38; 52 |
| Refusals in the 24 s of the healthy phase's compaction | 464 | 724 |

## Wrong guesses

- **The store's link was not what refused the queries,** or not alone. With an eighth of the reads, refusals rose. In that compaction the evaluators declined 69 queries a
  second where they had declined 47, and the machines had 20 of 96 cores idle. The slowest batches read almost nothing from the store or the disk.
- **The split filters were a small part:** under one core of 31, and less in a compaction.
- **A transfer is not much cheaper than decoding.** The `transfer` threads took about 7 ns for each added byte, and the machines' tunnels a further core. The gain is in the store's requests and bytes, not in CPU time.

## What remains

- A borrowed column competes with the node's own in both caches. The nodes still read 0.9 GB/s from their disks, and build 150 value indexes a second.
- A cold batch loads and decodes its row groups in rounds of 64 MiB, without overlap, and its size comes from the rate of warm ones.
- Every node still reads each small new file, and once more for each column with split filters.
- Delete files and page indexes are still read at the priority of their first reader.
