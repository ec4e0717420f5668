# M2: a ledger over its quota stayed down, and Flight sessions filled it

## Expired results without a row in the query log

**Found by** a tester (a model), whose node filled a store of 3 MiB within seconds. No result had a row in the query log yet, and each row needs a write.
So nothing was deleted, and every query failed for good. [CRASH-9](crash-9-full-ledger-store.md) has the earlier history.

**Cause.** A manifest could be deleted only after its row was stored, and only 128 KiB were reserved for those rows.

**Fix.** If the append fails for 5 s after that reserve is deleted, the node reads the rows into a buffer of 16 MiB, deletes their manifests, and writes the
buffer to a spool, which it retries until it succeeds and again at its exit. Manifests whose rows do not fit stay.

The buffer of unlogged records, which has replicas, was not used: it drops its oldest rows, and a full store fills it with rejections.

**Cost.** Those rows are lost if the node and [its disk](d12-query-log-rows.md) are lost between the deletion and the write. That needs a store that has been full for the whole retention.

**Test.** `test_store_that_is_over_its_quota_by_more_than_the_reserve_is_collected[7]` was an expected failure. It now also checks the row.

## States of Flight SQL sessions

**Found by** a tester (a model): 50 temporary tables of 110 KiB and 60 single rows took 469 MiB, with `--result-storage-limit 64MiB`.

**Cause.** Each change stores the session's whole state, which held up to 128 KiB of each table. The limit counted those states but did not check their writes.

**Fix.** A state holds no more rows than its lists of files take, from 4 to 128 KiB, and the largest tables' rows move to files once.
A fixed 128 KiB was tried first: another tester (a model) then stored 33 MB by 740 inserts of 100 bytes. Each state is charged to the limit.
Deleting superseded states was rejected: their conditional create orders concurrent calls, and a failed create is decided by reading it back.

**Cost.** A query reads a file for such a table. A session at the limit cannot change its objects, not even by `DROP`. The states of single inserts still grow faster than their rows.

**Tests.** `test_states_do_not_repeat_the_rows_of_many_small_tables`, `…_of_single_inserts` and `test_states_count_toward_the_storage_limit`.

## Open: the files of a crashed node in a store that is over its quota

Only deletions and reads remain there, and they cannot decide between a paused driver's commit and the deletion of its files. Three designs were examined, and none was built:

- A driver writes an intent and then reads a permit, while the deleter deletes the permit and then reads the intent. That frees a query whose driver had not begun to commit.
  But a hedged write of the permit can create it again after its deletion, and a confirmed result would then lack its files.
- A larger reserve only moves the threshold, since a store that checks its quota against cached totals can exceed it by any amount.
- A default `--result-storage-limit` prevents it only below the store's capacity, which S3's API does not tell.

A later look added two, and built neither. Deleting the files once their owner has cancelled frees the store, but a manifest that is in flight can then win, and its confirmed rows are gone.
Keeping a copy of the files until the cancel has won needs the space again if it loses. The first design above also misses the expected failure, whose store fills after the intent.
