# WRONG-81: a computed column, divided again, differs from its inline expression (open)

**Found by** a tester (a model). With `cost` = `charge / 100 * pieces` from a subquery, `cost / 12 = charge / 100 * pieces / 12` kept 289 of 480 rows.
It is a regression of `8570b60`. Before the fix of WRONG-62 the two sides were equal, but 191 rows had other late digits than in PostgreSQL. `round(cost / 12, 2)` is right in all rows.

**Cause, from reading.** `trim_rounded_value` keeps the padded scale of a terminating value, while the inline expression has PostgreSQL's scale.

**What failed.** The estimate before `8570b60` was right here, and wrong for `charge * (1 + pieces / 100.0)` (WRONG-77). A value does not tell its scale, so a full fix must carry it beside the column.

**Test.** `test_computed_quotient_column_equals_its_inline_expression`, expected to fail.
