# PROM-32: a Describe of `SELECT date_trunc($1, …) … GROUP BY ROLLUP (1, 2)` was `42000`

**Found** by a tester (a model), in a fix of WRONG-5 before its release.

**Cause.** An ordinal in grouping sets binds its select item again. The second use of an inferred parameter carried its index as
metadata, so it differed from the first.

**Fix.** A conversion returns the same plain NULL for each use. That missed the arguments of DataFusion's functions, as in `left(code, $1)`, so an inference that fails
after it has found a type now starts again with that type.

**Test.** `test_inferred_parameter_in_a_rollup_key_is_described` in `python/tests/sql/test_text_comparisons.py`. **Cost.** None.

The same tester found the refusals that are described under WRONG-36 and WRONG-39.
