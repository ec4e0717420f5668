# D3: a transaction emptied the table that it replaced, and committed to whatever had the name

**Found** by two testers (models). `BEGIN; CREATE OR REPLACE TABLE t AS SELECT … FROM t; COMMIT` left no rows. After `BEGIN; DROP TABLE t`,
another session swapped a new table in, and `COMMIT` dropped that. With `search_path = a, b`, a drop of `b.t` and a creation of `a.t` lost the drop.

**Cause.** The creation was staged before its query ran, so the query read the empty staged table. The staged write was kept as SQL text, which
`COMMIT` parsed and resolved again. Two statements counted as having one target if their names were spelt alike.

**Fix.** `StagedWrite` has a phase. While it is `Creating`, names denote what they did before the statement. It keeps the definition as data, and the
UUID, schema and snapshot of the table that the first statement found. Each later resolution is compared with those (`writer/staged_targets.rs`), and a
replacement carries the snapshot into the commit protocol. Under `REPEATABLE READ` the snapshot must also be the one that the transaction read. A
statement after a drop or an append is resolved by the catalog, and refused if it finds another table.

**Leads.** `IF NOT EXISTS` was dropped at `COMMIT`: confirmed. It now succeeds if the table has appeared meanwhile, unless the transaction has rows
for it, which is `40001`. A transaction's `information_schema` still does not show its own `CREATE` or `DROP`.

**Test.** `python/tests/writes/test_transactions.py`. `test_transaction_commits_its_writes_to_one_table_together` expected `42P01` from the `COMMIT` of
an append to a dropped table, and now expects the `40001` that the manual promises.

**Cost.** A staged drop or replacement fails with `40001` after any concurrent commit, a compaction included. A staged `CREATE TABLE … AS` binds its query
once more. The query that commits has the text `COMMIT` in `system.queries`.

**Two tables in one transaction.** With `search_path = a, b`, `BEGIN; DROP TABLE t; CREATE TABLE t …` drops `b.t` and creates `a.t`, and the drop was lost. It is now refused with `25001`, as any second table is:
an atomic commit to two tables would be a new feature. The tester's case `transaction_loses_drop` expects both to apply, and still fails.
