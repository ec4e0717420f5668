# WRONG-55: intact files with inexact bounds were pruned or refused

**Found** in a review (by a model) of the footer check of WRONG-24, before its release, from the reports delta-io/delta#7444 and apache/iceberg-rust#1519.
The tests imitate those writers, which were not run.

**Cause.** Delta Lake's UniForm truncates timestamp bounds to milliseconds, so a filter within a file's last millisecond lost rows, in the last release too. iceberg-rust 0.5 records
a wrong upper bound for a file with several row groups. The check refused both kinds of table, even for queries that use no bounds.

**Fix.** A timestamp's upper bound covers its millisecond if both bounds are whole milliseconds. A footer that exceeds its bounds is refused only if the file's size differs too, or
if the scan pruned a file by that column, so that rows may be missing.

**Test.** `python/tests/tables/test_inexact_bounds.py`.

**Cost.** A file that is overwritten by one of the same size is again noticed only by such a scan. A file with wrong bounds costs a request for its size in each scan.
