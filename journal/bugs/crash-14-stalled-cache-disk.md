# CRASH-14: a stalled cache disk blocked scans

**Found** by a tester (a model): with one node's cache disk stopped, dashboards of all nodes timed out.

**Cause.** A read of the disk cache had no timeout, although the store has the same bytes.

**Fix.** A read that exceeds 1 s is a miss, and the cache is bypassed until that read returns.

**Test.** `test_stalled_cache_disk_is_bypassed` in `test_table_resources.py`.

**Cost.** A disk whose queue exceeds 1 s loses hits.
