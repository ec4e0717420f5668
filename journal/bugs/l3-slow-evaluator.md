# L3: a slow evaluator or a compaction made every viewer run in full

**Found** by a tester (a model), with `slow_evaluator_raises_p99`, and in the runs on 96 cores.

**Cause.** A replica did not count as a state, so the backup needed eight sightings and a first run for each panel. A driver waited 750 ms for a silent evaluator, and one
late reply moved all its panels for 10 s. No viewer waited for a run that followed a compaction.

**Fix, figures and costs** are in [the journal's entry](../catch-ups.md).

**Tests.** `test_backup_runs_the_first_refresh_after_a_fault_from_its_replica` and `test_state_follows_each_large_commit_once_for_all_viewers` fail on `54bd82ca`.
The second replaces a test which asserted that no viewer gets the answer of a catch-up. The waits are tested in `incremental/recurrence.rs`, and the suspicion in `result_index/suspects.rs`.

**Also fixed, without a test:** a query that waited for the admission of an identical one at another node ignored a cancellation and its statement timeout for up to 4 s.

## A driver's first refresh skipped the backup

**Found** by CI: the paused case of `test_backup_runs_the_first_refresh_after_a_fault_from_its_replica` failed, and then 17 of 32 repetitions. A driver that has had no incremental answer
for a query first reports it to the evaluator. If that was silent, the driver ran the query in full. So the test failed whenever the evaluator had driven the only earlier answer.
The report now goes to the backup next. If both are silent, that costs a second timeout of 300 ms.
