# A3: sum and avg of integer wrapped around

**Found** by a tester (a model), with 5.4 billion Unix times: their mean was negative.

**Cause.** The binder widened `bigint` and decimals, and left `integer` to a 64-bit sum that wraps.

**Fix.** An `integer` is summed as a `bigint` is, in 128 bits, and the total is cast to `bigint`, which raises `22003`. `avg` divides the wide total.
A `smallint`, and a `CASE` of constants in its range, keep the narrow sum: they need 2^48 rows to overflow, and conditional counts are common in panels.

**Test.** `sql/test_integer_sums.py`, with a join of 2^33 rows that is aggregated early. It fails on `1ef05d79`. The script, with 5.4 billion stored rows, needs an optimised build.

**Cost.** The partial states of such a sum have 16 bytes instead of 8. The fused kernel is that of `bigint`. Not measured.
