# PROM-37: `text ~ column` took 15 to 60 times the CPU time

**Found** by a tester (a model), in the fix that made pattern matching interruptible.

**Cause.** Each distinct pattern was compiled again for each batch, and a slow operator gets smaller batches.

**Fix.** `kernels/regex/cache.rs` keeps the compiled patterns across batches.

**Test.** `python/tests/sql/test_large_patterns.py`. **Cost.** A node holds about 16 MiB for them at most. A column whose patterns exceed that is still compiled for each batch.
