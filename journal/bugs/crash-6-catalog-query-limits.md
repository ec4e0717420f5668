# CRASH-6: catalog queries had no memory limit or run time, and four blocked everyone's

**Found** by three testers (models). A self-join of `information_schema.columns` took a node to 4.5 times its limit and failed
another user's query. Four slow ones ignored `run_time` and cancellation, and held up every pool's release and `cancel_query`.

**Cause.** They ran outside any account, checked for cancellation only when they produced a row, and shared four permits.

**Fix.** Each runs under a `QueryAccount` that the memory guard sees, with its user's `memory` and `run_time`. Every
expression is a preemption point, at which the allocator's count for the query is charged as working memory. Steps that
multiply their input, such as `string_agg` and tokenising, reserve first. A select list has at most 1,664 columns, and the operand of `CASE`
is evaluated once. Unread rows have a quota of their own. They first waited for the quota of transfers, and a second tester (a model)
showed that open cursors then blocked listings, and that the waiting rows were counted nowhere
(`test_unread_catalog_rows_have_a_quota_of_their_own`).

A query starts in a quick lane (16 threads, 4 for one user), and after 1 s moves to a slow one (4 and 2). If that is full, it is
stopped and restarts there later. Limits for each user alone were not enough, because many clients share one user.

**Test.** `python/tests/memory/test_catalog_limits.py`.

**Cost.** A catalog query that needs more than its `memory` limit fails with `53200`. A slow one may lose its first second.
