# Idempotency keys were lost, and commits hung

**Found by** testers (models). K83 was a suspicion in the journal.

| Bug | Cause | Fix |
|---|---|---|
| A write that committed after its retention got `42704`, and its key was free | A late manifest counts as expired | The commit's deadline, and each call to the catalog, end with the retention. A manifest that is still late gives `40003` |
| K83: a late deletion removed a reused key's bindings | Generations restart at 0 | A write also binds a generation that is derived from the time. That costs a write, a listing and a read |
| A node without its mount repeated a keyed write | It created a new ledger | A missing parent directory is refused. A ledger directly below a mount point looks new, so the snapshot also records the key |
| `wait_for_accept` polled for ever | An expired query is unknown | It ends after 10 s |
| A Hadoop commit without a reply hung | It had only the client's 600 s | 10 s, as in the other catalogs |
| A lost reply to Hive's `lock` blocked the table | The lock's ID was unknown | The lock is found by its `agentInfo`, and released |
| A read-only PostgreSQL catalog gave `40003` | `25006` counted as transient | It is a refusal |

**Rejected.** A deadline by the store's clock alone, which failed writes after a suspend. A longer limit for the lateness of a write's manifest: collection may delete a manifest after one retention, and a paused node could then store another outcome.

**Tests.** `writes/test_ledger_copies.py`, `writes/test_commit_races.py`, `writes/test_hive_commits.py`.

**The simulator** now repeats requests, has writes of another ledger and second plans of a query, and counts the requests against their steps. Seeds 0 to 9,999 passed.
It catches K117's two planted bugs, D1 and D2 within six seeds each. "An unknown outcome deletes the files" fails at seed 191, and "steps that replace expired ones delete files" at seed 7,540, because the read of the table mostly prevents the loss.

## Regression: another ledger's key discarded other SQL

**Found by** a tester (a model). Two clusters used one key for different statements on one table. The second was confirmed and wrote nothing, because the snapshot recorded only the user and the key.

**Fix.** The recorded hash also covers the SQL and its parameters, so another statement commits.

**Test.** `test_key_of_another_ledger_does_not_discard_other_sql`.

## A planted bug was deleted

A reviewer (a model) found "steps that replace expired ones delete files" missing from the planted bugs. It is restored: the simulator catches it at seed 7,540, despite the later read of the table.
`crates/ledger/src/tests/write_steps.rs` also tests `is_write_step_original` directly.
