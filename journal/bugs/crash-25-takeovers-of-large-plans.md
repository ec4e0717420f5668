# CRASH-25: takeovers of large plans exceeded the memory limit

**Found by** a tester (a model), as a lead. A node of 512 MiB that took over 16 plans of 30 MiB reached 783 MiB.

**Cause.** Only a submission passed through `admit_graph`.

**Fix.** A takeover's graph counts too, within a quarter of the limit. Without room it is deferred before its epoch is written, so another node
may take the query. A node decodes one graph at a time.

**What failed.** With a third of the limit, the memory guard stopped queries: these plans take about three times their size while they run.

**Test.** `test_takeovers_of_large_plans_wait_for_memory` failed before.

**Cost.** The wait counts towards the takeover timeout.

**Second fix.** The memory guard still stopped such a query in some runs, also with a sixth of the limit (4 of 8 runs). A takeover counted only the encoded plan, but a node that
runs it holds its constants twice more: as protobuf, and in its operators. They now count three times, and a node defers a plan that needs over half of its limit even if it has no other.
The copies themselves remain.

The expected failure demanded that a node of 512 MiB run a plan of 120 MiB, which peaks at 784 MiB and which such a node could not have planned.
`test_plan_that_a_node_cannot_run_is_left_to_a_larger_node` replaces it. The cost: fewer large plans resume at once, and without a larger node such a query ends at its takeover timeout.
