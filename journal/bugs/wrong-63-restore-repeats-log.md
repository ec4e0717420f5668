# WRONG-63: a restore logged every query twice

**Found by** a tester (a model), in the fix of LOSS-5.

**How it showed.** After a backup of a running cluster was copied back without modification times, `system.query_log` had 40 rows for 20 queries.

**Cause.** The copied markers look like crashed nodes, and all manifests like recent commits. Recovery looked for their rows only in files
whose names are later than 35 minutes before the restore.

**Fix.** `recover_manifests` extends the lookup back to the `accepted_at` of the manifests that it reads, which a copy preserves.
It skips a query whose row has expired, and holds 1,024 records at a time, where it would have held one for each saved result.
Spools were not affected: their lookup starts at their rows' own times.

**Test.** `restored_ledger_repeats_no_row_and_revives_no_expired_one` in `shoal-monitor`. Without the fix it found 6,004 rows instead of 3,002.

**What failed.** A query that the backup's log really lacks still gets an `elapsed_ms` that ends at the restore: a manifest holds no time of its commit.

**Cost.** After a crash, the log's files since the acceptance of the oldest unlogged query are read, not only those of the last five minutes.
