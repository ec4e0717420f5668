# CRASH-3: clients' statements, values and unread results were outside the memory limit

**Found** by three testers (models). Twenty default asyncpg connections took a node of 1 GiB to 1,381 MiB, 150
connections that each bound a 7 MB array killed it, and a script of 45,000 statements peaked at 684 MiB.

**Cause.** The server limited counts and single messages, never the sum of their bytes. A syntax tree takes about
240 times its text. A transfer counted as at most 10 MiB, whatever its rows held.

**Fix.** `RequestMemory` has four quotas of bytes, each with a reserve for other users.

| What | Share of `--memory-limit` | When it is full |
|---|---|---|
| Messages and request bodies from 64 KiB | 1/16 | The body is not read for up to 20 s, then `53000` |
| Parsing of SQL from 4 KiB, and its tree until the query is accepted | 1/8 | The same |
| Trees of prepared statements | 1/32 | Only the text is kept, and parsed again for each use |
| Texts, bound values, savepoints | 1/16, and 64 KiB for each connection | `54000` |

A script is checked whole but keeps one tree at a time. An array parameter becomes Arrow data 4,096 elements at a time. A setting has at most 64 KiB. A transfer whose files have
4 MiB or more counts as three times its largest, reads one file ahead, and encodes about 8 MiB ahead.

Refusing prepared statements by their trees' size was rejected: default connection pools would fail. These are quotas and
not `QueryAccount`s, because what a connection keeps belongs to no query that the memory guard could stop.

**Test.** `python/tests/memory/test_request_memory.py`.

**Cost.** Large statements and parameters take turns. Statements beyond the third quota, and all but the first of a long
script, are parsed more than once. Fewer results with long values are sent at a time.

**What a second tester (a model) broke.** Cursors over results under 32 KiB were in no quota; a cursor or a named portal now counts as
that much (`test_cursors_with_small_results_are_limited`). One long value needed an empty quota of transfers; a result now counts as
three quarters of it at most (half let two such results in at once, which another test caught;
`test_long_value_is_read_beside_an_open_cursor`). A slow catalog query with very long SQL kept its share of the quota for parsing, so other users'
long statements failed. Its tree now moves to a quota of its own, another sixteenth; if that is full, the tree is dropped and parsed again after the wait
(`test_slow_catalog_query_with_long_sql_delays_no_other_long_statement`).
