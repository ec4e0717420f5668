# WRONG-19: time travel read an older snapshot when the right one had expired

**Found** by a tester (a model), with a tag on an old snapshot and pyiceberg's expiry.

**Cause.** pyiceberg removes only the expired snapshots' entries from the log, so an older entry seems to cover their
time.

**Fix.** Unless the next entry created a child of the chosen one, the metadata file of that time says which snapshot was current. If that file is deleted,
a missing sequence number, a broken chain of parents or a snapshot that is logged twice in a row makes it `22023`.

**Test.** The two `test_time_of_…_selects_no_other` tests in `python/tests/test_table_consistency.py`.

**Cost.** Such a query reads one more metadata file. Without that file the whole gap is refused.

**Still open.** After a rollback to a snapshot that has since expired, and from there to another retained one, pyiceberg's log equals that of one direct rollback. Once the metadata
file of that time is deleted or no longer logged, nothing records the difference. That is an expected failure in `python/tests/test_known_table_bugs.py`.
