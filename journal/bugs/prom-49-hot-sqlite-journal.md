# PROM-49: an SQLite catalog was unreadable after its writer crashed

**Found** by a tester (a model), who killed a writer in a transaction. Queries failed with `22023`, and no node started.

**Cause.** A read-only connection cannot roll back a hot journal, and its error counted as a mistake in the configuration.

**Fix.** The database and its journal are copied, and the copy is rolled back and read. The journal is read before and after, which detects a writer in between.
Other read-only errors, and I/O errors, are `58030`. Opening the file for writing was not chosen: no catalog is ever written, and the file may be read-only.

**Test.** `test_sqlite_catalog_is_read_and_unchanged_after_a_writer_crashes` in `python/tests/catalogs/test_catalogs.py`. Its two cases with a rollback journal failed before.

**Cost.** Until a writer opens the file, each request copies it, one at a time.
