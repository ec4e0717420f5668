# One binder instead of markers around `SqlToRel`

## Problem

At `7cca302`, 23 passes over the syntax tree steered DataFusion's `SqlToRel` with 59 marker functions and aliases.
Names and grouping keys were matched by spelling, before types existed. Each fix added a pass, and the passes interacted:
`*` selected a struct instead of its fields, `n + 1` and `(n + 1)::int` were two keys, and a dozen valid constructs were refused.

## Decision

`bind` descends once from the syntax tree to a `LogicalPlan`. It was written beside the old path and selected by an environment variable.
Its first run failed 29 of the 1,357 records of `tests/sql` and 1 of the 99 TPC-DS queries. `73f3cd2` deleted the old path.

| Question | Choice | Rejected |
|---|---|---|
| Column names | A unique qualifier for each `FROM` item, and `name#n` counted within each `SELECT`. A subquery's names end with one `@` for each level | One counter for the statement. A repeated subquery would no longer equal itself, so it could not be a grouping key, and equal fragments of different queries would have different cache keys |
| Keys | An index into the select items and hidden targets, as in PostgreSQL | Expression equality alone: `SELECT k, k … GROUP BY ROLLUP (1, 2)` has two keys |
| Expressions that bind alike but differ in PostgreSQL, such as `mod(n, 2)` and `n % 2` | With grouping sets only, an alias records the spelling until keys are matched | A second expression tree beside DataFusion's |
| `USING` columns, fields of `unnest` | Expressions of the underlying columns | Projected columns, which needed declared dependencies to be grouped |
| A whole row above an outer join | A presence column, added after the `SELECT` is bound if a row was read | One for every padded item, which would change each outer join's plan |
| `WITH` | Each reference binds as a scan. Afterwards the plan decides between materialising and inlining | Deciding from the text, which cannot see into views |
| Volatile calls | Numbered when bound, and projected by `optimize` | Projecting in the binder: a join condition has no operator with its pairs of rows |
| Describe | One pass infers parameter types, and a second finds the result's columns | Replanning until no type changes |
| Row policies | The resolver may supply a query that replaces a table, below `OFFSET 0` | Separate filters and masks |

Only the chosen options were built; the others were rejected by the counterexamples above.

No resolver supplies a row policy yet. Its `OFFSET 0` keeps a failing condition from revealing a hidden row, but it also stops pruning
by the query's conditions: those that cannot fail should pass it.

## What went wrong

- Selecting a column no longer renames it, so a projection between a sort and a window disappeared. DataFusion's `TopKAggregation` then limited
  an aggregate below `count(*) OVER ()`, because it follows a name through any operator that keeps its rows. The rule is gone. No benchmark template had used it.
- Computed keys were first named after their aliases, which would have given two panels that differ only in an alias different cache keys. They are `key#n`.
- Qualifiers such as `orders#2` appear in the display names of aggregates, which kept two equal subqueries from sharing a stage.

## Plans

`EXPLAIN` of the dashboard, join and analyst templates on a lake of 600,000 shipments had the same stages, joins and scans as at `7cca302`,
and mostly fewer projections. The exception is `above_scalar_subquery`: its comparison with an average is a filter above an outer join,
where it was the condition of an inner one. CPU time was not compared.

## Build time and CPU

At `c945595`, a clean release build took 4 min 49 s and 86 CPU-minutes on 32 cores, beside a debug build of 73 s.

The mixed benchmark ran alternately with `7cca302`, beside tests: 6 million shipments, three nodes of 4 threads, 1,000 queries a
minute for 40 s, no fault. All queries were answered, and 100 answers of each run matched DuckDB.

| CPU ms a query | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `7cca302` | 92.2 | 94.9 | 97.6 |
| `c945595` | 94.7 | 94.4 | 90.2 |

One regression is open. 60 `WITH` queries that each add 110 terms got `57014` after 14 s at a `statement_timeout` of 1 s, against
1.1 s before. A stack sample was in DataFusion's `TypeCoercion`, which checks no deadline. The binder already knows every type, so
the fix is to apply that rule to one operator at a time, or to drop it.
