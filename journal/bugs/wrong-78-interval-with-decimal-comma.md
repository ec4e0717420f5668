# WRONG-78: a decimal comma in an interval added whole seconds

**Found by** a tester (a model). `'00:00:01,500'` was `00:08:21`. It was a regression of `4fd7344`.

**Cause.** A comma separated parts, and a final number meant seconds even after a clock time.

**Fix.** A comma between digits and a bare number after a clock time are `22007`.

**Test.** The last record of `tests/sql/intervals.slt`.
