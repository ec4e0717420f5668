# E4: a takeover lost a query's abandonment and compute time

**Found by** a tester (a model). An abandoned query was counted again by its next driver, and a cancelled one's compute time omitted the nodes that had left.

**Cause.** Only the driver knew of the abandonment, and it kept one sum of the accounts of the nodes that still answered.

**Fix.** `partial_records.rs` keeps the abandonment and each node's highest sample. The driver copies them to the successors of its history, and a new driver fetches them from those and from the old one,
which passes later abandonments on. A draining node sends its final accounts to all members.

**Not chosen.** The checkpoint is up to 3 s old, and a client often disconnects just before its node fails.

**Cost.** Two messages for each abandonment, two every 2 s while a node has long queries, and three for each takeover. A crash loses up to 2 s of that node's compute time.

**Tests.** The two former expected failures of `python/tests/operations/test_costs.py`.
