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

**Tests.** `test_repeatable_read_sees_all_tables_at_one_moment` and those after it.

**A regression.** A tester (a model) read a table as empty in 9 of 234 transactions beside pyiceberg's `overwrite`. That is one commit with two entries in the snapshot log, and the rewind chose the first.
The moment is now rounded down to a commit of the metadata log, and is `40001` if that log has none so early (`test_repeatable_read_sees_no_snapshot_inside_a_commit`).

## Other formats, and writers' clocks

**Found** by the first fix's own review, and the last two rows by a tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A commit that pyiceberg had prepared before the transaction, and sent later, was shown | A snapshot has its writer's time | A version is dated by the store's time of its metadata file (`iceberg/commit_times.rs`). The writer's time decides only within that second, or if the file is gone |
| A Delta table was read as it is | It was not rewound | It is rewound by the times of its log's files. A commit in the same second as the moment is `40001` |
| A Hive table or a directory was read as it is | It has no versions | If an earlier table has changed, it is read only if this node had found the same files before the moment, and is otherwise `40001`. Such an earlier table is listed again, where it used to count as changed |
| A dropped and recreated table had no rows | A table without a snapshot had no time | Its metadata file has one, so it is `40001` |
| `40001` after 100 commits | Only the current metadata log was searched | The search continues in the log of the oldest file |

**Rejected.** Judging a directory by its files' times. A deleted file or a dropped partition leaves none, so that would still mix moments silently.

**Cost.** One `HEAD` for each Iceberg table of a transaction, and up to eight more for each 100 versions of a rewind. An unchanged Hive table or directory is `40001` once at a node that has not seen its
present files, if an earlier table changes. For a Hive table only `REPEATABLE READ` sees all files. A first transaction on n such tables lists them n²/2 times. Nothing was timed.

**Open.** A metadata file is written before the catalog points to it, and no catalog records when that happened. Two histories that differ in that time leave the same bytes, so only refusing every rewind is exact, which was rejected above.
`test_repeatable_read_hides_a_commit_whose_file_was_written_earlier` is expected to fail.

**Tests.** `tables/test_repeatable_read.py`, `test_repeatable_read_finds_a_further_table_unchanged_or_fails`, and `test_repeatable_read_hides_a_commit_that_was_prepared_earlier` with those after it.

**Renames.** A tester (a model) swapped two tables by renames, and a transaction read the old first and the new second one. A rename changes no file, and so has no time. Nodes now remember each name's UUID.
A table whose UUID is new to the node is `40001` if an earlier table was replaced, or if one has changed and the node knew another UUID. That costs a lookup of each earlier table for such a table.
Without either evidence it is still read, because refusing every table that a node has not seen would fail most first transactions (`test_repeatable_read_does_not_read_a_swapped_table`, whose third case is expected to fail).

**A needless `40001` (open).** A tester (a model) found that the check for swapped tables also refuses one that was recreated before the transaction, if the node last saw the former one. A rename leaves no time, so the node
cannot tell the two apart. The check stays, since the wrong answer was worse. `test_repeatable_read_accepts_a_table_that_was_recreated_earlier` is expected to fail.
