# Other engines misread or could not read what Shoal wrote

**Found by** four testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| Sail read NULL partition values, and stored them | Manifests named the fields `p1000`, and Sail matches by name | The spec's names, with Java's escapes |
| Java could not parse a replaced table | It binds every spec to the current schema, and refuses a column that has a partition field's name and another ID | A partition source keeps its ID, as in Java's own replacement. Any other such field is renamed. REST has no update for that, so there the statement is refused |
| Time travel missed rows, and Java could not commit | A node's wrong clock dated snapshots and views | The store's time, unless the node's is within -1 to 2 s of it. The store's alone is too coarse for `AS OF now()` |
| An `INSERT` made the table unreadable | Maintenance had removed its spec | The commit finds the spec in its base, or fails with `40001`. REST can only require the default spec, so there it must be that |
| PyIceberg missed a confirmed write | A failed write of `version-hint.text` was not repeated | It is repeated until it succeeds. The client waits up to 30 s for that. A node that dies later leaves the hint to the next commit |
| Metadata files accumulated | `delete-after-commit` was ignored | After a commit the table is read again, and the files that precede its log are deleted. Later commits catch up |
| Hive had old columns and "accurate" statistics | Only the pointer changed | Both are updated, also in Glue. A metastore refuses other types by default, so the columns are cleared and set after the commit, under its lock |
| `XX001` for zstd manifests and for `région` | The Avro library's reader | The catalog's decompression, which also has Snappy |
| `0A000` after a partition column was dropped | A delete's manifest used the current schema | It uses the newest one that has its spec's sources |
| A changed byte was returned (K9) | The Parquet library writes no checksums | They are inserted into the finished file's page headers, in place. The query log's files have them too |

**Leads.** The time `24:00`, and a truncated decimal outside its precision, were stored. The latter could also lose its high bytes. Both are refused.
The `42804` for `fixed[16]` went with the binder's conversions. No test has Snappy manifests, because PyIceberg's codec is not installed.

**Open.** Trino 434 fails ("Type cannot be null") if any spec's source column is gone. The metadata is valid, and the history needs that spec. Removing it would
drop snapshots, and pointing it at another column would misread their manifests. A result that is downloaded as Parquet is streamed, not stored, and has no page checksums.

Trino 434, Sail 0.7, DuckDB 1.5.5 and PyIceberg returned the right rows for six new tables, with escaped partition names, replacements and deletes. Tables and views of `1ef05d79`
were read and written. Sail still misses the rows of their old manifests, so the changelog has a step.

**Tests.** `ledger/test_query_log_checksums.py`, `writes/test_written_metadata.py`, `writes/test_misconfigured_nodes.py`, `writes/test_hive_commits.py`.

**Cost.** Up to 6 bytes a page and one more pass over each file. Two more metastore calls when a schema changes. With `delete-after-commit`, two reads and a few `HEAD` requests a commit.
An `INSERT` into a REST catalog fails with `40001` if the partitioning changed meanwhile. A wrong clock of the ledger's store now dates snapshots.

## Concurrent commits left old metadata files

**Found by** a tester (a model): 22 files instead of 2 after 310 commits with `previous-versions-max = 1`.

**Cause.** The cleanup saw only the log of the oldest retained file, which later commits had moved or deleted. In the Hadoop layout, an outdated commit can also create a deleted version again, and no log names that.

**Fix.** A commit also deletes what its own base logged and the current table does not. In the Hadoop layout, the directory is listed before the table is read, and each version below the log is deleted.

**Cost.** A few more `HEAD` requests, or one more listing, for each commit to such a table.

**Tests.** `test_old_metadata_is_deleted_if_a_commit_overtakes_the_cleanup`, `test_old_versions_are_deleted_in_the_hadoop_layout`.
