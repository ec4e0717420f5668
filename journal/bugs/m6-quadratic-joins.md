# M6: joins take quadratic time (open)

**Found** by testers (models), at `1ef05d79`. No fix has been tried.

`IN` on a `uuid` with ten distinct values did not end for a million rows. Nor did a range join beyond its memory.

**Cause.** Shoal's join table lacks those key types, and DataFusion's semi join visits each matching pair. The range join falls back to nested loops.

**Test.** `test_semi_join_on_a_float_key_is_not_quadratic` is expected to fail.
