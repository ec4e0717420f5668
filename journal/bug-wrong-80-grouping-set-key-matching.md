# WRONG-80: three expressions are matched with keys of grouping sets unlike in PostgreSQL

**Found** by a tester (a model). `PARTITION BY 'all'` is taken for the `ROLLUP` key `'all'`. `HAVING 'all'::text IS NOT NULL` keeps the total row of an empty input.
`e.id::bigint`, a redundant cast, and the merged `id` are different keys. The tester reports all three as regressions.

**Likely cause.** `syntax/constant_keys.rs` (WRONG-61) and `syntax/grouping.rs` match keys by their spelling, before types are known. PostgreSQL compares typed expressions.

**Still open.** No fix was tried. The fix of WRONG-61 stays, because its case is more common.

**Test.** `python/tests/test_known_name_bugs.py`, expected to fail.
