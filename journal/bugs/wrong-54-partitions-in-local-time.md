# WRONG-54: DuckDB's partitions in local time lost rows, and then refused the table

**Found** by a tester (a model), with DuckDB 1.5.5 in New York's time zone and `day(timestamptz)`. The last release gave 19 of a day's 24 rows. The footer check of
WRONG-24, before its release, refused the table even without a filter.

**Cause.** DuckDB 1.5 applies the transform in its session's zone. A file's bounds were the intersection of its right statistics and its wrong partition's range.

**Fix.** If a timestamp's statistics exceed the partition's range, the file's bounds are the union of both. A manifest list has no statistics, so its summaries of a
`timestamptz` get a margin of 16 hours. That keeps the partition's delete manifests too.

**Test.** `test_partitions_in_local_time_lose_no_rows` in `python/tests/tables/test_inexact_bounds.py`.

**Cost.** A filter on such a column also loads the manifests within 16 hours of its range, whoever wrote them. A file without statistics is still pruned by its partition value.
