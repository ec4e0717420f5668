# Long strings were built for rows that a `CASE` excludes

**Found by** a tester (a model), as a regression of `1180b82f`. `CASE WHEN id < 10 THEN lpad(code, id, '0') = '00c4' ELSE id = 77 END` on 240,000 rows took a node
from 0.2 to 1.5 GiB. Four at once on a node of 512 MiB were stopped with 53200.

**Cause.** `SplitExpression` evaluates each condition on all rows. An error falls back to the plain path, but the memory and the time are spent.
`evaluate_combinations` had the same flaw: it calls a function for combinations of values that no row has, which took 400 MiB in the new test.

**Fix.** Neither applies to an expression with a fallible call that returns a string or an array. `||` is exempt, since its result is no longer than its operands together.

**Test.** `test_long_strings_are_built_only_for_their_rows` in `python/tests/sql/test_coded_expressions.py`.

**Cost.** Conditions with calls such as `substr` or `replace` are evaluated as they were before that commit. `lower`, `upper` and `trim` are infallible and keep the new paths. It was not measured.
