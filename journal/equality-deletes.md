# Extending cached equality deletes

**Problem.** A new data file has no delete mask, so it decoded its partition's whole group of delete files, whose cache key changes with every commit.
At `7cca302`, 1,200 delete files were decoded 638,659 times on three nodes.

**Options,** compared by reasoning only.

- One table for each file: a row costs one probe for each file.
- Aligned blocks of powers of two: even a table without new commits gets several tables to probe.
- Copying the one table at each commit: quadratic in keys.
- **Chosen:** the longest cached prefix keeps its runs, the new files form one more, and a run is merged into the next while it has at most twice its keys.
  A cold group is one run.

**Result.** Twelve commits cause twelve decodings (`test_each_equality_delete_file_is_decoded_once`). The run with 1,200 commits was not repeated.

**Masks.** After each commit, every row of the partition was still tested against the new keys, at about 20 ns. Now the last 16,384 keys are
looked up in a [value index](value-indexes.md) of a key column, and only those rows are tested, which also serves hashed and composite keys.
A partition's position delete files are extended in the same way as its keys. CPU ms of `count(*), sum(n)` over 2 million rows on one node, with 50 keys in each file; one run, with medians of nine upserts:

| Delete files | Cold | After an upsert | The same without indexes | Without a commit |
|---|---|---|---|---|
| 400 | 263 | 12.9 | 37.9 | 7.9 |
| 4,000 | 861 | 19.3 | 37.2 | 12.8 |

`python -m shoal_panels.scaling deletes` repeats this measurement; [Scans](../docs/measurements/scans.md#growth) has its figures.

**A bit filter.** A row group without a mask, as after a compaction or on a new node, still tests each row against each run. That was up to 23% of
[an indexed join's first query](join-indexes.md#after-a-compaction-and-on-a-new-node). A run of up to 65,536 keys now has 64 bits for each, which reject 98% of the absent keys with one load.

**Limits.** Every query's plan lists and hashes its delete files, which takes about 1 ms for each 700. Simultaneous queries at different snapshots may both decode a new file. A group that exceeds the cache is decoded again for each new data file.
