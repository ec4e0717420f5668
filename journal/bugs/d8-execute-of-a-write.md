# `EXECUTE` of a prepared write committed and then failed

**Found by** a tester (a model). In the extended protocol, `Describe` before `Execute` gave `55000` for `EXECUTE p(1)`, and the row was written. A retry doubled it.

**Cause.** Every `EXECUTE` counted as a query. `Describe` ran it to learn its columns, and failed because it got no cursor. `FETCH` from such a portal had the same code.

**Fix.** Both first look up the prepared statement, and run the portal only if that returns rows.

**Test.** `writes/test_prepared_writes.py`.

**Cost.** The arguments of such an `EXECUTE` are evaluated for its description too.
