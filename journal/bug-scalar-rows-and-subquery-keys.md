# Two open wrong answers: the row of a scalar function, and a subquery as a key of grouping sets

**Found** by a tester (a model). No fix was tried, for lack of time.

- `json_agg(g) FROM generate_series(1, 2) g (x)` gives objects, where PostgreSQL gives numbers. A whole row is always a struct here.
- A subquery with `USING` that is repeated as a key of `ROLLUP` is not NULL in the totals. The tester inferred that its copies get different markers.

**Test.** `python/tests/test_known_name_bugs.py`, expected to fail, which also has the open parts of WRONG-42 and WRONG-46 to WRONG-48.
