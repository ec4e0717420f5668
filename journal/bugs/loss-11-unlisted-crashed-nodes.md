# LOSS-11: the query log lost rows after a failed listing, and some HTTP rejections

**Found by** a tester (a model). A developer (a model) reproduced both.

**Cause.** A failed listing of `_nodes/` counted as "no crashed node", so collection deleted the manifests from which the log recovers rows. So did
the collection of a starting node whose writes fail. The HTTP handlers returned errors of settings, keys and kinds of statement without recording them.

**Fix.** Without the listing, any driver may have crashed, so all manifests stay for ten minutes unless the store is full. The handlers record those errors.
A search for other ignored errors in the ledger, node and monitor crates found none that leads to a deletion.

**Tests.** `test_expired_manifest_is_kept_while_the_markers_cannot_be_listed` and `test_http_submissions_that_are_rejected_before_planning_are_logged` failed before.

**Limit.** A Flight SQL call with an invalid setting is refused before its statement is read, and has no row.
