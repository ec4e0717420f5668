# CRASH-22: with a full disk, an oversized query ended its node

**Found by** a tester, which is a model. The node exited 10 s after a large `string_agg` had failed.

**Cause.** To double a buffer, the allocator waited for room for a second one, although the C library remaps such a block. The cache did not give way to the waiting thread.

**Fix.** A remapped block claims only its growth. The cache gives way if that lets a waiting thread continue.

**Test.** `test_oversized_aggregate_does_not_end_a_node_with_a_full_disk` in `python/tests/memory/test_memory_isolation.py`. No test isolates the cache's part.

The exit for a block that fits nowhere is in `k42-block-that-fits-nowhere.md`.
