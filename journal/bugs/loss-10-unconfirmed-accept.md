# LOSS-10: the query log loses a query whose accept fails during its commit

**Found by** a tester (a model). The store applied a short query's accept record and manifest, and its replies were lost for 12 s.
The query was `succeeded` in the ledger, but the log had only the `rejected` row of the client's error.

**Cause.** The accept failed first, which removed the driver. The commit's response then found no driver to record the outcome.

**Fix.** A failed accept or lookup no longer removes a committing driver. It still gives waiting clients their error at once.

**Test.** `test_query_is_recorded_although_its_accept_got_no_confirmation` failed before, and the tester's script passes.
Its first drafts passed without the fix: a failed create is read back, so the mock must also refuse that read.

**Cost.** If the commit is not applied either, the standby is told to take over when the commit fails, up to one request timeout later.
The log has two rows with different IDs for such a statement: the client's error and the ledger's outcome.
