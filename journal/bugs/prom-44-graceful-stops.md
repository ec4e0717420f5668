# PROM-44: a query failed with `57P02` after a short pause and a graceful stop of all nodes

**Found by** a tester (a model), who also saw it after two graceful stops, and saw each stop raise `crash_count`.

**Causes and fixes.**

- A lookup ignored the release of a driver that had no successor yet. The takeover counted it as crashed, and checked the deadline from its last write.
  Such a takeover is now a hand-off without a deadline.
- The time for a release was granted only if no driver had ever been presumed lost. Losses that ended in a release no longer count (`released_loss_count`).
- By reading: a node could win a takeover after it had released its queries for its exit. It now starts none from then on, and awaits those in flight.

**Test.** `test_stop_of_all_nodes_after_a_short_pause_is_no_loss_and_no_crash`. No test forces the last race.

**Cost.** One more field in an epoch record, which earlier builds ignore.
