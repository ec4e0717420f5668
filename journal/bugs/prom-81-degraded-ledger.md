# PROM-81: a slow or partly failing ledger broke deadlines and readiness

**Found by** a tester (a model). The tests are in `python/tests/ledger/test_degraded_ledger.py`.

| How it showed | Cause | Fix |
|---|---|---|
| With 1.5 s for each request, a query failed 69 s after its driver's death | The margin for the last lookup and the commit was always 4 s | It is 12 times the latency of the lookup's reads if that is more, up to half of the timeout |
| A node whose manifest writes failed kept taking dashboards, which took 8.7 s | Any successful request cleared the fault, and the probe wrote only under `challenges/` | A failed commit withdraws the node until it can write under `results/` |

Both tests failed before.

Slower ledgers, and a release that a second outage delays, are in `e1-slow-ledger-and-second-outage.md`.

**A regression.** A second tester (a model) throttled two of the 16 prefixes of `results/`, and at times every node withdrew. A failed commit now counts only if no other commit of the node succeeded meanwhile (`test_one_throttled_manifest_withdraws_no_node`).
