# WRONG-90: a quotient lost its scale in the general window kernel

**Found by** a tester (a model). Once a query divided `lag(cost, 1, cost)`, `lag(cost, pieces)` or `max(cost) OVER (… EXCLUDE TIES)` of a quotient,
`cost / 12 = charge / 100 * pieces / 12` kept 0 of 3 rows. `e546c42` keeps all 3. It is a variant of WRONG-81.

**Cause.** `derive_call_scale` knew only the kernel's form of `sum`, so the whole query kept its estimated scales.

**Fix.** The kernel's calls and the streamed ones share `derive_argument_scales`.

**Measured.** Of 322 queries on 100 rows, `e546c42` matched PostgreSQL 18 in 74, the code before this fix in 176, and this fix in 310.
The other 12 differ in as many rows as before. They read a `numeric(38, 20)` beside another scale, or a cast of a float; their cause was not examined.

**Test.** The second window query of `test_scale_passes_through_operators`.

**Cost.** Such a window function is evaluated a second time, for the scales.
