# WRONG-3: a cached prepared statement returned values under old column names

**Found** by a tester (a model) with asyncpg's statement cache: after a schema change `net` arrived as `gross`.

**Cause.** `check_columns` compared only types with the client's description. Also, each Describe replaced the
remembered description, although another client of a pooler may still use the older one.

**Fix.** A result must have the names and types of every description that was sent for its statement, or the
client gets PostgreSQL's `0A000` and prepares again. With `FOR VERSION AS OF $1` the columns are unknown until Bind,
so the next description takes those of the refused result, as it already did for `query_result($1)`.

**Test.** `python/tests/clients/test_result_descriptions.py`.

**Cost.** A driver that does not prepare again sees an error after a rename, as with PostgreSQL.
