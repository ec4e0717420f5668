# Trino's dialect

## Problem

Of 40 typical saved queries, PostgreSQL's dialect answered 17 alike, refused 12 and silently answered 11 otherwise. Stored Trino views had a safe
translation, but it was an allow-list over PostgreSQL's types: it refused 23 of the 40, and could not state a result's type, such as `varchar(3)`.

## Options

| Option | Result |
|---|---|
| Rewrite the text with SQLGlot | 18 of 40. A translator has no types, so it cannot know a quotient's scale or a value's zone |
| Extend the allow-list of views | Each construct needs a rule for each operand type in which the engines differ, and an omission is a wrong answer |
| **Give each value a Trino type, and each construct a rule of its own** | An omission is an error. Clauses, scopes and plans stay shared |

A rule derives Trino's type, and then calls PostgreSQL's rule wherever both compute the same. So sums, counts, comparisons, `date_trunc` and the
fields of a date reach the fused operators, the pruning and the caches in the form that those know. To keep that form, the Arrow type of a decimal
may have another precision than its Trino type until the result.

## Time zones

Trino keeps a zone in each value. A struct of an instant and a zone would have taken every `timestamptz` column off the fast paths. The zone is almost always
known at planning time: UTC for a column, the session's for the clock, a literal for `AT TIME ZONE`. So it is part of the type, and only
`at_timezone(x, column)`, parsed text, or a `coalesce` of two zones gives the struct. Its key for grouping and sorting is the instant.

## Lambdas and `TRY`

DataFusion has lambda nodes, but each of Shoal's rewrites that renumbers columns would have had to know their variables. Instead a body is a
serialised physical expression in a literal, and what it captures are ordinary arguments. `transform`, `filter` and `reduce` are the only kernels. The other
functions are definitions in SQL over those. `TRY` is a body without parameters, which is evaluated on halves of a batch until the failing rows are isolated.
The cost: a body that repeats an expression of `GROUP BY`, and not only its columns, is refused.

## Functions

About 100 functions work row by row on one dynamic value type, so that each is a few lines. Those that a dashboard applies to all rows are vectorised.

## What the comparison found

The first 1,560 generated queries had 29 silent differences, with six causes. None could be read in Trino's manual:

- `array || NULL` is NULL, and `array_intersect` has the order of the longer array.
- `date_format` rounds an instant to milliseconds, so 22:59:59.9996 is 23:00.
- `json_value` prints 2.5 as `2.5E0`.
- `(a, b) IN (constants)` is NULL whenever `a` or `b` is NULL, even if no row could match.
- A time in the year 12 has another offset. That stays, and the grammar no longer generates it.

Trino 434's `max_by(x, y, n)` returns NULL for values that are not NULL once another `x` is. Shoal does not copy that, and the grammar avoids it.

The next 14,000 had four more causes. The main one: `date_diff` counts months in the first value's zone up to milliseconds, but in UTC beyond them.

| Suite, through Trino's Python client | Agree | Both fail | Only Trino fails | Refused | Differ |
|---|---|---|---|---|---|
| 22,750 generated queries, of which 20,144 are distinct, in three session zones | 22,601 | 115 | 30 | 4 | 0 |
| TPC-H and TPC-DS at scale factor 0.1 | 121 | 0 | 0 | 0 | 0 |

These are the queries on which the differences were fixed, so they do not measure unseen ones.

## Cost of a panel

The mixed benchmark's 32 panels ran in both dialects, alternately on one warm node of a busy machine, with the median of three runs: 1,629 CPU-ms in Trino's and 1,529 in PostgreSQL's.
Two panels took 2.8 and 1.4 times as much, because their translation casts the argument of `avg` to `double`. With one text in both dialects they took 1.07 and 0.92 times.

The first version excluded NaN from `x >= 0` with `NOT isnan(x)`, and had a `floor` of its own. Two panels then took 1.5 times as much.
With `x <= Infinity`, which is evaluated on a column's codes, and the shared `floor`, both are under 1.15. The two changes were not measured separately.
