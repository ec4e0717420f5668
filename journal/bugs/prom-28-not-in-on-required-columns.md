# PROM-28: `NOT IN` between large `required` columns ran out of memory

**Found** by a tester (a model) in the fix of WRONG-21, before its release: two tables of 20 million keys failed with `53200` at a limit of 1 GiB.

**Cause.** With all columns nullable, `NOT IN` became a null-aware join, which neither shuffles nor spills.

**Fix.** The planner makes it an ordinary join if the null counts of the scanned files are zero for all keys. It follows a key through filters, casts,
group keys, unions and the sides of joins that are never padded. That also serves optional columns without a NULL.

**Test.** `test_not_in_is_an_ordinary_join_only_if_no_key_can_be_null` in `python/tests/tables/test_table_consistency.py`.

**Later.** Another tester (a model) got `53200` from `x NOT IN (SELECT k … WHERE k IS NOT NULL)`. Such a filter on a key column now counts like a null count of zero. The same test covers it.

**Cost.** The counts are trusted, as they are for pruning. A computed key still gets the null-aware join, and so does an unfiltered column of a Parquet directory or of a file without null counts.
That includes `x` above: a NULL in it passes only if the subquery is empty, which an ordinary join cannot test (`test_operator_spills_beyond_the_memory_of_its_query`).
