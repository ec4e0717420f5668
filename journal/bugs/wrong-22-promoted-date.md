# WRONG-22: a cached manifest pruned in days after a promotion

**Found** by a tester (a model): after a `date` became a `timestamp` and the old schema was removed, a warm node lost
rows.

**Cause.** The index of a manifest depends on which columns are dates, and its cache key did not.

**Fix.** The key has a hash of their IDs. No other promotion changes an index.

**Test.** `test_cached_bounds_of_a_date_do_not_prune_it_as_a_timestamp` in `python/tests/tables/test_table_consistency.py`.

**Cost.** Adding or dropping a date column reloads the table's manifests.
