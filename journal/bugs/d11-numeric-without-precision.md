# D11, K5: a `numeric` without a precision was silently rounded

**Found** in the manual by a tester (a model). `0.000000000000000000012345` was stored as `1e-20`.

**Cause.** Iceberg's decimals have one scale and 38 digits. Such a column is `decimal(38, 20)`, and nothing recorded that its user had not asked for that scale.

**Fix.** The column has a `ColumnRule`, and its values reach the writer unrounded. A literal, a parameter or an uploaded value that the scale would change fails with `22003`.
Any other value must keep nine significant digits, as for an Arrow client.

A column that `CREATE TABLE … AS` computes has the same rule at its own scale. A tester (a model) had found that one from `sum(bigint)` stored a later 12.345 as 12.
At a scale below 19, an expression such as `total * 1.07` is rounded without that minimum, which would refuse most arithmetic. Giving the column 20 places would refuse sums from 10^18.

**Tried.** No scale holds all of PostgreSQL's values, and other engines would read a string column as text. So the tester's script, which expects the value back, gets the error instead.

The first fix refused every value with over 20 places. A tester (a model) found that `SET price = price * 1.07` then failed after one division, which fills the scale.

**Cost.** A computed column refuses literals and copied values that were rounded before. Its values are converted to `numeric` and back when they are written.

**Open.** Computed values are rounded to the column's scale. An error there would fail ordinary statements, depending on their data. The origin of a value is read from the syntax, so a literal behind a subquery or a function counts as copied or computed.

**Tests.** `test_numeric_without_precision_is_not_rounded` and the six after it in `python/tests/writes/test_assignments.py`.
