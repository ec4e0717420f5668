# L3: an overload turned a panel's incremental evaluation off for 50 minutes

**Found** by a tester (a model). A sliding panel that began to recur during an overload never got a state, and three quarters of its viewers were still refused a minute after the overload.

**Cause.** The first run had a dashboard query's penalty for service, so on a saturated node it got 4.5 CPU-seconds before its timeout of 60 s. The exclusion after a failure was 50 times the run's wall time.

**Fix.** A background run's rank advances by twice its compute time, so it keeps half of a thread. An exclusion is 50 times the CPU time of the run's own polls.

`overload_disables_incremental_state`, one run each: `1ef05d79` refused 45 of 59 viewers a minute after the overload, at 69% CPU use. Now the state is built during the overload, and none is refused after it, at 6%.
That run also has the new admission, so the two changes were not measured apart.

**Cost.** In an overload, background runs take up to a quarter of a node's threads from dashboards, and half of a single thread.

**Tests.** `reservation_keeps_half_of_a_thread_among_light_queries` in `pool/run_queue.rs`, and `failed_run_is_excluded_for_its_cpu_time_and_not_for_its_waits` in `incremental/recurrence.rs`.

**Open,** with no fix tried and no test yet:

- A `max` above a window discards the stage's one partition when its row leaves the range (`scan_stage.rs`).
- The simulator has no evaluator.
