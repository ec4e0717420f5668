# D9: a name denoted another table than in PostgreSQL

**Found by** a tester (a model), as two leads. Both were reproduced.

| Symptom | Cause | Fix |
|---|---|---|
| With `search_path = pg_temp, db`, `CREATE TABLE` made a permanent table. With `db, pg_temp`, `DROP TABLE t` dropped the temporary `t` although `db.t` existed | A temporary object always came first, and no creation chose `pg_temp` | Before a statement, the session's node looks up those of its names that are temporary in the schemas before `pg_temp`. Reads, writes and a forwarded request use that one result |
| After a rename, a temporary view read the new table of the old name | It stored only names | A rename updates the views' names |

**Tests.** `python/tests/writes/test_temporary_names.py`.

**Cost.** One more catalog lookup for each such name, only if `search_path` lists `pg_temp` after another schema.
