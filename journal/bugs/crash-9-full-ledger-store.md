# CRASH-9: a full ledger store was never collected

**Found by** a tester (a model): once results had filled the store, nothing was deleted and every query gave `58030`.

**Cause.** Collection began with the write of a watermark, and stopped at its error. A restarted node could not register, and exited.

**Fix.** Expiry needs no write any more. A starting node whose writes fail while its reads work collects garbage and tries again. Its clock is then
a lower bound: the newest registration, or its wall clock less 15 minutes.

**Tests.** `test_node_that_starts_on_a_full_store_frees_it` failed before. `full_store_is_collected` covers a running node.

**Cost.** Such a node waits and warns, where it used to exit.

## A running query that fills the store

A second tester (a model) filled the store with one running query's files. Its failure or cancellation needs a manifest, which the
store refuses, so the files stayed until other results or the query expired. Deleting them without a manifest is unsafe, because another driver may still
commit them. Three designs were examined, and none was built:

- Deleting only the files of failed attempts is safe, but finished tasks hold most of the space.
- Deleting the accept record first needs no write, but does not stop a paused driver's commit, which would confirm a result without its files.
- A reserved object that a refused commit deletes is consumed by the writes in flight.

**Fix.** A file's key stays at its writer until a driver lists the parts of the complete result, which *pins* the file. No manifest can name an
unpinned file. While the store reports that it is full, a node deletes those of its largest result, refuses to pin them, and commits the query's failure.

**Tests.** `test_query_that_fills_the_store_fails_and_frees_it` and the first case of `test_query_that_fills_the_store_can_be_cancelled` failed before.
`full_store_loses_only_the_unpinned_files_of_the_largest_result` and `name_of_a_discarded_file_reaches_no_driver` cover the pins.

**Cost.** An uploaded output no longer travels with its report. The driver needs one more request to each producer, and such an output is
recomputed like any other if its producer is lost. A query with result files no longer outlasts a store that is full for a few seconds.

## Pinned files, and a crashed node's

**Fix.** A writer now discards pinned files too. It refuses further pins, asks each driver in the ledger to *fence* the result, and reads the manifest once
more. A driver agrees only if the store refused each of its manifest writes for lack of space, and then sends no other. This assumes that such a write is never applied later.

A crashed driver cannot agree. So the ledger holds 128 KiB of reserved space, which a commit deletes after 4 s of refusals. It then proposes a failure, and deletes all files of the query.

**Tests.** `python/tests/ledger/test_full_store.py`, the second case of `test_query_that_fills_the_store_can_be_cancelled`, and the `pinned_file_*` tests of the ledger.
The simulator's store is never full.

**Cost.** That object, and one read a minute at each node.

**Open.** After a crash, a store that is over its limit by more than the reserve stays full, which is an expected failure. Reads and deletions alone cannot
exclude a delayed commit.

## A regression of format 3

An expired manifest is deleted only once the query log has its row, and only 128 KiB are reserved for those rows. The original script's store refuses every write
until results are deleted, as one far over its quota does. At `107a2897` it was not collected within 260 s; with `--query-log-days 0` it was within 100 s.
Deleting the manifests anyway would lose their rows. [M2](m2-full-ledger.md) has the fix.
