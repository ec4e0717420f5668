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
A refused commit to a table that is then dropped reports `40001`, although a repeated copy may have applied to the dropped table.
