# CRASH-3: cached join tables were not counted

**Found by** a tester, which is a model. With 24 refreshed panels, a node grew by 480 MiB under a `--memory-cache-limit` of 128 MiB.

**Cause.** A fragment's entry had the weight of the tables that it had built itself. That is nothing if it found them in the cache, and it kept them after their own entries were evicted.

**Fix.** The entry weighs as much as its tables.

**Test.** `counts_the_join_tables_that_a_fragment_keeps` in `crates/executor/tests/cluster/fragment_cache.rs`.

**Cost.** A table counts once for each fragment that uses it, so a full cache holds less.
