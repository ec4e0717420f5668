# PROM-26: one paused member limited a node's cancel requests to two a second

**Found** by a tester (a model): with one of four members paused, 24 cancel requests at another node than their sessions' took up to 8.8 s.

**Cause.** A broadcast held one of four permits until every member had answered or 2 s had passed.

**Fix.** A request for one connection ends with its owner's answer, and any broadcast returns its permit after 100 ms.

**Test.** `paused_member_delays_no_cancel_request` in `crates/pgcatalog/src/backends.rs`.

**Cost.** While a member is paused, requests without a login can cause 40 broadcasts a second instead of 2.
