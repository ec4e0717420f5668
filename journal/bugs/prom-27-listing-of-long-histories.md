# PROM-27: every query listed most versions of a table with a long history

**Found** by a tester (a model) in the fix of WRONG-20, before its release: a warm query took 10 s on 105,000 retained versions.

**Cause.** The listing started at the known version, but most shorter numbers sort after it: `v1051` to `v9999` follow `v10500`. The listing of
another catalog's files had no start at all.

**Fix.** Beyond 1,000 keys, a lookup lists the prefix of the known version's thousand, from that version on, and the prefix of the next thousand. It does the
same for another catalog's files.

**Test.** `python/tests/tables/test_long_histories.py`.

**Cost.** The open part of WRONG-20.
