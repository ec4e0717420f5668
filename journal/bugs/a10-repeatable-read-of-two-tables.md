# A10: `REPEATABLE READ` read two tables from different moments (partly open)

**Found** in the project's records (K27). A transaction reads `a`, another session commits to `a` and then to `b`, and the transaction sees the new row in `b` only.

**Cause.** Each table was pinned at its first read. No supported catalog has a version that covers all its tables.

**Fix.** `node/planning/repeatable_read.rs`. If a further table has a commit after the transaction's moment, the pinned tables are looked up again. If none has changed, the moment advances, which needs no clock.
Otherwise the moment is fixed, and the table is read as of it. A commit is hidden only if it is dated after this node's last consistent read, not before the first missed commit, and not in the future.
A table without such a snapshot, or with other columns then, fails with `40001`.

**Rejected.**

- Pinning every table at the first query. That takes a lookup for each table of the catalog, and is not atomic.
- Failing with `40001` whenever an earlier table has changed. That is exact, but under steady ingestion it fails nearly every transaction that reads two tables, and PostgreSQL never fails a read-only one.
- Always reading as of the transaction's start. A writer's clock that is ahead would then hide confirmed commits even while nothing else changes.

**Cost.** A transaction pins its tables one after the other, and a recently changed one takes a lookup for each earlier table. A rewound table needs its history. A table that was created or altered after a fixed moment
is `40001`, where it was read before. A writer whose clock is ahead by some time can have a commit hidden that was confirmed up to that time before the transaction, if an earlier table also changes. Nothing was timed.

**Open.** Iceberg dates a snapshot by its writer's clock, before its commit, so no reader can be exact. Hive tables and directories have no snapshots. A Delta table could be rewound, and is not.
`test_repeatable_read_hides_a_commit_that_was_prepared_earlier` is expected to fail.

**Tests.** `test_repeatable_read_sees_all_tables_at_one_moment` and those after it.

**A regression.** A tester (a model) read a table as empty in 9 of 234 transactions beside pyiceberg's `overwrite`. That is one commit with two entries in the snapshot log, and the rewind chose the first.
The moment is now rounded down to a commit of the metadata log, and is `40001` if that log has none so early (`test_repeatable_read_sees_no_snapshot_inside_a_commit`).
