# PROM-30: two kinds of valid table were refused

**Found** by a tester (a model) in the fixes that refuse moved tables and Spark's legacy timestamps. The last release read both.

**A position delete and a namesake.** The delete names `2025/1/<uuid>-0.parquet`, and the table also has `2026/1/<uuid>-0.parquet`. Any other path with the same end was taken for
a former location. Now it must be in another bucket, or on the other side of the table's location or `write.data.path`. Comparing with the live files was not chosen: it needs
the pruned manifests too, and fails again once the first file is compacted.

**A legacy timestamp before 1900 outside UTC** failed the scan, even if a filter excluded it. It is now converted: its local time at the zone's standard offset of 2022 becomes
the same local time at the historical offset. On 645 random times for each zone, that equals the tables of Spark 3.5.1 in 564 of their 602 zones.

**Test.** `test_position_delete_spares_a_file_with_the_same_name`, `test_legacy_timestamps_keep_their_local_time` and `test_excluded_legacy_timestamp_does_not_refuse_the_query`,
in `python/tests/tables/test_table_consistency.py`.

**Cost.** Such a timestamp is still `0A000` in 25 zones (and the three below) whose early offsets differ from Spark's tables, and in Java's 13 `SystemV` zones. Legacy timestamps before 1900 prune no
row groups. Imported files that were moved within their bucket, with the deletes not rewritten, count as other files, as in the specification.

**Later.** A tester found that the conversion shifted such timestamps by 18 to 31 minutes in `EST`, `MST` and `HST`. Java 17 takes these as fixed offsets, and the current time zone database
as cities. The footer does not name the Java version, so they are `0A000` too (`test_julian_timestamps_of_a_revised_zone_are_refused`).
