# PROM-29: a new tag, or a failed commit, of another catalog made a published table unreadable

**Found** by a tester (a model) in the fix of WRONG-20, before its release.

**Cause.** Any later metadata file of the table counted as an unpublished commit.

**Fix.** It counts only if the schema, or the rows of the table or of a published branch or tag, differ: a compaction or an empty commit does not count. Nor does a commit
whose manifest list is deleted, which Iceberg and pyiceberg do when a catalog rejects it. A query is refused only by a listing that began after the 5 s, so that a
paused node does not refuse a commit that was published meanwhile. The temporary file of a Hadoop commit, whose UUID may start with eight digits, is no other catalog's. The fault suite's writer, which had been moved to another directory, commits into `metadata` again.

**Test.** The `…_does_not_refuse_the_table` tests in `python/tests/tables/test_table_consistency.py`.

**Still open, and why no reader can fix it.** A writer that crashes, or cannot reach its catalog, does not know the outcome and deletes nothing. The store then
holds exactly the files of a successful commit that was not published, which is WRONG-20. Reading the old version is wrong in one case and reading the new one in the
other, so the table is `0A000` until the file is deleted or a later commit is published. `test_failed_commit_of_another_catalog_does_not_refuse_the_table` is expected to fail.
