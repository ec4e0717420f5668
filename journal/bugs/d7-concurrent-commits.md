# Concurrent commits overwrote each other

**Found by** testers (models), with PyIceberg, Trino 434 and Iceberg's Java library as the other writer. K1 and K2 were in the manual.

| Bug | Cause | Fix | Cost |
|---|---|---|---|
| A replacement that read its table lost concurrent writes | Only row changes checked the history | It checks the history from the snapshot that it read | |
| Rows came back after `TRUNCATE` | No entries with the status `DELETED`, by which Java validates | The parent's manifests are rewritten with that status | It reads and writes all manifests |
| A late Hadoop commit hid a recreated table | A conditional create cannot check its base | The base's UUID is checked afterwards, and a stray version is deleted | A listing and two reads. The stray version is visible until then, and stays if it arrives after the write has ended |
| A lake ignored `If-None-Match` | Only the ledger was tested | Each node tests it before its first commit | Three requests, once |
| PyIceberg overwrote a slow Hive commit | The lock was released while the request was pending | It is kept until the pointer has changed, and the conditional request is sent again | An outage can hold the lock for 75 s |
| A REST server renumbered a new spec | A requirement was missing | `assert-last-assigned-partition-id` | |
| The next publication of another catalog's table discarded a write | Only the table's own directory was checked for that catalog's files | The directory that the metadata names is checked too, and so is UniForm's property | |
| A `MERGE` into an empty table missed a conflict | A compaction whose parent had expired looked like the first snapshot | It is a conflict | |
| A commit failed with `58P01` if its parent expired meanwhile, or with `22023` if a branch took its sequence number | Both counted as permanent | It is repeated if the table has changed | |
| K1: `HadoopTables` overwrote a commit | See below | Wait for its temporary files, and then read the version | A listing for each read of the table by a write |
| K2: `DROP` removed a table that took the name | See below | Rename to a private name, check the UUID, and drop | Two more requests |

**K1.** The table specification's "File System Tables" commits by a rename that must not overwrite, and calls that unsafe in object stores and local file systems.
Java checks that the target is absent and then renames, so no request of another writer can stop it. But its temporary file exists throughout, so the overwrite can be awaited and detected.
A temporary file may also be left behind, so the wait needs a limit. That left a rename of over 5 s to overwrite a confirmed commit.
Now a node that may write deletes such a file, which makes Java's rename fail and its commit repeat, and reads the table again. Other nodes confirm nothing until then.
On a local disk that is atomic (`test_stalled_rename_cannot_overwrite_a_confirmed_commit`; not run with Java itself). It costs 5 s once for each abandoned temporary file, and 10 s on an object store, where a node needs the right to delete it.
An object store's rename is a copy, and a copy that has begun outlasts its source: see [the late copy](k1-late-copy.md).

**K2.** REST's `dropTable` and `renameTable` have no requirements, and neither Glue's `DeleteTable` nor Hive's `drop_table` has a version. Glue has no rename either.
There the schema is listed before and after, and the table's UUID under a new name is reported with `40003`. [A later attempt](k2-glue-drop.md) detects a recreation too.

**Tests.** `writes/test_commit_races.py`, `writes/test_catalog_races.py` and `writes/test_hive_commits.py`. The second also tests Glue behind a proxy that enforces `VersionId`.

## Regressions of the `DELETED` entries

**Found by** a tester (a model).

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `TRUNCATE` and a replacement failed on a table with a missing manifest | They read all of the parent's manifests | A missing or undecodable manifest or list gets no entries. Java cannot notice the removal of its files | `test_table_with_an_unreadable_manifest_is_replaced` |
| `TRUNCATE` took about 85 times a manifest's size in memory | All entries were decoded at once | One block and one entry at a time, on a blocking thread. The new entries have no column statistics. Four encoded manifests are still held outside the memory limit | `writes/test_large_manifests.py` |

**Removed entries have empty statistics.** A tester (a model) found that PyIceberg's `inspect.entries()` failed on null ones after `TRUNCATE`. `test_truncate_lists_the_files_that_it_removes` covers it.

**A drop whose requests fail slowly** stayed under its private name, as a tester (a model) found: a call that crossed the deadline ended the write before the rename back. A drop now always gets one call after the deadline,
which can delay its outcome by that call. The test is the slow case of `test_drop_that_keeps_failing_leaves_the_table_under_its_name`.
