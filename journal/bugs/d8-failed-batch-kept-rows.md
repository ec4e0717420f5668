# D8: a driver reported a whole batch as failed, and its first rows were committed (partly open)

**Found** by two testers (models), with pgjdbc's `executeBatch` and asyncpg's `executemany` under autocommit. A retry doubled the rows before the failing one.

**Cause.** The statements before a `Sync` are one transaction in PostgreSQL, and drivers rely on that. Shoal committed each at once.

**Fix.** If `Parse` or `Bind` follows the `Execute` of an `INSERT … VALUES`, the insert is staged as in a transaction block (`postgres/batches.rs`). `Sync`, or any
statement but another such insert into that table, commits the staged rows, and an error discards them. A single `INSERT` takes the same path as before.

**Open.** Other writes of a pipeline or a message still commit one by one, because no commit spans several `UPDATE`s or tables. Refusing them would break
scripts that the manual supports. The error's message now counts the writes that have committed. `test_failed_batch_of_updates_changes_nothing` is expected to fail.

**Test.** `test_batch_of_inserts_commits_as_one_write` and `test_pipeline_runs_any_sequence_of_writes`.

**Cost.** A batch's rows count against `--temporary-limit`. It makes one snapshot instead of one for each row.
