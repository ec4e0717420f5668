# WRONG-25: settings and transactions differed from PostgreSQL's

**Found** by two testers (models), by comparison with PostgreSQL 18.

| Symptom | Cause and fix |
|---|---|
| `SET LOCAL x TO DEFAULT` outlasted the transaction | It was parsed as `RESET`. It is now a statement of its own |
| `ROLLBACK TO` kept later settings and cursors, and took any name | Savepoints were ignored. They are now a stack, which copies the settings at the first change after each |
| `now()` changed within a transaction | Each query read the clock. The session now carries the start times, also to a peer that a query is forwarded to |
| `set_config(x, NULL, …)` did nothing, and `current_setting` beside it gave the old value | The function was strict, and the session was a constant |
| `shoal sql` ignored `set_config` | The changes were dropped. They now travel in the metadata of the result's schema |
| `current_schema()` named a missing schema | The binder has no catalog. A query that mentions the function now lists the namespaces first |
| `COPY`'s `NULL $$NA$$` and `NULL "NA"` | The token was printed, not decoded |
| `extra_float_digits = 0` was ignored | Rounding in every float-to-text conversion would be a new feature, so it is refused with `0A000` |

Column aliases, `WITH ORDINALITY` and `TABLESAMPLE` on `query_result` (WRONG-27), and `EXPLAIN (FORMAT JSON)`, were accepted
and ignored. They are refused with `0A000`.

**Test.** `python/tests/clients/test_session_state.py`.

**Cost.** `current_schema()` costs a listing, and is NULL if no namespace of the search path exists. `public` counts as existing, because tools expect it.

**A regression, found by a second tester (a model).** `current_schema()` first listed all namespaces, so SQLAlchemy could not connect
while the catalog was down or forbade that listing. It now asks only about the search path, for 2 s at most, and an empty namespace
counts as missing (`test_current_schema_needs_no_answer_from_the_catalog`).
