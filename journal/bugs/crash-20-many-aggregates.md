# CRASH-20: many aggregates passed the memory limit

**Found by** a tester, which is a model. 300 `approx_median` columns, grouped by a unique key, took nodes of 1 GiB past their limit.

**Cause.** A fused stage created the states of all functions for a whole segment, in small blocks, before it was charged or could be stopped. The other aggregate operators do so for each batch.

**Fix.** A fused stage checks its growth after each function. The batch size of the others allows 131,072 new states.

**Test.** `test_many_aggregates_of_many_groups_stay_within_the_memory_limit` in `python/tests/memory/test_memory_isolation.py`.

**Cost.** Smaller batches if functions times grouping sets exceed 16. The speed was not measured.
