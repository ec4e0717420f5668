# WRONG-19: time travel read an older snapshot when the right one had expired

**Found** by a tester (a model), with a tag on an old snapshot and pyiceberg's expiry.

**Cause.** pyiceberg removes only the expired snapshots' entries from the log, so an older entry seems to cover their
time.

**Fix.** Unless the next entry created a child of the chosen one, the metadata file of that time says which snapshot was current. If that file is deleted,
a missing sequence number, a broken chain of parents or a snapshot that is logged twice in a row makes it `22023`.

**Test.** The two `test_time_of_…_selects_no_other` tests in `python/tests/tables/test_table_consistency.py`.

**Cost.** Such a query reads one more metadata file. Without that file the whole gap is refused.

**Later.** After a rollback to a snapshot that has since expired, and from there to a retained one, pyiceberg's log equals that of one direct rollback. Without the metadata file of that
time, the period before any rollback is now `22023` if pyiceberg may have expired a snapshot: a parent ID is cleared, or a sequence number is missing and no parent ID names an expired
snapshot. That also refuses the direct rollback. Iceberg's Java library keeps the parent ID and truncates the log, so its tables are still read
(`test_time_before_a_rollback_is_read_after_an_expiry_that_truncates_the_log`).

**Still open, and why no reader can fix it.** An expiry that leaves a gap and clears no parent ID gives exactly the metadata of one direct rollback in a table that follows the specification,
which must be read. pyiceberg does that if it expires only snapshots without children, in format 1 or after an expiry by Java. `python/tests/tables/test_known_table_bugs.py` has an expected failure.
