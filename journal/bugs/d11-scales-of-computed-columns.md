# Computed `numeric` columns had the wrong scale

**Found** by a tester (a model), in the fixes of [`numeric` without a precision](d11-numeric-without-precision.md).

| How it showed | Cause | State |
|---|---|---|
| `CREATE TABLE … AS SELECT lag(total, 1, 0.5)` over a temporary table's sum stored 1 | The window's result inherited the Arrow scale 0 of its first argument | Fixed: with a default, a `numeric` argument has the scale 20 |
| After `SELECT *, x::numeric(10, 2)`, the column refuses 12.345 | Whether a cast fixed the scale is read from the syntax of the outer select list, up to its first `*` | Fixed: each bound column has its `ColumnRule`, which a reference passes on, and a set operation or `USING` keeps if both sides agree. `coalesce` and `CASE` of equal declared types count as computed, so they refuse rather than round |
| Trino's dialect reads a temporary table's sum as `double` | The column is a `numeric` without a scale, which that dialect lacks | Fixed: it is the `decimal` that an Iceberg copy would have |
| That dialect read `ARRAY[sum(n)]` of such a table or of a view as `1.8e125` (found by comparing neighbouring cases) | Trino's cast kernel took the bits of each element for a decimal | Fixed: the elements are converted first |

**Tests.** `test_default_of_lag_keeps_its_decimal_places` and the three after it in `writes/test_temporary_numerics.py`.

**Cost.** Such a `lag` or `lead` of 10^18 or more needs a cast to be stored in Iceberg. In Trino's dialect, a temporary table's quotient or mean is a `decimal(38, 20)`,
so the product of two is refused, as it is for an Iceberg table.
