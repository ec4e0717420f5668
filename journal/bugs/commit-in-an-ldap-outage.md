# `COMMIT` during an outage of LDAP left the transaction open

**Found** by a tester (a model). `COMMIT` failed with `58030`, and every later statement with `25P02`. Clients assume that even a failed `COMMIT` ends the transaction.

**Cause.** The user was checked before each message was parsed, and an error there aborted the transaction like that of any statement. `ROLLBACK` was refused too.

**Fix.** A message that prepares or runs `COMMIT` or `ROLLBACK` passes while the user cannot be checked. The commit of a staged write checks the user itself, and rolls back if that fails.

**Cost.** One more check for each such commit, which is normally answered from memory.

**Test.** `test_outage_does_not_keep_a_transaction_open`.
