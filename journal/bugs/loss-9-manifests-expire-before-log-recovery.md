# LOSS-9: a short retention deletes manifests before the query log has their rows

**Found by** a tester (a model). With `--result-retention 1m`, a killed node's last ten queries never got a row, although two peers ran.

**Cause.** Recovery waits 75 to 110 s to be sure of a crash. Collection deleted a manifest about 80 s after its commit.

**Fix.** A collection first lists the log's markers. It keeps the last queries of a driver that has a marker and is no member, for at most ten
minutes after their commit, and not while the store is full. They expire for clients as before. With a retention below ten minutes,
it also runs the recovery first.

**What failed.** Keeping all of that driver's queries until the periodic recovery delayed deletions, which
`test_late_manifest_gives_no_second_outcome_at_a_node_with_a_slow_clock` showed.

**Tests.** `test_expired_manifest_is_kept_until_its_row_is_recovered` failed before.
`expired_manifest_of_a_crashed_driver_is_kept_for_a_limited_time` checks the bounds.

**Unexplained.** One of the five rows that the tester's history checker missed had a driver that lived for another 106 s.

**Cost.** One more listing for each collection, and three with a retention below ten minutes.
