# D9: active sessions lost their temporary tables

**Found by** four testers (models). With `--result-retention 1m`, a session that ran a statement every 3 s lost its table:

| Trigger | Cause |
|---|---|
| Its transactions end with `ROLLBACK` | The renewal replaced the list of files inside the transaction |
| The table has over half of `--result-storage-limit` | The renewal copied all files, dropped its error and left the partial copy |
| The store's clock steps forward | The read compared that clock alone with an expiry time |
| A Flight SQL session has only small tables | Only a copy of files wrote a new state |

An idle session lost its tables after half of the retention (K3), and any statement waited for the copy without a timeout.

**Cause.** Files could outlast their period only under a new ID, so a renewal was a change of the session.

**Fix.** A lease, `files/<period>/<id>.lease`, keeps the files of an ID where they are. The copies, the expiry time and the call before each statement are gone.

- A PostgreSQL session's node renews in the background. Each table value holds a reference count, so whatever a rollback or a savepoint can restore is kept, and so are uploads in progress and staged rows.
- No node owns a Flight SQL session, so its calls renew. The session's lease names its last state, and the earlier ones expire as before.
- A lease lasts 1.25 times the retention of its ID, so no other node's flag can shorten it. It must have ended by both the store's clock and the wall clock.

**Rejected.** One lease for each node would need a read of all leases in each collection, and does not fit Flight SQL. A new state as the renewal would give concurrent writes `40001`.

**Tests.** `python/tests/writes/test_session_lifetime.py` and `crates/ledger/src/tests/leases.rs`. The first replaces
`test_files_last_while_their_session_is_active_and_expire_after_its_crash`, which expected the active session's first files to be deleted.

**Cost.** Four small writes in each retention for each statement whose files a table has, and one more read for each expired ID in a collection. A dropped table's files stay up to 1.25 retentions after the drop.
A Flight SQL call reads the ledger from a quarter of the retention, instead of half. Nodes of `1ef05d79` ignore leases.

**Limit.** A node that cannot write for three quarters of the retention can lose its sessions' files to a peer's collection. A read then fails with `58P01`, and the name stays that of the temporary table.
