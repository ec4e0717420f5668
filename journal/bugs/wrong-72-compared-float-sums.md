# WRONG-72: a float sum does not equal the maximum of the same sums

**Found by** a tester (a model). `HAVING sum(weight) = (SELECT max(total) …)` lost its row in 45 to 57 of 80 queries on three nodes.

**Cause.** The two aggregations add their rows and merge their tasks in different orders, and float addition is not associative.

**Fix.** If an optimised plan compares floats above two aggregations, its `sum` and `avg` add integers in fixed bins of the exponent range
and round once. Sharing one stage would not do: the aggregations often differ in their other functions or their keys.

**What failed.** The first version looked only for comparison operators with two float columns. A second tester (a model) broke it with `UNION`,
`CASE`, `IN`, `ANY` and a difference that a projection computes. Now any expression of two float columns counts, and any float group key.

**Tests.** `test_float_sums.py` failed before. The unit tests of `reproducible_sums.rs` cover each exponent and each order.

**Moments.** Under the same condition for two aggregations with variances, covariances or regressions, these add their values and exact products in such bins
(`reproducible_moments.rs`). Of 399 calls on the same rows in two orders, 233 differed before and none does now. `test_variances_of_the_same_rows_are_equal` failed before.
Each has 400 bytes of state for each group. Their time was not measured on a release build.

**Limit.** `DISTINCT` sums and window aggregates still depend on the order (`test_window_sums_of_the_same_rows_are_equal`, expected to fail). No fix was tried:
a running sum in a fixed order has PostgreSQL's digits, which bins would change.

**Cost.** Such a query has 80 bytes of state for each sum of each group, and these sums have no native kernel and are not moved below a join.
That tester measured 1.4 to 8 times the elapsed time, on a busy machine. Its sums can differ in the last digits from those of PostgreSQL, which rounds after each term.
Ratios pay this too. On 4 million rows, one node with two threads and a busy machine (medians of 7, `e546c42` first): `sum(a) / (SELECT sum(a) …)` with 50 groups took 23 and 89 ms,
a ratio of two joined aggregations of 100,000 groups 42 and 596 ms, and `sum(a) / sum(b)` in one aggregation 19 and 22 ms.
