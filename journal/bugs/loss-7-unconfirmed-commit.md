# LOSS-7: the query log loses a query whose commit got no confirmation

**Found by** a tester (a model). The store applied a driver's commit, the reply was lost, and that node had no store for 20 s. Peers served
the result, but the log never got its row.

**Cause.** Only a manifest's driver records a success, and that driver had given the query up. Recovery from manifests covers only crashed nodes.

**Fix.** A driver whose commit fails keeps the profile, and looks the query up every 5 s until it has an outcome. It records one that names it as the driver.

**Test.** `test_query_is_recorded_although_its_commit_got_no_confirmation` failed before.

**Limit.** The row is still lost if the node regains the store and drains before its next lookup.

**Cost.** One lookup every 5 s for each such query.
