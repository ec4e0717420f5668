# PROM-52: time travel was refused before a fast-forward, after an expiry

**Found** in a review (by a model) of the fix of WRONG-19, before its release, and reproduced with pyiceberg's branches and expiry.

**Cause.** The snapshot log of a fast-forward equals that of a rollback to an expired snapshot and back, so only the metadata file of that time decides.
It was sought only in the current metadata log, which has 100 entries by default, although writers keep older files.

**Fix.** Before such a time is refused, the search continues in the log of the oldest logged file.

**Test.** `test_time_before_a_fast_forward_is_read_after_an_expiry` in `python/tests/tables/test_table_consistency.py`.

**Cost.** Such a query reads one metadata file for each log, at most 200. If they are deleted, the time is ambiguous and stays `22023`.
