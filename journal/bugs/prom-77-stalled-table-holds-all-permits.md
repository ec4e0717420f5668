# PROM-77: queries on a stalled table blocked the other tables of its bucket

**Found** by a tester (a model), with a proxy that stalled or throttled the requests for one table. Beside 100, 600 and 1,200 queries on that table, a dashboard's query on another took 16, 125 and 275 s. `e546c42` has the bug too.

**Cause.** Each class of read had one FIFO semaphore per bucket, and an operation holds its permit through all retries.

**Fix.** `PermitPool` (`crates/storage/src/permits.rs`) adds as many reserve permits as there are shared ones. An operation that finds no shared permit takes whichever kind is free first. One scope holds at most a sixteenth of the reserve. The scope is the table if the read names one, and otherwise the directory. The tester's script now takes under 0.2 s in all three cases, and with 503 responses beside 100 queries.

A cap on one table's shared permits was rejected because it would slow a healthy scan. Releasing the permit between retries does not help against requests that hang.

**Tests.** `python/tests/tables/test_stalled_tables.py`, which failed before. With 100 queries and no hedging it also passed without the fix, so it has 200. `policy/tests.rs` covers each class of read and the bounds.

**Cost.** One table can have a sixteenth more concurrent reads, and a bucket with many busy tables twice as many. Throughput was not measured.

**Limits.** Sixteen stalled scopes fill the reserve, and one table can use about three: its name, its directory and its metadata directory. While the shared permits are held, a healthy scope has 16 metadata reads, 32 small and 8 bulk reads at a time. Requests to a catalog service have no scope, and the memory budget for decoding metadata is still shared by all tables.
