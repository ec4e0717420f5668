# E1 and K73: the takeover timeout on a slow ledger, and after a second outage

**Found by** testers (models). The tests are in `python/tests/ledger/test_degraded_ledger.py`.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A second outage of the whole store delayed a driver's release beyond 5 s, and its long query failed with `57P02` | The ledger could not tell that from a driver that was cut off alone | The successor is the witness. If one of its checkpoints in that period fails or takes 1 s, it then writes `outage-<n>`, and the 5 s start there | One write. A lost driver that returns within 5 s of the marker no longer counts as lost |
| With requests of 7% of the timeout, the failure came after the timeout | The margin was half of the timeout at most. And a lookup's ages were those at its listing, several requests before they were used | The margin is three quarters at most, and the deadline counts the time since the listing | On such a ledger, a query has less time to finish |
| The same if the ledger turned slow after the takeover | The driver looked the query up only at the deadline that a fast ledger had set | A slow checkpoint makes it look up early | A lookup for each slow checkpoint near the deadline |

A further outage renews the marker, unless its own write was slow. Otherwise a ledger that is always slow would excuse any release.
It does not count if its writer had been replaced for over 5 s, because the store then served other nodes.

**Not chosen.** Periodic lookups would notice a slow ledger too, but each reads the accept record, which can have tens of megabytes.

**What failed.** The first version had no effect: listings omit keys that `reformat_query_key` does not know.

**Open.** From a driver's death to the reply there are up to twelve requests in sequence, so slower ones still miss the timeout. That has an expected failure.

**Leads.** `report_run` ignores the statement's deadline, but waits 0.3 s at most for each of two nodes. A keyed query that was answered 30 s after its driver's SIGTERM was not investigated.
