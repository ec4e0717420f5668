# SEC-1: a ledger below the warehouse exposes the query log

**Found by** two testers (models). With `--catalog s3://lake --ledger s3://lake/shoal`, `shoal.system` was a Parquet directory
that anyone with the grant `*` could read.

**Cause.** The catalog listed the log's files like any others.

**Fix.** The lake's catalog gets a `Storage` whose listings omit the log's directory. Locations are compared after parsing, so
other schemes of one store, extra slashes and symbolic links above the listed directory make no difference. Refusing such a
ledger at start-up was rejected, because it would stop clusters that run today. Hiding the whole ledger was rejected, because a
warehouse may lie inside the ledger's prefix; its other objects are not Parquet files.

**Test.** `test_query_log_in_the_warehouse_is_no_table`.

**Cost.** Two `realpath` calls for each listing on a local disk.
