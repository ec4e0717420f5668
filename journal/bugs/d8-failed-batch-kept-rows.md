# D8: a driver reported a whole batch as failed, and its first rows were committed (partly open)

**Found** by two testers (models), with pgjdbc's `executeBatch` and asyncpg's `executemany` under autocommit. A retry doubled the rows before the failing one.

**Cause.** The statements before a `Sync` are one transaction in PostgreSQL, and drivers rely on that. Shoal committed each at once.

**Fix.** If `Parse` or `Bind` follows the `Execute` of an `INSERT … VALUES`, the insert is staged as in a transaction block (`postgres/batches.rs`). `Sync`, or any
statement but another such insert into that table, commits the staged rows, and an error discards them. A single `INSERT` takes the same path as before.

**Test.** `test_batch_of_inserts_commits_as_one_write` and `test_pipeline_runs_any_sequence_of_writes`.

**Cost.** A batch's rows count against `--temporary-limit`. It makes one snapshot instead of one for each row.

## Batches of inserts that were not staged

**Found** by a tester (a model). A failed batch kept its first rows if its text had the letters `select`, as in `is_selected`, or if pgjdbc prepared the statement again after the first row.

**Cause.** A subquery was detected by a substring, and only `Parse` or `Bind` continued a batch. pgjdbc sends `Close` first.

**Fix.** Every `INSERT … VALUES` is staged, and the tree decides whether its node evaluates it alone. The lookahead skips `Close`, which drivers also send after a single statement.

**Tests.** `test_failed_batch_of_any_values_inserts_nothing` and the two after it.

## Batches of `UPDATE`, `DELETE` and `MERGE`

The first of these designs was built. Each statement must read the effect of the earlier ones and report its own row count, so they cannot become one query.

| Design | Obstacle |
|---|---|
| A log of removed positions and new rows in the staged table, read as an overlay on the pinned snapshot | It would work. It needs an overlay with field IDs and row identities, and a commit without a statement's tree. A large `UPDATE` in a pipeline would then count against `--temporary-limit` |
| Commits to a hidden branch, which `Sync` publishes | The commit protocol finds its snapshot only on `main`, and a lost connection would leave the branch |
| A rollback after the error | Readers have seen the rows, another writer may have committed since, and a crash skips it |

**Fix.** Each statement is a query whose result is appended to a log of removed identities and new rows (`writer/temporary/change_log.rs`). One task builds it, so that it finds a row that a join gives twice.
Later statements read the table united with the added rows, minus the removed ones (`batched_table.rs`). An added row's identity is its index in its temporary table. The commit is an ordinary row change
whose input is the net effect, and which is checked against the snapshot before the first statement. A statement on another table suspends the first table's write, so an error undoes both.
The statements of one simple query, as psycopg2's `execute_batch` sends them, are a batch too.

**Tests.** `writes/test_batches.py`, which compares seeded batches with PostgreSQL.

**Cost.** One more query for each table, and one snapshot instead of one for each statement. Another commit at any time during the batch is a conflict. A statement that exceeds a limit of staging is computed twice.
A script of row changes in one message no longer keeps its earlier ones after an error. Nothing was timed.

**Open.** Glue, Hive and the Hadoop layout have no commit of several tables, so a conflict in the second table leaves the first committed (`test_batch_whose_second_commit_conflicts_changes_nothing` is expected to fail).
`CREATE`, `DROP` and `RENAME` cannot be undone, so they commit a batch first. So do reads and the statements that `docs/writes.md` lists. Refusing those would fail pipelines that work today.

**Regressions, found by a tester (a model).**

| How it showed | Cause | Fix |
|---|---|---|
| After a conflict, psycopg raised errors for later batches that had committed | The commit's error followed the last completion, which psycopg cannot handle | If `Sync` follows a statement, the batch commits before its completion (`test_error_of_the_commit_replaces_the_last_completion`) |
| `DELETE` of no row and `INSERT` failed with `40001` beside other inserts | The batch committed as a `DELETE` | With an empty log it commits as an `INSERT` (`test_batch_that_only_inserts_rows_does_not_conflict`) |
| Twenty one-row `MERGE` statements on 4 million rows took 44.5 s instead of 2.7 s, on a busy machine | The union with the added rows keeps a join's filter from the scan, so the whole table is shuffled | Above 100,000 rows such a statement commits the batch and runs by itself, so the first bug remains there (`test_failed_batch_of_merges_into_a_large_table_changes_nothing` is expected to fail). Passing the filter through the union was not attempted |
| A large `UPDATE` after a small statement is `54000` under `limits.result_size` | Only a table's first statement falls back to running alone | Any statement falls back after `54000`. If it then fails by itself too, the earlier ones have committed, and the error says so |
