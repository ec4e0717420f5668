# D4: `ROLLBACK` undid nothing in Trino's protocol, and `READ ONLY` was ignored

**Found** by four testers (models). A `DELETE` in a transaction of Trino's protocol stayed after `ROLLBACK`. `BEGIN READ ONLY; DROP TABLE t` dropped it.
Two queries of one pipeline read different snapshots under `default_transaction_isolation = 'repeatable read'`.

**Cause.** The parser discarded the access mode, or made the statement a no-op. No write looked at Trino's transaction ID. The only check was in the
planner of catalog writes. Snapshots were kept only inside `BEGIN`.

**Fix.** `Session::check_write_access` is the one check, for catalog writes, staged writes, temporary objects and Trino's transactions, whose ID has the
access mode. `BEGIN` fixes both modes, so neither a later default nor `RESET ALL` changes them, and the transaction's end resets them, however they were set.
After the first query or savepoint they can only be restricted. An implicit transaction keeps its snapshots until one of its writes commits.

**Leads.** The other producers of `Statement::NoOp` are `UNLISTEN`, `DISCARD PLANS`, `DISCARD SEQUENCES` and `RESET SESSION AUTHORIZATION`. Nothing can create
the state that they remove. Temporary DDL skipped the check: confirmed and fixed. Trino's `START TRANSACTION` ignored a default of `repeatable read`, and a
nested one replaced a read-only transaction: both are refused now.

A tester saw ADBC's Flight SQL `rollback()` succeed and undo nothing. No request reaches the node: `GetSqlInfo` says that there are no transactions, so
`adbc_driver_manager.dbapi` warns as it connects, turns autocommit on, and makes `rollback()` return at once. Only Flight SQL transactions, a new feature, would change that.

**Test.** `python/tests/writes/test_transactions.py` compares 20 scripts with PostgreSQL, and tries each protocol.

**Cost.** A session whose default is `repeatable read` has all its queries driven by its own node, also outside `BEGIN`. Clients of Trino's protocol that
wrote without autocommit must turn it on.
