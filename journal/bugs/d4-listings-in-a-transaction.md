# D4: a transaction's catalog queries ignored its own `CREATE` and `DROP`

**Found** by a tester (a model). After `BEGIN; DROP TABLE t`, `information_schema.tables` still had `t`.

**Cause.** Only the resolver of queries knew the staged write.

**Fix.** `SystemCatalog` omits a dropped table, and lists a created one with the columns of its staged rows.

**Tests.** The two `test_information_schema_*` of `python/tests/writes/test_transactions.py`.

**Cost.** None was measured. Column comments appear only after the commit.
