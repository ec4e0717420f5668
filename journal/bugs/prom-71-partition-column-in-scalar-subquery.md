# PROM-71: a text partition column did not convert through a scalar subquery

**Found** by a tester (a model): with directories such as `month=03`, `n <= (SELECT max(month) …)` failed with `42883`.
So did `max_by(month, id) = 3` and `max(month) FILTER (…) = 3`. `e546c42` answered them.

**Cause.** `is_partition_column` counted the columns of a filter, a sort key or a window as sources of the value, and saw none in a subquery.

**Fix.** It follows only the arguments of such a call, and reads the output column of a subquery.

**Test.** `test_partition_column_with_leading_zeros_is_compared_with_a_number`. **Cost.** None.
