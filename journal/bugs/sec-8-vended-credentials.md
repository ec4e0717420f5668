# SEC-8: one table's credentials read the files that another listed

**Found** in the project's own journal, by a model. A test confirmed it: a table whose manifest names another table's
file returned that file's rows.

**Cause.** A read named only a URL, so credentials were chosen by directory, or by trying those of all tables in use.

**Fix.** Reads of manifests, data and deletes name their table, and use its credentials or the node's. The name is also
a part of each cache key, so a table that copies a UUID gets no cached bytes.

**Test.** `test_table_cannot_read_a_file_with_the_credentials_of_another` in `test_catalogs.py`.

**Cost.** A renamed table has cold caches. The node's own credentials still serve any table, so they should be narrow.
