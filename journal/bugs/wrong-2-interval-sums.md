# WRONG-2: `sum` and `avg` of intervals wrapped around

**Found by** a tester, which is a model. `avg(arrived_at - departed_at)` of 300,000 trips was `-00:25:19.146912` for `16:39:30`.

**Cause.** The binder handed intervals to DataFusion's `sum`, which wraps in each field. Arrow's time field has 64 bits of
nanoseconds, or 292 years, where PostgreSQL's has microseconds.

**Fix.** The three fields are summed in one 256-bit number, with 40 spare bits each, and `avg` divides that sum. A sum outside
PostgreSQL's range is `22003`.

An error for a total of over 292 years would have failed ordinary queries, and moving the excess into the days would have changed the
text, `extract(hour …)` and additions across a change of the clock. So `IntervalFields` stores each 106,751 days of a time field in the
days, and counts these carries in the three digits below a microsecond, which were always zero. Every kernel, literal and encoder
converts through it. Saved results keep their format. Flight SQL, whose type cannot hold such a time field, sends an interval of the
same length in days.

**Test.** The last records of `tests/sql/intervals.slt`: totals, groups, filters, moving frames, and arithmetic on the results.

**Cost.** A group's sum takes 32 bytes instead of 16.
