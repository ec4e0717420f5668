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

## The documented differences

A list of differences in the manual does not make their answers right, so each was matched or refused.

### `numeric`

PostgreSQL selects a scale for each value. Arrow has one for a column.

| Option | Outcome |
|---|---|
| Round everything to 18 digits (the first version) | `10 / 3.0` had two digits too many, `1 / 3.0` two too few, and `1e-10 / 3e10` was 0. |
| `Decimal256(76, 38)` | Not built. Every average would reach clients in a type that fewer Arrow libraries read, and comparisons with it would run in 256 bits. |
| PostgreSQL's rounding, stored with 20 digits | Equal to PostgreSQL for quotients from 0.0001, but `sum(bigint) / count(*)` overflowed from 10¹⁸. |
| The same, with 19 digits where the first operand is a `bigint` (chosen) | Such a quotient under 1 lacks PostgreSQL's 20th digit. |

With 20 digits throughout, 1,851 of 1,950 random quotients, roots, logarithms, powers and variances
equalled PostgreSQL's. The others were rounded at the column's scale or refused as out of range.
The price of `exp`, `power` and `variance` in `numeric` is range: `exp(x)` at -30 and the variance of
epoch milliseconds over a year were floats with 15 correct digits, and are now errors.

Two refusals were wrong steps, because they lost ordinary queries: the cast of a quotient to text, and
every array of arrays. The first now evaluates the operation straight to text, with each value's scale.
The second is refused only in the functions that differ.

### Floats

We had believed that detecting overflow in a sum needs a second aggregate. One bit for each group is
enough: whether any input was not finite. A partial state is checked when it is emitted and then counts
as input, so states keep their layout. A fused scan gives up on a sum that is not finite, so a column
that holds NaN is summed on the slower path.

The comparison also found NaNs with a sign bit, which Arrow sorts first: from `-x`, from a sum of both
infinities, and from files. `x > 0` was false for them.

### Groups of regular expressions

The match is now divided as PostgreSQL divides it, with one automaton for each part. The first version
differed on 45 of 1,000 random patterns, because `(x)+` kept groups of earlier iterations; then on none.

### Memory and time

A limit of 256 MiB for each call was not enough. On a node with a limit of 1 GiB:

| Query | With that limit alone | Remedy | With it |
|---|---|---|---|
| Twelve `repeat('x', 200000000)` joined by `\|\|` | 20 GB and 277 s, in the optimiser | Constants over 32 KiB are not folded | 0.5 GB, 0.5 s |
| `repeat('x', 200000)` beside 8,192 rows | 1.7 GB | The same | 0.1 GB |
| `concat` of twelve such values that depend on a column | 2.6 GB | A call compares its size with the free memory | 1.1 GB, so it now needs twice its size |

A long literal in the query's text is still repeated for each row of a batch without a check.

The planning timeout is cooperative. With a timeout of 1 s, a join of 300 tables stopped after 1.0 s,
but a chain of 4,000 `OR`s after 5.2 s.

## PostgreSQL's regression queries

`shoal_conformance` runs seven of PostgreSQL's regression files, with 18.6 as the oracle, on one node.

| After | Agree | Refused | Answered although PostgreSQL refuses | Different | Internal error or plan in the message |
|---|---|---|---|---|---|
| `5fd0dc3` | 935 | 231 | 12 | 15 | 105 |
| Frames, grouping sets, `WITH` scopes, whole rows and explicit sorts | 1,046 | 120 | 12 | 16 | 112 |
| [Unnesting](subqueries.md) | 1,145 | 112 | 17 | 20 | 3 |
| Outer aggregates, row subqueries, `USING … AS` and the scalar functions | 1,176 | 83 | 21 | 16 | 0 |

The middle rows come from an earlier recording, which had four more queries.

**The oracle can be wrong.** The files are newer than the server, and 11 join queries test fixes that it
lacks. Three more queries end its connection. DuckDB as a second opinion confirmed Shoal on nine of the
11 and differed on two; the suite's own expected output settled those in Shoal's favour. So the harness
has no automatic arbiter, and the 16 differences stay in its count.

### Frames

| Option | Outcome |
|---|---|
| One kernel of our own for every frame | Not chosen: it holds a whole partition, where DataFusion's operator streams. |
| Rewrite `EXCLUDE` as a difference of two frames | Not built: `min` and `first_value` have no inverse, and that of a float sum is inexact. |
| Widen the key until no bound overflows, and use the kernel only for what remains (chosen) | Exclusions, days in a zone, infinite offsets and column arguments take the kernel. |

A frame with an exclusion is three ranges whose limits only advance, so the kernel reuses the two-stack
queue three times. An integer `RANGE` key is now compared as a decimal. Neither has been timed.

### Names

- **Colliding aggregates.** DataFusion names a call after its arguments, and omits subqueries and some
  parentheses. Only an argument whose name another expression already has gets an alias.
- **`t.*` above an outer join** must be NULL for a padded row and not for a row of NULLs, so the table
  gets a hidden constant column. A bare `t` may be an ordinary column, which the syntax does not show,
  so it gets no such column and is refused there.
- **Aggregates of outer columns.** We had believed that they needed a planner of our own. It is enough
  to replace the call with an outer reference, and to put the call beside the subquery as an unused operand.
- **Two wrong steps.** Giving every selected column an alias, to name outer columns, made four queries
  ambiguous and was removed. A materialised `WITH` query that reads the enclosing recursive one became a
  stage with an empty work table; such a query now stays inline.
