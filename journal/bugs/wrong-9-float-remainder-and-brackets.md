# WRONG-9: three mistakes in its fix

**Found** by a tester (a model), before the release. In a Spark view `double % 0` was NaN, and a Trino view with the pattern `[:.]` was refused.
A struct field of a view had the table's case, so `to_json(place)->>'Zip'` was NULL.

**Cause.** Both dialects had Java's `%`, which only Trino uses. Any `[:` counted as a POSIX class. Fields were matched in any case, and never renamed.

**Fix.** A divisor of zero is `22012` in a Spark view, as in Spark's ANSI mode. Spark was not run for this. Only `[:name:]`, or `[:` within a bracket, is refused.
Fields get their declared names.

**Test.** `test_float_remainder_of_zero_fails_in_spark` and cases of `test_expression_has_the_value_of_its_engine`, in `python/tests/sql/test_view_semantics.py`.
