# D11: a `numeric` column refused a constant quotient

**Found** by a tester (a model). `SET interest = price * (0.05 / 12)` and `INSERT … SELECT 1 / 30000.0` failed with `22003`, although the manual says that a quotient is rounded.

**Cause.** The [second fix](d11-numeric-without-precision.md) refused each value with a fixed scale above the column's. Constant folding gives a quotient a fixed scale, which products and subqueries pass on.

**Fix.** The typer records that it has folded a `numeric` whose scale would vary. A column with a scale of 19 or more then rounds the statement's computed values, if nine significant digits remain.

**Cost.** The record is for the statement and not for the value, so an unrelated copied value in it is rounded too, as before the second fix. Literals, parameters and uploads are still refused.

**Tests.** `test_numeric_column_rounds_a_constant_quotient` in `python/tests/writes/test_assignments.py`.
