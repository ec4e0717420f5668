# Temporary tables

**Problem.** A session needs private tables that follow its transactions, that any node can scan, that a query keeps after a takeover, and that vanish after a crash.

| Storage | For | Against |
|---|---|---|
| Iceberg tables in a private namespace | The scan's caches and pruning | Needs a writable catalog, a commit for each statement, leases for collection, and has no intervals or `numeric` of any scale |
| Parquet files in the ledger | The same caches | A second format beside results, so `query_result` would need a conversion |
| Saved results | Chosen. Filling a table is an ordinary query with one manifest. Collection, the storage limit, takeover and the checks of grants exist already | No cache, no pruning and no fused loop |

The session holds only the list of files, as a value. So `ROLLBACK` and savepoints, which already copied the session, needed no code, and a forwarded statement carries the list along.
The scan hands out splits without reading them, and an operator above it decodes each. Spreading the files' names over buckets was rejected: the scheduler would run such small buckets as one batch.

**Transactions on Iceberg.** pandas and ADBC wrap `DROP`, `CREATE` and `INSERT` in `BEGIN`, so refusing that refused them. Their rows now wait in a hidden temporary table, and `COMMIT` is one
statement. Two tables cannot commit atomically, so the second is refused.

**One statement a row.** With psycopg 3, pandas and Ibis send each row as its own `INSERT`. As queries they took 3.7 ms a row with the ledger in memory, and would each wait for S3.
`INSERT … VALUES` is now evaluated where it is planned.

## Flight SQL's sessions

| Option | Verdict |
|---|---|
| The HTTP/2 connection | A proxy reuses connections, so clients of one user would share tables |
| A cookie alone | ADBC sends none by default |
| A token that names an immutable state, in `authorization` too | Built first. It lost rows in a test: ADBC adopts a reply's headers late, or never after an update |
| A token that names the session, whose states are numbered conditional creates | Chosen. A stale token finds the latest state |

### When the client gets the token

At first the call that created a session's first object returned the token. The [history check](fault-check.md) found that this lost 2% of ADBC's first uploads,
and all first objects of unprepared updates. Arrow's Go client hands a streaming reply's headers to ADBC from whichever comes first: the reader at the
end of the stream, a goroutine that waits for the stream's context, or a finalizer. In the last two cases the next call may already have started. A unary reply has no such race.

| Option | Verdict |
|---|---|
| Cookies, trailers or a delay in the upload's reply | Still lost |
| Only issue the token earlier | A client that ignores it, such as PyArrow's, would still get a confirmation |
| Issue it in every reply to a call without one | A late reply could replace a token that already has objects |
| Store an empty state at each connect | A ledger write for each connection, and a read-only connection would expire |
| Issue an unstored token in `Handshake` and `GetSqlInfo`, and refuse a change by a call without a token | Chosen. 0 of 3,000 sessions lost their upload, against 19 of 900 |

Every ADBC connection now has a token, so a call reads the state only if its statement could name a temporary object. An old session's states are listed,
since those between the client's token and the last may have expired. [A marker](bugs/d9-expired-flight-session.md) tells an expired session from an empty one.

## Odd files

A CSV file was rewritten in 73 ways. Columns in another order than the table's, under a header, were refused only because their types differed: of one type they would have been mixed up, as in PostgreSQL. Quoted empty numbers and lines of spaces were refused.
All three were then read, and the first two [are errors again](bugs/d11-uploads.md). A row of only delimiters stays a row of NULLs. Other delimiters and date orders are refused with their line, since a guess could be wrong.

## One statement for each row

pandas' `to_sql` sends one `INSERT` for each row by default. While each was a query, 100 rows took 0.25 s and 20,000 took 57–73 s.
`fad1e0a4` evaluates `INSERT … VALUES` on the session's node, and they then took 0.05–0.08 s and 9.4–9.6 s.
