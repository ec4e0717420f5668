# CRASH-25: takeovers of large plans exceeded the memory limit

**Found by** a tester (a model), as a lead. A node of 512 MiB that took over 16 plans of 30 MiB reached 783 MiB.

**Cause.** Only a submission passed through `admit_graph`.

**Fix.** A takeover's graph counts too, within a quarter of the limit. Without room it is deferred before its epoch is written, so another node
may take the query. A node decodes one graph at a time.

**What failed.** With a third of the limit, the memory guard stopped queries: these plans take about three times their size while they run.

**Test.** `test_takeovers_of_large_plans_wait_for_memory` failed before.

**Cost.** The wait counts towards the takeover timeout.

**Open.** The memory guard still stops such a query in some runs. A sixth of the limit did not remove that: 4 of 8 runs failed, one with a peak
of 522 MiB (debug build). `test_resumed_plan_within_its_share_runs_within_the_memory_limit` is a strict expected failure for the same cause.
