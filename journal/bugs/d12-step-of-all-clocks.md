# D12, K7: results expired early after a step of all clocks

**Found** in the journal by a tester (a model). With a `file://` ledger, the store's clock and the wall clock are one. A running node sees a step of it by its monotonic clock. A node that started afterwards
did not, and deleted the results, also while the first still ran.

**Fix.** A node that sees its wall clock step forward by 20 s or more stores the interval under `clock-steps/`. A starting node loads those intervals, and leaves their union out of each retention and lease.

While no node runs, the machine's uptime is a witness. On a `file://` ledger each node stores the boot's ID and its wall time minus that uptime, and the next node of that boot takes an increase for a step.

**Open.** No fix exists across a reboot, or for a store on another machine. Take two histories: the cluster is stopped for two days, or it is stopped for a minute in which all clocks gain two days. The next node reads the same objects,
modification times and wall time in both. It must expire a result of one day in the first, and keep it in the second. `result_outlasts_a_step_during_a_reboot` is the expected failure.

**Rejected.** Counting only the time for which some node has run would hold in both, but a cluster that runs for an hour a day would then keep results for 24 days.

**Test.** `result_outlasts_a_step_that_an_earlier_node_has_seen` and `result_outlasts_a_step_while_no_node_runs` in `crates/ledger/src/tests/wall_clock.rs`. It was not shown on processes, because that needs a step of the machine's clock.

**Cost.** One listing at each start, and two reads and a write on a `file://` ledger. A suspend looks like a step, so nodes that start after it keep results longer by its length.
