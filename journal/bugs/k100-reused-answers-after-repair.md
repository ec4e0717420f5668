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

**Test.** `python/tests/tables/test_restored_files.py`.

## Values that were read after the last error

**Cause.** A restoration starts no epoch, so a value that was read between the file's last `XX001` and its restoration stayed cached under the current epoch.

**Fix.** Nodes also exchange the table and the URL of a damaged file. Each query of that table sends a `HEAD` for it, and the entity tag and the time enter the file's generation and the table's digest.
On a local disk so does its `ctime`: a tester (a model) found that `cp -p` changes nothing else.
Never caching such a file again was rejected, because that would end all sharing for its table until a restart.

**Cost.** One `HEAD` for each damaged file in each query of its table, also after the repair, until all nodes that know of it have restarted.
A cluster that restarts as a whole learns only the URL's hash from the ledger, and only with `--cache-dir`. Without that, the file is again one whose damage nothing has revealed.

**Tests.** `test_value_that_was_read_after_the_error_follows_a_restored_file` and the one after it.
