# WRONG-59: a late manifest gave an expired query a second outcome

**Found by** a tester (a model). A query succeeded at a peer of its paused driver, and was collected. The driver resumed and wrote a manifest with
`57014`, which a node whose wall clock was 10 minutes slow then served. The fix of LOSS-4 introduced it, so no release has it.

**Cause.** A late manifest expires only once the reader's wall clock agrees, because a step of the store's clock also makes a manifest late.
Nothing in the ledger told the two cases apart. The same held for an accept record that a paused node wrote again.

**Fix.** Before it deletes, a collection writes the latest accept time that it deletes, for each retention, under `deletions/`. A reader
whose clocks disagree with the store's lists those marks. Other lookups do not.

**Rejected.** A check before the commit misses a pause between the two. A driver that deletes its rejected manifest leaves a window, and may crash.
One mark for all retentions would expire a query that ran across a step of the store's clock.

**Tests.** `test_late_manifest_gives_no_second_outcome_at_a_node_with_a_slow_clock`, and `node_with_a_slow_wall_clock_sees_no_record_that_follows_a_collection`.

**Limit.** A collection that can write neither before nor after its deletions leaves no mark.

**Cost.** A listing and a few writes in each collection.
