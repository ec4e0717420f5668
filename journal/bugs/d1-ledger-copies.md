# A node on a copy of the ledger changed live tables

**Found by** two testers (models), who followed "Test a backup" while an `INSERT` ran. The node on the backup deleted the committed data files, or
committed a write that had been cancelled. It needed no `--allow-writes`.

**Cause.** The copy has the accept record and none of the later steps. The steps were the only evidence for a commit or a deletion, and every node had the writer.

**Fix.**

- A write's header records the location and stored version of the object `cluster`. A takeover, a commit, an abort and the cleanup at expiry compare it. On a
  mismatch the node only reads, and the outcome is `40003` unless the table shows the commit. Nodes with different URLs of one ledger pass while the accepting node is a member.
- A rollback in place may keep that object, and looks like a crash of all nodes. So if the accepting node is gone and the ledger has no step, the lake is checked for traces of one:
  the snapshot, an expired snapshot since the start, a new table's manifests, or the marker that a failed write leaves.
- Files are deleted only after a read of the table ([D2](d2-repeated-commit.md)).
- Gossip carries `--allow-writes`, and a write's group has only such nodes, of the other class if need be. Any node may drive or cancel a write.

**Writes without a trace** committed after such a rollback, although they had been cancelled. A failed creation now leaves the marker too. A statement without files has no place for one, so it gets `40003`
at a node that never saw the accepting one, unless its commit had begun. That costs a `DROP` that a stop of all nodes interrupts, and an empty file for each failed creation until its result expires.

**Failures without a trace.** A write that a read-only node cancelled committed after such a rollback, and so did one whose marker the lake refused. Such a failure now deletes the object `shoal-write-generation`,
whose stored version each write's header has. A rollback of objects leaves it missing or stores it anew, so a node that never saw the accepting one reports `40003`.
A write whose first step was in the backup ignored its failure marker, and committed files that had been deleted. It now ends with `40003` too.
That costs a third `HEAD` for each write, and `40003` for the writes that run during such a failure if all nodes then stop.

**Open.** A rollback of the whole volume restores that object exactly, and the lake is unchanged. The next node then sees what it would after a crash of all nodes, which a write must survive.
The takeover timeout ends the write if the snapshot is over 60 s old.

**Rejected.** The URL alone misses a restore in place. Requiring a node that has run since the accept would end every write with `40003` after a restart of all nodes.

**Tests.** `writes/test_ledger_copies.py`.

**Cost.** Two `HEAD` requests to the ledger for each write. A write that is running during a move of the ledger, or a `chown` of a local one, ends with `40003`.

## Finds of a later tester (a model)

| Bug | Cause | Fix | Test in `writes/test_ledger_copies.py` |
|---|---|---|---|
| After a rollback in place, a repeated keyed `INSERT` applied twice | A snapshot's key counted only if another ledger had written it | It counts until it expires, whichever ledger wrote it | `test_keyed_write_is_not_repeated_after_a_rollback` |
| A repeated keyed `CREATE TABLE … AS` got `42P07` after a restore | Only the commit looked for the key | If the table has the key, the statement is planned as a replacement that can only find that key or fail | `test_keyed_creation_succeeds_again_on_a_ledger_that_lacks_its_key` |
| A write whose accept record a peer stored always got `40003` | The peer got a copy of the header from before the identity was added | It is added when the write is planned | `test_write_whose_accept_record_a_peer_stores_is_no_copy` |
| A node of `1ef05d79` finished a new node's replacement, and lost a concurrent `INSERT` | It ignored `read_snapshot_id` | Such a first step requires a feature. An old node then cannot end that write, so a new one must | `test_conflict_check_of_a_replacement_is_a_required_feature` |

## Regression: takeovers on the original ledger ended with `40003`

**Found by** a tester (a model), who killed the accepting node. Any manifest in a new table's directory counted as a trace, also a dropped table's. So did another engine's expiry of any snapshot from after the write's start.

**Fix.** A creation's trace is a manifest list with its own snapshot ID. Later manifests and expired snapshots only hide traces, so they count only on a node that never saw the accepting one as a member.
Any other node has run since before a stop of all nodes could have begun. Manifests from before the accept never count.

**Cost.** After a restart of all nodes, such an expiry still gives `40003`. Each node keeps the ID of every member that it has seen.

**Test.** `test_takeover_commits_despite_other_tables_manifests_and_an_expiry`.
