# PROM-59: asyncpg's floats and `coalesce` of UUIDs failed

**Found by** a tester (a model). `price > $1` refused the float 19.99, and `coalesce(token, $1::uuid)` failed with "cached plan must not change result type".

**Cause.** asyncpg sends the exact value of the float, about 50 digits, and the limit was 38. Only field metadata marks a `uuid`, and the optimiser rewrites `coalesce` to `CASE`, which drops it.

**Fix.** A parameter of up to 76 digits is bound as a deferred error that carries its digits (`binder/wide_parameters.rs`). Comparisons, casts and rounding replace it with a
truncated literal plus a sticky digit, which gives the exact result. Products and quotients are rounded to their usual scale. Conditional expressions of UUIDs are cast to `uuid`.

**Test.** `python/tests/clients/test_parameters.py`.

**Rejected.** Taking the float for 19.99, because PostgreSQL counts that price as greater.

**Sums.** In a sum that is compared, cast or rounded to a scale, the parameter is truncated after the last digit of the other terms, which is exact too.

**Still open.** Most functions of such a parameter are `22003`, and a catalog query refuses it. So is a sum that is returned or aggregated: it has about 50 digits,
and rounding it would make `price + $1 >= $1` wrong. `test_sum_with_wide_numeric_parameter_is_returned` is expected to fail.
