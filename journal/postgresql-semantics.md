# Giving DataFusion's SQL PostgreSQL's meaning

## Problem

DataFusion accepts PostgreSQL's syntax and answers differently: integers wrap, casts truncate, timestamps are nanoseconds, the session time zone is ignored, `to_char` echoes its pattern. A fix must survive plan serialisation, split into partial and final aggregation, and leave `column < constant` prunable.

## Options

1. **Analyzer rules on the logical plan.** Rejected after reading the planner, not built. DataFusion checks types while it plans, before any rule runs, and a rule that changes a type must rebuild every schema above it, while `Union` and `Values` keep theirs.
2. **A binder inside the SQL planner** (chosen). The planner's hooks cover operators and calls, so the syntax tree wraps every other construct in a marker call. Each node is bound once, with its operands' final types. The cost is that `UNION` and `VALUES` need a hook of their own: otherwise `x / 2` above `SELECT 1 UNION ALL SELECT 2.5` would be bound as integer division.

For aggregates, accumulators of our own turned out to be unnecessary. `sum` widens its argument until it cannot wrap, `avg` is `sum / count`, and a percentile is a function of `array_agg`. Their speed against dedicated accumulators has not been measured.

## What the comparison with PostgreSQL 18 found

The first run of the files in `tests/sql/` showed wrong answers that we had not expected:

- `EXCEPT ALL` and `INTERSECT ALL` ignored duplicate counts. Copies are now numbered before the join.
- With physical scalar subqueries turned off, which fragments require, a subquery of two rows was not an error. It now is.
- Row comparisons treated NULL as a value.
- In `ORDER BY x / 2`, an alias `x` hid the input column `x`.
- Our own mistake: a kernel's return type travels as a typed literal, and DataFusion's literals compare equal across time zones. `x::timestamp` and `x::timestamptz` were merged as one common subexpression.

## Constructs that the binder's hooks don't reach

A second comparison with PostgreSQL 18 found these. None of the fixes has been timed.

- **`JOIN … USING` merged nothing.** `SELECT * FROM z LEFT JOIN b USING (k)` returned `b.k`, because `b` sorts before `z`, and a full join returned NULL keys. We had listed only its time zone as a difference. Rewriting names in the syntax tree cannot expand `*` or `NATURAL`, so a real merged column is projected. The first version still lost to an outer query's column of the same name, which DataFusion prefers to an ambiguous inner one.
- **Sorts were removed below `array_agg`, and pushed into a union and then found insufficient.** One rule does both, and neither crosses a limit. A logical `LIMIT` of the largest value would turn the sort into a top-k, and dropping the plan's sanity check would only hide the second fault. So a physical limit without a bound is inserted before that rule and removed after it.
- **Interval and float keys** are rewritten in a pass over the logical plan. Option 1's objection doesn't apply, because no type changes. Grouping by a normalised interval would print `36:00:00` as `1 day 12:00:00`, so a group returns one of its own values.
- **A wrong guess:** we had listed "rows that aren't constructors compare NULLs as equal" as a difference. PostgreSQL does the same. The real fault was that `ROW(…)` was not treated as a constructor.

## A comparison by function

A third comparison ran about 700 expressions and small queries, written from PostgreSQL's list of
functions and clauses, on both servers. 103 had another value, such as `array_remove`, which removed
only the first occurrence, `encode(…, 'base64')`, which had no padding, and `0b101`, which was 0 with
an alias. After the fixes 22 remained, of which 4 were fixed later and the rest are documented.

- **Most fixes are definitions in SQL**, one row of a table each. A kernel for each would have been
  ten times the code.
- **Regular expressions.** Translating the syntax is enough to test for a match. To extract one,
  PostgreSQL takes the longest, so a second, anchored search with `MatchKind::All` extends the first.
  Mixed greedy and non-greedy patterns follow another rule again, and are refused.
- **Moving frames.** The two-stack queue for `sum` now holds the partial states of any aggregate,
  which fixed `stddev` and `corr` and made `string_agg` possible. It is slower per row; not measured.
- **Not fixed: a float sum that overflows.** Telling it from a sum of infinities takes a second
  aggregate in every query that sums floats.
- **Not fixed: `variance` in `numeric`.** Exact sums of squares are easy, but a result with 18
  fractional digits overflows for a column of epoch milliseconds, where the float is right to 15 digits.
