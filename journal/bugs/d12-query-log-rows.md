# D12, K6: the query log lost rows

**Found** in the manual and the journal, and by a tester (a model).

| Lost row | Cause | Fix |
|---|---|---|
| Refusals in the last second before a crash | A busy error never waited for a copy | It waits for one peer, or after 200 ms for the store. A single node writes at once, and concurrent errors share the write |
| A rejection, if the store took over 100 ms | That was the timeout | It is 1 s |
| A query that expired without an outcome | Any lookup deleted its accept record | The header is first stored as `<id>.expired`, which the log treats like a manifest. A failure's manifest would instead compete with a late write's real outcome |
| A Flight SQL call with an invalid setting, and an upload with a bad row | Nothing recorded them | They are rejections |
| The last queries of a crashed node whose clock was 800 s ahead, for that long | Recovery waited for the end of their period | It also compares the periods that have not begun |
| New columns were `42703` until a new node wrote a file | The table had only its files' columns | The others are NULL |

**Outages.** If no peer and no store answered, or the store was full, a row was only in memory. It is now also written to the local disk, from where the next node with that directory moves it to the store.
`test_rejection_during_an_outage_outlasts_a_crash` and `test_row_of_a_manifest_that_a_full_store_deleted_outlasts_a_crash` show it. It costs up to five local files a second during an outage.

**Open.** If that disk is lost too, or has not written the row within the error's 1 s, the row has no place. Only withholding the error for the whole outage would keep the promise, and the client needs that error to go to another node.

**K119.** Its missing row was under format 2, whose collection deleted a manifest by time. Since format 3 no manifest is deleted before the log has its row. In a run with three nodes, a retention of 1 minute and eight kills, each of 4,580 accepted queries got exactly one row.
Its second lead needs a node of format 1 in the cluster, which the upgrade steps exclude.

**Tests.** `python/tests/ledger/test_query_log_rows.py`. `rejected_statement_survives_a_crash_right_after_its_error` now covers refusals too.

**Cost.** A refusal takes a round trip to a peer, or a write to the store on a single node, and the peer holds a second copy of its row. While neither answers, each error is 1 s late.
