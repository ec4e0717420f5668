# WRONG-56: another catalog's unpublished commit was missed if it was staged early

**Found** by a tester (a model), with a pyiceberg transaction during which another commit was published. The query gave the old rows, in the last release too.

**Cause.** A commit counted as later by its `last-updated-ms`, and pyiceberg records the time at which the snapshot was staged.

**Fix.** It is also later if its metadata log has the published version's time. A higher sequence number was not chosen: format 1 has none, and a failed commit has one too.

**Test.** `test_commit_of_another_catalog_that_was_staged_before_the_published_one_is_awaited` in `python/tests/tables/test_table_consistency.py`.

**Cost.** Such a commit is awaited and refused like any other (PROM-29).
