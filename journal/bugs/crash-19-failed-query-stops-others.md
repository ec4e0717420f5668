# CRASH-19: a failed query had later ones stopped

**Found by** a tester, which is a model. After `= ANY` of an array of 10 million elements had failed, its node stopped every query of over 20 MiB.

**Cause.** The binder turned the array into operands without a preemption point, and its thread then waited for a block. The guard counted that query's overflow files as demand for memory.
A block that was being copied to a file counted for no query.

**Fix.** Overflow is counted for each query, and only that of running queries is demand. A resized block stays counted. The binder's list grows in steps, with preemption points.

**Test.** `test_failed_query_with_a_huge_constant_array_stops_no_later_query` in `python/tests/memory/test_memory_isolation.py`.
