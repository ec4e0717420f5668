# CRASH-4: a dashboard is planned outside any account

**Found by** a tester (a model), and already in the manual. `/health/ready` waited for as long as two dashboards planned, and
the memory guard could not stop them.

**Cause.** Statements under 16 KiB were planned on the threads that serve clients, to save a switch of threads.

**Fix.** All planning runs on the compute threads. It is ranked 5 s ahead, because in arrival order it would wait behind the whole
backlog while the other nodes had nothing of the query to run.

**Test.** `test_dashboard_is_planned_under_an_account`.

**Cost.** A dashboard's planning takes a compute slot, and waits for one after each request to the catalog.
