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
