# PROM-58: a late cancel request did not end a script

**Found by** a tester (a model). After Ctrl-C during a short statement, the later statements ran.

**Cause.** The connection passed the request to a query that had just succeeded, and kept no record of it.

**Fix.** The next statement of the same exchange fails with `57014`.

**Test.** `late_cancel_request_ends_the_rest_of_a_script` in `crates/server/tests/server/postgres.rs`.
