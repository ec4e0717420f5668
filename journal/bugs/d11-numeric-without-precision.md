# D11, K5: a `numeric` without a precision was silently rounded

**Found** in the manual by a tester (a model). `0.000000000000000000012345` was stored as `1e-20`.

**Cause.** Iceberg's decimals have one scale and 38 digits. Such a column is `decimal(38, 20)`, and nothing recorded that its user had not asked for that scale.

**Fix.** The column has a `ColumnRule`, and its values reach the writer unrounded. If it was declared as `numeric`, a value that the scale would change fails with `22003`, also in `COPY`.
If `CREATE TABLE … AS` computed it, a value must keep nine significant digits, as for an Arrow client.

**Tried.** No scale holds all of PostgreSQL's values, and other engines would read a string column as text. So the tester's script, which expects the value back, gets the error instead.

**Cost.** An insertion of a quotient below 0.0001 into a column declared as `numeric` needs `round`.

**Open.** A computed column rounds such a quotient to 20 decimal places. An error there would fail ordinary models of ratios, depending on their data.

**Tests.** `test_numeric_without_precision_is_not_rounded` and the two after it in `python/tests/writes/test_assignments.py`.
