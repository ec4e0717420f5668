# WRONG-10: a view that no longer matched its table gave NULL or rounded values

**Found** by a tester (a model), after renaming a struct's field and promoting a `float`.

**Cause.** Any two numbers, datetimes or structs counted as convertible, and the cast rounded or filled with NULL.

**Fix.** Types are matched at every depth, and a conversion must keep each value. Demanding equal types would refuse
valid views, because the engines derive other types: Spark's `floor` of a double is a `bigint`. So a computed column is
converted, converted back and compared in each row.

**Test.** `test_declared_type_never_changes_a_value` in `test_view_semantics.py`.

**Cost.** A view that relied on its declared type to round must cast. A filter on a checked column prunes nothing.
