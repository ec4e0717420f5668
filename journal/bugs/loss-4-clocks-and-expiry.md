# LOSS-4: expiry trusted one node's estimate of the store's clock

**Found by** a tester (a model). After a suspend, a node dated a query by its stopped clock and confirmed a result that
its peer called expired. Steps of the store's clock and restores with other modification times were leads.

**Cause.** Only the registration, once a minute, corrected the estimate. Collection trusted that estimate and modification times alone.

**Fix.**

- A paused virtual machine stops all its clocks, so only a write can reveal it. After each accept the node reads the record's modification
  time. If its stamp was over 10 s early, or half the retention for a query with a key, it cancels the query before any client knows it, and submits the plan under a new ID.
- A period starts at the later of the header's accept time and the manifest's modification time, so a restore cannot shorten it below the first.
- It must have passed by the store's clock, less the forward steps that the node has seen, and also by the wall clocks.
- Watermarks no longer decide. A manifest that was written over one period after its accept counts from the accept, so a paused driver cannot revive a query.

A backward step of 10 minutes, made with a proxy, also caused a needless takeover of a live driver, and hid a dead one. A lookup that measures 8 s of silence,
or finds a write in the future, now corrects the clock by a write of its own, and dates future writes at the step.

A second tester (a model) stepped the store's clock forward by 20 s. Concurrent submissions of one key then got two IDs, because one node repeated its
accept after the other had confirmed it. A keyed query now tolerates half its retention, in which it cannot expire
(`test_key_keeps_its_first_id_after_a_step_of_the_stores_clock` failed before). A larger step can still split a key, which is that test's expected failure.

**Rejected.** Counting from the modification time alone needs no read, but cannot tell a suspended node's new query from a paused driver's second outcome.

**Limit.** If the store's clock and all wall clocks jump forward together, as with a `file://` ledger, a node that starts afterwards cannot know.

**Tests.** `test_query_is_dated_by_the_store_after_a_suspend` and `test_restore_with_old_modification_times_loses_no_result` failed
before. `crates/ledger/src/tests.rs` steps the clocks both ways.

**Cost.** One `HEAD` between the accept and the client's first reply, which overlaps with execution, and one after the commit of a query
older than 1 s. The latency was not measured. A skewed wall clock extends a retention by its skew.
