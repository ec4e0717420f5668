# PROM-9: `date_bin` and `generate_series` failed outside the years 1677 to 2262

**Found by** a tester, which is a model. `date_bin` of `9999-12-31`, and an hourly series in 2300, were `22000`.

**Cause.** DataFusion computes both in 64 bits of nanoseconds.

**Fix.** `date_bin` is a kernel in microseconds. A series with such a bound is generated as a list, as one with a step of days already was.
Two untyped bounds with an interval step are `timestamptz`, as in PostgreSQL.

**Test.** The last records of `tests/sql/time_zones.slt`.

**Cost.** Such a series has at most 2²⁴ values.
