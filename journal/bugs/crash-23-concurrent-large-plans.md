# CRASH-23: simultaneous plans of many files passed the memory limit

**Found by** a tester, which is a model. 150 scans of a table of 58,000 files took a driver of 1 GiB past its limit.

**Cause.** Nothing bounded the sum of the plannings' lists of splits, or of the graphs of admitted queries. Each was too small for the guard to stop.

**Fix.** `plan_memory.rs` limits the number of plannings, drops large ones while they exceed their share and repeats them one at a time, and refuses a large graph beside too many others.
Dropping alone was not enough: new plannings ran before the dropped ones were freed, so they now pause meanwhile.

**Test.** `test_concurrent_plans_of_many_files_stay_within_the_memory_limit` in `python/tests/memory/test_memory_isolation.py`, and the module's unit test.

**Cost.** Under such load a query may be planned twice, wait for 20 s, or get `53000`.

**What the fix broke.** A second tester (a model) found two regressions:

- 300 queries that waited for one stalled table held all permits, so `SELECT 1` got `53000`. A planning whose size stops changing now gives up its permit
  (`planning_that_waits_for_the_store_blocks_no_other`).
- Repeated plannings share no reads of manifests. Of ten simultaneous plans of 634,000 files at 3 GiB, two got `53000`, and a small query beside them took 28 s
  instead of 8 s. Now only plannings of at least the mean size are repeated (`small_planning_is_not_restarted_for_the_excess_of_large_ones`).
  The `53000` is open: ten such plans do not fit together, and the manifests exceed the file index, so plans that take turns cannot share reads
  (`known_bug_large_plannings_that_take_turns_all_finish`, expected to fail).

**Dashboards beside admitted scans.** At 1 GiB, 16 admitted scans of up to 162,000 files made the guard stop 13 to 20 queries, dashboards among them.
A count in the allocator showed 420 MiB in use at a resident size of 880 MiB. No single change was enough:

- Small files that scans read ahead were not charged (CRASH-24), and task descriptors kept spare capacity.
- Once the cache has nothing more to give, scans load an eighth as much and analysts' graphs get half of their share.
- Analysts' graphs then filled the share and had every dashboard refused, so dashboards have a reserve (`graphs_of_analysts_leave_room_for_a_dashboard`).
- With all that, the guard still stopped four queries at 1,024 MiB, and none at 1,023 MiB, where blocks of over 8 KiB come from the C library, or at 1,280 MiB.
  That heap is now used below 1,280 MiB.

No test in CI repeats the whole load, which takes over a minute and did not always fail. The cost is that more analysts get `53000`, and a slower heap: in this load,
a release build's dashboards took about 1.9 s with it instead of 1.1 s, on a busy machine.

**The first test's limit.** At 512 MiB, the test's load takes a debug build, whose code has 150 MiB,
to between 472 and 495 MiB. That margin is too small for a test, which therefore uses 1 GiB.
