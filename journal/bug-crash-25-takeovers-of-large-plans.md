# CRASH-25: takeovers of large plans exceeded the memory limit

**Found by** a tester (a model), as a lead. A node of 512 MiB that took over 16 plans of 30 MiB reached 783 MiB.

**Cause.** Only a submission passed through `admit_graph`.

**Fix.** A takeover's graph counts too, within a quarter of the limit. Without room it is deferred before its epoch is written, so another node
may take the query. A node decodes one graph at a time.

**What failed.** With a third of the limit, the memory guard stopped queries: these plans take about three times their size while they run.

**Test.** `test_takeovers_of_large_plans_wait_for_memory` failed before.

**Cost.** The wait counts towards the takeover timeout.
