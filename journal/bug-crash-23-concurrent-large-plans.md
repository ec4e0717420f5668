# CRASH-23: simultaneous plans of many files passed the memory limit

**Found by** a tester, which is a model. 150 scans of a table of 58,000 files took a driver of 1 GiB past its limit.

**Cause.** Nothing bounded the sum of the plannings' lists of splits, or of the graphs of admitted queries. Each was too small for the guard to stop.

**Fix.** `plan_memory.rs` limits the number of plannings, drops large ones while they exceed their share and repeats them one at a time, and refuses a large graph beside too many others.
Dropping alone was not enough: new plannings ran before the dropped ones were freed, so they now pause meanwhile.

**Test.** `test_concurrent_plans_of_many_files_stay_within_the_memory_limit` in `python/tests/test_memory_isolation.py`, and the module's unit test.

**Cost.** Under such load a query may be planned twice, wait for 20 s, or get `53000`.

**What the fix broke.** A second tester (a model) found two regressions:

- 300 queries that waited for one stalled table held all permits, so `SELECT 1` got `53000`. A planning whose size stops changing now gives up its permit
  (`planning_that_waits_for_the_store_blocks_no_other`).
- Repeated plannings share no reads of manifests. Of ten simultaneous plans of 634,000 files at 3 GiB, two got `53000`, and a small query beside them took 28 s
  instead of 8 s. This is open and has no test. The crash was worse.

**Still open.** At 1 GiB, 16 admitted scans of many files made 2 or 3 of 10 dashboard queries fail with `53200`, as before the fix.
In the first case the guard still stops one of the 150 scans with `53200`. At 512 MiB, the test's load takes a debug build, whose code has 150 MiB,
to between 472 and 495 MiB. That margin is too small for a test, which therefore uses 1 GiB.
