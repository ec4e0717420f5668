# A refusal counted as proof that a commit had not applied

**Found by** three testers (models). nginx or HAProxy repeated a commit whose reply was lost, and the repetition got 412 or 409. A Hive listener failed after the commit
with "Permission denied". Shoal deleted the manifests or the metadata file of the current version.

**Cause.** One result stood both for "not sent" and for "refused", and both deleted at once. A refused request also counted as unsent, so a repeated `DROP`, `RENAME` or `CREATE SCHEMA` failed.

**Fix.** They are two results. A refused request cannot apply later, and only the catalog shows whether it applied before. If the name has lost the UUID, the catalog is searched for it,
which also keeps an uncertain `DROP` of a renamed table from succeeding. REST's 440 to 499, and a 2xx without metadata, are uncertain.

| File | Is deleted when a later read shows |
|---|---|
| A refused request's manifests | Another snapshot with its sequence number |
| Its metadata file | Another successor of its base in the metadata log |
| Data files | The write's snapshot without them, or all snapshots since the write's start and none of the write. For a creation: no manifest, or no table with its UUID |

**Leads.** NFS's `link` may report `EEXIST` for its own success. That is a refusal like 412, and is covered (not run).

**Tests.** `writes/test_commit_races.py`, `writes/test_catalog_races.py`.

**Cost.** Files in doubt stay as orphans. The loser of two concurrent creations searches the catalog, and gets `40003` if that takes over 20 s. Two concurrent drops can both succeed.

## An applied write reported `40001`

**Found by** a tester (a model). A consumer read and dropped the table between a proxy's two copies of a commit. The refusal counted as final although no table was left to confirm it, and the simulator's checker allowed that.

**Fix.** The outcome is `40003`, at once, unless the node saw the table without the snapshot after the refusal. The allowance is deleted, and the checker also requires `40003` of each write on a copied ledger.

**Cost.** A plain drop between a commit's read of the table and its request now gives `40003` too, since the two cases look alike. Its files stay.

**Test.** `test_repeated_commit_to_a_dropped_table_has_an_unknown_outcome`.

## Regression: the loser of two creations waited for unrelated tables

**Found by** the same tester. One table that answered 503 failed the search, so the loser got `40003` after 60 s.

**Fix.** `IF NOT EXISTS` succeeds whichever table has the name, so it does not search. A search that finds the UUID ignores other tables' errors.

Skipping the search made a repeated `IF NOT EXISTS … AS` report no rows if its table had been renamed and the name reused. So a creation with files searches again, and the search needs less:

- A REST server writes a metadata file into the new table's directory. If the node finds none with its UUID there, and finds the winner's, the creation has not applied.
- In the other catalogs only a pointer into that directory is followed, so no other table's file is read.

**Open.** A node with only vended credentials cannot list that directory, and an unavailable lookup may be the created table under a new name. Reporting `42P07` would bring the false failure back.

**Tests.** `test_losing_creation_with_if_not_exists_needs_no_other_table`, and the three tests after it.
