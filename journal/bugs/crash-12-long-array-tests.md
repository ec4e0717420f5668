# CRASH-12: cancelled comparisons of long arrays kept computing

**Found by** a tester, which is a model. Three cancelled queries with `@>` on arrays of a million IDs kept three cores busy.

**Cause.** DataFusion compares all pairs of elements in one call.

**Fix.** If both arrays are long, one is hashed, so the query finishes at once. `@>` of long `jsonb` arrays has preemption points.

**Test.** `test_containment_of_long_arrays_takes_linear_time` in `python/tests/memory/test_memory_limits.py`.

`crash-12-long-searches.md` has the other functions of long values.
