# M1: a commit was outside all memory accounts, and a partitioned write made a file for each row

**Found** by testers (models), at `1ef05d79`. One `INSERT` into a table with 78,000 snapshots ended 15 nodes of 512 MiB, because each takeover repeated its commit.
20,000 files took a node to 744 MiB. 10,000 rows in 365 partitions made 8,600 files.

| Cause | Fix | Cost |
|---|---|---|
| The metadata file was a JSON tree, in several copies | The tree omits the history, for which a commit has 96 bytes a snapshot. The next file shares the text of the previous one. A large text is held only during one call, under a budget of the node | A file of over 512 KiB is read once more. A SQL, Glue or Hive catalog needs one `HEAD` request for each read |
| The parent's manifest list was decoded whole, at about 2 KB for each earlier `INSERT` | It is copied one entry at a time | |
| The list of files existed as structs, postcard, hex and JSON | Tasks stream it. The commit's task writes full manifests as it reads, and the first step names those. What remains is charged to the query first | A node of `1ef05d79` cannot end such a write. Manifests of a lost attempt stay if no data file was lost |
| Each partition had an open writer of about 3 MB, and one was closed for each row once memory was short | 16 partitions have one. Other rows go through the engine's external sort, by partition and position | Those rows are copied, and may spill |
| Files were uploaded one at a time | 16 at a time, within the task's reservation | |
| The new rows of a `MERGE` went to random tasks | They go to the task of their partition | |

A commit that would make the metadata file too large to read is refused. Before, it applied, and left the table unreadable for that node.

**Measured** with a debug build on a busy machine, on nodes of 512 MiB under a watchdog at 1.1 times that. An idle node takes about 200 MiB there.

| Case | Result | Peak |
|---|---|---|
| 64,000 snapshots (48 MiB), one `INSERT` and then ten at once | All commit, the last after 50 s | 454 MiB |
| 20,000 files of 19 columns | Commits | 308 MiB |
| 200,000 such files | Commits, after 13 minutes of writing | 294 MiB |
| A `DELETE` in each of 20,000 files | Commits | 338 MiB |
| 100,000 unordered rows in 3,650 partitions, and 2 million in 365 | 3,650 and 366 files | 339 MiB |

**Rejected.** One reservation for a whole commit: a takeover does not know its size, and a stalled commit would hold it for 60 s. Staged manifests in the write's data directory,
which would simplify their cleanup: from memory of its source, Trino's `remove_orphan_files` keeps only data files there. Always sorting: a large write into one partition would spill for nothing.

**Remains.** Delete files are not staged, because their partitions are found at the commit. An `UPDATE` that moves rows to other partitions writes each of those from each task.
A node that ends a write outside its task holds the first step's files without a charge. That is at most what the task was granted.

**Tests.** `writes/test_large_writes.py`, and `successor_equals_that_of_the_whole_tree`.

The tester's script copies a snapshot 78,000 times. Summaries have grown since, so that file has 62 MB and exceeds the limit of a node of 512 MiB, which `1ef05d79` had too. The script then stops at its first read, with `54000`.
