# PROM-5: during an upgrade, each version failed the other's live queries

**Found by** two testers (models): `57P02` after planning of over 8 s or a store outage, and a first new node that never exported `shoal_node_warm`.

**Cause.** A watcher failed a query of another version once its last write was 8 s old. That age began at the start of planning, and included
outages. A node without peers runs no warm-ups, which alone set the gauge.

**Fix.** Silence counts from the write of the accept record. The watcher must then see the silence last for 12 s more, in lookups that succeed,
which exceeds a driver's longest wait after an outage. A node without peers has no secondary cache, and reports 1 under dashboard load.

**Limit.** A node of `e546c42` still fails the new version's queries after an outage. No change in a later version can reach that code.

**Tests.** `python/tests/ledger/test_upgrades.py`, whose tests failed before.

**Cost.** A query whose version has no node left fails about 20 s after its last write, and no longer after 8 s.
