# D11, K5: a `numeric` without a precision was silently rounded

**Found** in the manual by a tester (a model). `0.000000000000000000012345` was stored as `1e-20`.

**Cause.** Iceberg's decimals have one scale and 38 digits. Such a column is `decimal(38, 20)`, and nothing recorded that its user had not asked for that scale.

**Fix.** The column has a `ColumnRule`, and its values reach the writer unrounded. A literal, a parameter or an uploaded value that the scale would change fails with `22003`.
Any other value must keep nine significant digits, as for an Arrow client.

A column that `CREATE TABLE … AS` computes has the same rule at its own scale. A tester (a model) had found that one from `sum(bigint)` stored a later 12.345 as 12.
Giving the column 20 places would refuse sums from 10^18.

**Tried.** No scale holds all of PostgreSQL's values, and other engines would read a string column as text. So the tester's script, which expects the value back, gets the error instead.

The first fix refused every value with over 20 places. A tester (a model) found that `SET price = price * 1.07` then failed after one division, which fills the scale.

**Cost.** A computed column refuses literals and copied values that were rounded before. Its values are converted to `numeric` and back when they are written.

**A second fix.** Below a scale of 19, an expression was still rounded: `total * 1.07` stored a whole number in a column from `sum(bigint)`. Such a column now refuses every value that it would change.
At any scale, so does a value whose type has a fixed scale, such as a column of `numeric(38, 25)`. This refuses arithmetic that ran before, with an error that names the column and the remedy.

**Open.** At a scale of 19 or 20, a quotient is rounded: `1 / 30000.0` has 24 places in PostgreSQL. No fix exists within Iceberg:

| Option | Why not |
|---|---|
| Refuse it | The first fix did. It fails `CREATE TABLE … AS SELECT a / b`, which the released manual supports, for any quotient below 0.0001 |
| A greater scale | A decimal has 38 digits, and a quotient's scale has no bound. Each added place refuses a digit before the point |
| Raise the scale when a value needs it | Iceberg's schema evolution changes only a decimal's precision |
| Text, or a second column for the other digits | Other engines would read another type or another value |

The script's `0.000000000000000000012345` is past the column's stated limit, so its refusal is the intended outcome.

**Tests.** `test_numeric_without_precision_is_not_rounded` and the six after it in `python/tests/writes/test_assignments.py`.
