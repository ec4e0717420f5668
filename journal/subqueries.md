# Unnesting subqueries

## The problem

DataFusion decorrelates by pattern: it moves a correlated `WHERE` to the root of the subquery and
adds the condition's inner columns to each aggregate on the way. That is right only for `=` on a bare
column. A correlated `sum` by `at::date` was grouped by `at`, `HAVING` was lost or applied to the
wrong row, and `DISTINCT` kept duplicates. Other shapes, `LATERAL (… ORDER BY … LIMIT 1)` among them,
were refused with a dump of the plan, and one panicked.

## Options

| Option | Outcome |
|---|---|
| More guards around DataFusion's rules | Four modules did this already. A guard can only turn a wrong answer into a refusal. |
| Run the subquery for each outer row | Not built. It cannot be cut into stages. |
| Neumann and Kemper as published: join the domain at the leaves, then remove it where equalities allow | Not built. Removal needs equivalence classes, and DataFusion's inferred properties have been false before. |
| **The same algorithm with a lazy domain** | Chosen. Conditions move up, and the domain is joined only where one cannot pass. |

It runs once, before the analyser, from the outermost subquery inwards. So the outer rows of a subquery
are never correlated themselves, and can be materialised if two evaluations might differ.

## Decisions

- **The domain has one binary key,** in Arrow's row format. `IS NOT DISTINCT FROM` equates `0.0` and
  `-0.0`, which a subquery can tell apart, and one hash join cannot mix it with `=`.
- **An aggregate without keys has a default row** of constants, which projections fold and a false
  `HAVING` removes. `count(*)` thus needs a left join and a `CASE`, and no domain.
- **Row-by-row operators at the root run above the join.** `unnest`, lateral `VALUES` and
  `sum(x) / outer.total` need no domain.
- **`LIMIT` becomes `row_number() <= n`,** the form that the planner's top-per-key operator recognises.
- **Order is recorded in columns,** for `ARRAY(…)`, `string_agg` and `LIMIT`.
- **A reference is renamed in its field, not in its column.** The column is part of the generated name
  of every expression around it.

## Results

| Check | Result |
|---|---|
| The 121 TPC-H and TPC-DS plans at scale 0.05, against `5fd0dc3` | The same count of each join type and of scans in every plan, and no domain |
| PostgreSQL's `subselect` and `join` queries, with unnesting alone | 114 of 132 and 354 of 403 agree |

Speed was not measured.

## What went wrong

The first version passed 700 random queries, apart from five refusals. Queries written by hand, and
reading plans, then found these:

- For a subquery without `FROM`, the join with the domain was skipped, and its conditions with it.
- Moving `WHERE` below the join shrinks the domain, but DataFusion copies a condition on a key to the
  other input only from above the join. `c.id = 2` no longer pruned the inner table. Conditions on one
  column are now in both places.
- The domain included rows that a `CASE` excluded, and divided by zero for them.
- `random()` was evaluated once for equal parameters. A volatile subquery now gets a row number as a
  further parameter.
- The join lost the order of sorted outer rows, and a union that of its operands.

## Not done

- A work table can be read only once in an iteration, so a recursive term cannot have a domain.
- The SQL planner finds the name of an outer `USING` column ambiguous. Qualifying it in the syntax tree
  was tried, still failed to resolve, and was removed.
- `x < ALL (…)` is a nested-loop join. `min` and `max` would make it linear.
