# Computed `numeric` columns had the wrong scale (partly open)

**Found** by a tester (a model), in the fixes of [`numeric` without a precision](d11-numeric-without-precision.md).

| How it showed | Cause | State |
|---|---|---|
| `CREATE TABLE … AS SELECT lag(total, 1, 0.5)` over a temporary table's sum stored 1 | The window's result inherited the Arrow scale 0 of its first argument | Fixed: with a default, a `numeric` argument has the scale 20 |
| After `SELECT *, x::numeric(10, 2)`, the column refuses 12.345 | Whether a cast fixed the scale is read from the syntax of the outer select list, up to its first `*` | Open. The binder must mark the cast's field instead. Such a table keeps the rule in its properties. Treating unseen columns as fixed would round computed ones silently |
| Trino's dialect reads a temporary table's sum as `double` | The column is a `numeric` without a scale, which that dialect lacks | Open. It could be read as a `decimal` of its Arrow scale |

**Tests.** The last three of `writes/test_temporary_numerics.py`.

**Cost.** Such a `lag` or `lead` of 10^18 or more needs a cast to be stored in Iceberg.
