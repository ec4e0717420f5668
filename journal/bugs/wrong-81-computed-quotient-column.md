# WRONG-81: a computed column, divided again, differs from its inline expression

**Found by** a tester (a model). With `cost` = `charge / 100 * pieces` from a subquery, `cost / 12 = charge / 100 * pieces / 12` kept 289 of 480 rows.
It is a regression of `8570b60`. Before the fix of WRONG-62 the two sides were equal, but 191 rows had other late digits than in PostgreSQL. `round(cost / 12, 2)` is right in all rows.

**Cause.** `trim_rounded_value` keeps the padded scale of a terminating value, while the inline expression has PostgreSQL's scale.

**What failed.** The estimate before `8570b60` was right here, and wrong for `charge * (1 + pieces / 100.0)` (WRONG-77). A value does not tell its scale, so a full fix must carry it beside the column.

**Fix.** Where an estimate would decide a result, `binder/scale_columns.rs` derives the scale by PostgreSQL's rules, and adds a hidden `integer` column to each operator below.
A sum's scale is the `max` of its terms' scales. If one scale of a query cannot be derived, the query keeps all its estimates, so that two quotients of one value stay equal (see WRONG-62).

**Measured.** 58 query shapes with each of 34 expressions, on 400 rows, against PostgreSQL 18's results rounded to the column's scale.
Of the 1,972 queries, `e546c42` matched in 813, the code before this fix in 1,244, and this fix in 1,871. None had more wrong rows than in either.
The others use the constructs above, `stddev`, or, judging by their expressions, digits beyond the column's scale or equal values of different scales, of which PostgreSQL picks by row order.

**Tests.** `test_scale_passes_through_operators` and the last two records of `tests/sql/decimals.slt`.

**Cost.** Such a quotient is computed twice, as is a scalar subquery inside `coalesce` or `CASE`, and a sum gains a `max`.
A tester (a model) timed first runs of a grouped `round(avg(x), 2)` on 3 million rows, with release builds on a shared machine. `charge / fx` went from 0.25 s to 0.44 s,
`least(greatest(coalesce(charge / fx, 0), 0), 5000)` from about 0.4 s to 1.3 s, and that with a second division from about 1 s to 5 s. Each level repeats its operands' divisions.
