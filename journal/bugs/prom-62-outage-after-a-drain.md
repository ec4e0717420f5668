# PROM-62: a store outage 56 s after a drain failed a long query

**Found by** a tester (a model). No node had crashed, and the query failed with `57P02`.

**Cause.** A successor looks its query up at the deadline that it computed before the old driver's release. When that lookup failed, it stopped
driving, so it could never release the query and counted as lost. The lookup after a worker's death did the same.

**Fix.** A driver whose lookup fails for the store keeps working, and repeats it after 1 s. A failed checkpoint still hands the query off.

**Test.** `test_successor_of_a_drained_driver_outlasts_a_failed_lookup`.

**Cost.** In an outage of the whole store, that driver's clients wait, like those of a first driver, where they got `58030`.
