# WRONG-31: each scan of a system table reads other rows

**Found by** a tester (a model): `WHERE elapsed_ms = (SELECT max(elapsed_ms) …)` over `system.queries` found no row.

**Cause.** Every scan in the plan asked the nodes again, and decorrelation copies scans.

**Fix.** A query resolves each virtual table once, and reads its rows once. The filters that a scan passed on were never used.

**Test.** `test_all_scans_of_a_system_table_see_the_same_rows`.

**Cost.** None: it saves requests.
