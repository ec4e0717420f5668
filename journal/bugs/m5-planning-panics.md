# M5: a query panics in planning, or ends a node (open)

**Found** by testers (models), at `1ef05d79`. No fix has been tried.

A constant `time` column plus an interval closes the connection. A huge `array_join` makes a node exit.

**Cause.** DataFusion's range analysis reaches `unreachable!`, and nothing turns a panic in planning into an error. The function does not check its allocation.

**Test.** `test_constant_time_plus_an_interval` is expected to fail.
