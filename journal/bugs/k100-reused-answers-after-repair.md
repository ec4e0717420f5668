# K100: shared and incremental answers outlasted the restoration of a damaged file

**Found** by running the Python tests in the default configuration: `test_file_that_proves_corrupt_at_one_node_is_read_again_at_all` failed. The incremental case came from reading the code.

**How it showed.** One column of a file had a changed value, and another was unreadable. After `XX001` and the file's restoration, `sum` of the first column still had the changed value.

**Causes.** A file's epoch enters the keys of the caches when a scan is planned, and two paths miss that.

| Path | Cause | Fix |
|---|---|---|
| A finished query's result | Its key is derived before planning, from the table's metadata | A table's digest includes a digest of all epochs |
| An incremental state | It took the old epoch for a removed file, whose name has a UUID, and so subtracted the restored values instead of those that it had added | A retired file that has proved corrupt is not read from the store, so the stage is computed again |

**Cost.** Epochs are kept by the hash of a URL, so their table is unknown. Each `XX001` of a data file therefore ends the reuse of all earlier results, and a query that starts after it does not wait for an identical earlier one.
The fragment cache and the states of other tables are kept. This was not measured.

**Still open.** A restoration starts no epoch. A value that is read between the file's last `XX001` and its restoration is cached under the current epoch, and stays.
Never caching such a file again would end that, but with one digest for all tables it would also end all sharing. It was not tried.

**Test.** `python/tests/tables/test_restored_files.py`. Both cases failed before, and the open one is expected to fail.
