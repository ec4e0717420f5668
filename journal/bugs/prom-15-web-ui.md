# PROM-15: the web UI said things that were false

**Found by** a tester (a model), in Chromium.

| It showed | Cause | Fix |
|---|---|---|
| A good p99 and 0% errors while half of the panels timed out | Cancels were no errors, and only successes had a latency | Cancels count. A quantile is the higher of the successes' and of all answered statements', so that quick errors cannot lower it |
| "No query is running" while the store hung | Only drivers listed queries | The overview lists statements in planning, and the headline names a dashboard that has waited past the objective |
| "0 failed" after a kill broke four clients | A peer finished their queries | After a crash the headline counts the successes that had several drivers |
| A failed cancel, for 2 s | It shared the banner that each refresh clears | It has its own message |
| Old data under selected text, for good | The update was dropped | It is deferred, the part is outlined, and a notice says so |
| None of a user's queries of a dead node | A replica kept 50 rows of all users | It also divides 500 rows of each list among its users |
| An old replica as current | Nothing compared it with the membership | A departure whose replica is missing or over 30 s older than its membership is marked |
| "Elapsed 0 ms" | The manifest's modification time has whole seconds | It is marked as an estimate |
| "Running queries 1" above "No query is running" | Another user's query | The list says how many it omits |

**Tests.** `python/tests/operations/test_web_ui_faults.py`, `test_query_of_a_stopped_cluster_is_shown_from_the_ledger`, and four in `crates/monitor`.

**What remains.** No node knows whether a dead node's clients reattached, so the UI says that they may have got an error. A node that joined after a
departure cannot mark its lost history. The report that `shoal demo` once missed its slowed node was not examined.

**Cost.** One record for each statement while it is planned, and up to 1,500 abbreviated records in each replica.
