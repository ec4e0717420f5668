# M4: Delta logs and directory listings exceeded the memory limit

**Found** by testers (models), at `1ef05d79`. A listing of 24 Delta tables, or a query of 30 versions, took a node of 1 GiB to twice its limit. A directory
of 60,000 files read all its footers in every query.

**Cause.** Only each table's own index had a limit. Replays ran at once without a bound, each version had a whole index, and a metastore's cache held Delta tables and
directories without weighing them. A listing that exceeded its cache was dropped.

**Fix.**

- `IndexMemory` counts Delta's chunks and the directories from their first page or batch until their last use. Caches give way first, and then the load fails.
- A large load also stops when the node's free memory runs out. With the share alone, a node passed its limit in `shoal_careless --scale 10`.
- Chunks have the same boundaries in every version, so equal ones are shared by a digest of their content.
- A load that reads over 512 KiB of a log needs a permit. Without a free one it stops, and starts again once it has one.
- A directory's distinct schemas are counted, and its cache keeps even a table that exceeds it.
- Not only [first loads](m4-first-loads.md) continue after their query: so do the load of a large commit, time travel, and Iceberg manifests from 256 KiB.

**Rejected.** Waiting for the permit on the replay's thread: reads of a local disk need threads of the same pool. A share of the decode budget: a stalled log would block Iceberg's tables.

**Cost.** Large replays take turns, so a listing of many large Delta tables is slower, and one whose store stalls delays the others until its reads time out.
A version is replayed in full unless an earlier one is cached. A lookup runs as a task of its own. A directory of a million files needs a node of about 1.2 GiB.

**Tests.** `python/tests/memory/test_metadata_memory.py`. None covers the manifests.
