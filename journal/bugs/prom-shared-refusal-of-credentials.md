# Open: a query shares an earlier refusal of vended credentials

**Found** by a tester (a model), at `3957e123` and at `54bd82ca`. A query that was sent just after a REST catalog stopped answering 403 failed with `42501`, and the next one succeeded.
Two such errors failed one of two history checks of `3957e123`. That they had this cause was inferred from their timing.

**Cause,** by reading: the query joins a request for credentials that began before it (`storage/src/renewal.rs`). No fix was tried, and there is no test.
