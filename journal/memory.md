# Staying within the memory limit

## Problem

Stored outputs, fetched inputs and hash tables had to fit in one pool that all queries shared. Four
nodes of 512 MiB must join, sort and group ten times their memory, and none may exceed its limit.

## Budgets

| Option | Verdict |
|---|---|
| DataFusion's `FairSpillPool` | Not used. Shares shrink as attempts start, and its operators fail when they are refused their first megabytes. |
| Revoke memory from running operators | DataFusion has no such call. |
| Admit attempts by estimated working set, refuse spilling operators early, and give outputs their own budget | Chosen. An operator that can spill always gets a fixed share, and more only while the node is a third full at most. |

The driver tells a worker the size of a batch's inputs, so the worker knows before the first request
whether to load or to stream them. A query has one bucket for each 16 MiB that it scans, up to 1,024,
so most tasks never spill an operator: the shuffle itself is the partitioning pass.

A broadcast join shares its table among attempts, and a shared table cannot spill. The first test with
an underestimated build side failed for that reason. After its first refusal, a query now continues
with private tables.

## The allocator

The budgets held, and the nodes were still three times over their limit. All figures are the peak
resident size, in MiB, of four nodes of 512 MiB and 2 threads that join 10 million rows with
themselves, one run each. The first two rows also ran the group-by.

| Allocator | Peak resident |
|---|---|
| mimalloc | 1,047–1,463 |
| Without huge pages | 757–1,037 |
| And `purge_delay=0`, which doubled the CPU time | 669–809 |
| Instead `purge_delay=10`, `page_full_retain=0`, `generic_collect=100` | 618–722 |
| Blocks above 64 KiB from glibc, with one arena | 541–643 |
| And `malloc_trim` with `mi_collect` above 430 MiB | 494–538 |

A counting allocator showed at most 304 MiB in use, the cache included, while 1,289 MiB were resident.
The first guess, huge pages, explained a third of the excess. The likely cause of the rest is that
mimalloc keeps blocks of 84 to 512 KiB in 4 MiB pages for each size class and thread, and that shuffle
pages are freed by another thread than the one that allocated them.

That was still not enough, because 60 to 95 MiB of code are resident too, so the guard also shrinks the
cache. A large node keeps mimalloc until it first nears its limit. What compact mode costs dashboards has
not been measured.

## Slack

The full run then peaked at 505 of 512 MiB. These are the highest peaks of the four nodes, in MiB, one
run each. Each row adds to the one above.

| Change | Join | Group-by | Sort |
|---|---|---|---|
| Reclaim from 320 MiB instead of 384 | 454 | 470 | 494 |
| Scans load 16 MiB ahead instead of 64; spilled blocks are freed while a page is read | 352 | 442 | 495 |
| Blocks above 8 KiB from glibc, on nodes under 1 GiB | | 356 | No higher |

Reclaiming earlier did little, because the memory was in use. A scan held what it loaded twice while
copying it, and a slice of a spilled block kept the whole block. After a query, mimalloc also retained
about 140 MiB, which fell to 40 MiB in the last row. The sorts of the first two rows failed when the
stand-in's disk filled up, which may have raised their peaks. The [final run](earlier-memory-and-skew.md#ten-times-the-memory)
was slower than the second row, at 299 s against 216 s for the join, but its stand-in was on another machine.

## Memory that no budget counted

With the `tiny-tasks` switch, nodes once reached 30 GB. Output writers, window partitions and join builds
counted a batch by its values, but a join gives each string column of each batch a buffer of 1 MiB. With
13 rows in a batch, 80,000 rows grew a node's address space by 13 GiB. Little of that is touched, so it
probably became resident through huge pages, which were on then. All three now copy strings that fill
under a quarter of their buffers.

## Not done

- Outputs stay on disk until their query ends, also when all their consumers have finished.
- No budget counts the pages that a node is serving. [isolation.md](isolation.md) has the backstop.
