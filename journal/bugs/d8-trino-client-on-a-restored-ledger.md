# A client of Trino's protocol mixed two runs of its query after a restore

**Found** by a tester (a model). The backup was taken while the query ran. Its client continued on the restored ledger, and finished with repeated and missing rows.

**Cause.** A `nextUri` had the query's ID and a file's index. The restored ledger ran the query again under that ID, with other files.

**Fix.** From the first page on, the token has a digest of the checksums of the result's files. A page of another result is `42704`.

**Lead.** A repeated first poll of a write ran it again on a ledger that lacked its records: confirmed. A snapshot now records the query's ID if the write has no
`idempotency_key`, so the check for keys of another ledger covers it. A repeated `DROP` still ran again, and dropped the next table of its name.
The token of such a statement now names the node that issued it. A node that has never run beside that one may be on a restored ledger, so it reports `40003` unless the ledger has the query.
That also hits a statement whose cluster restarts between its `POST` and its first poll.

**Test.** `test_trino_client_continues_on_a_restored_ledger`, `test_trino_drop_is_not_repeated_on_a_restored_ledger`.

**Cost.** About 200 bytes in the summary of each snapshot. A `nextUri` that a node of `1ef05d79` issued has no digest.
