# CRASH-10: results that were read to the end counted as unread

**Found** by a tester (a model): after nine psycopg connections had fetched 5 MB each in a transaction, the next query waited 20 s and failed.

**Cause.** A portal kept its exhausted stream, which owns the transfer's permit, until the transaction ended.

**Fix.** A fetch that leaves no row drops the stream once its rows are sent, also if it asked for exactly the remaining rows.

**Test.** `test_results_that_were_read_hold_no_quota` in `python/tests/memory/test_request_memory.py`. **Cost.** None.
