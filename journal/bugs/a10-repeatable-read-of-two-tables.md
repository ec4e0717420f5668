# A10: `REPEATABLE READ` can read two tables from different moments (open)

**Found** in the project's records (K27). A transaction reads `a`, another session commits to `a` and then to `b`, and the transaction sees the new row in `b` only.

**Cause.** Each table is pinned at its first read. No supported catalog has a version that covers all its tables.

**Considered, and not built.**

- Reading a later table as of the transaction's start. Iceberg dates a snapshot by its writer's clock, and before its commit, so that is not exact either.
- Pinning every table at the first query. That takes a lookup for each table of the catalog, and is not atomic.
- Failing with `40001` if an earlier table has changed when a further one is first read. That is exact, but under steady ingestion it fails nearly every
  transaction that reads two tables, and PostgreSQL never fails a read-only one.

**Test.** `test_repeatable_read_sees_all_tables_at_one_moment` is expected to fail.
