# CRASH-12: a cancel request was ignored in `EXPLAIN` and during Parse

**Found** by a tester (a model), with a statement that plans slowly and one that parses slowly.

**Cause.** `EXPLAIN` awaited its plan without watching for a request. Pending requests were discarded before every message,
so one that arrived during Parse never reached Execute.

**Fix.** `EXPLAIN` and parsing are interruptible. A request is discarded only if it arrived while the node was waiting for the client.

**Test.** `cancel_request_interrupts_explain` in `crates/server/tests/server/postgres.rs`, and
`test_cancel_request_interrupts_parsing` in `python/tests/memory/test_request_memory.py`. **Cost.** None.
