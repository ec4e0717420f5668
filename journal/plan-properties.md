# Which claims about rows a plan may rely on

## The problem

Each DataFusion operator claims orderings, unique keys, constants and ranges for its output. The optimiser removes,
reverses and moves sorts on those claims. So do two operators while they run: a sort skips what its input claims, and an
aggregate ends a group when a claimed key changes. Eleven reduced queries gave wrong rows or errors, although five
earlier workarounds had each dealt with one false claim.

| Claim | Why it is false |
|---|---|
| A hash join is sorted by its probe side, then its build side | Probe rows can tie, or have no order at all. |
| A projection keeps its input's keys | Their indexes are not updated. |
| A running `max`, or a moving `count`, is sorted | The first starts with NULL, and the second falls. |
| After `x = 0`, `x` is constant | `-0` passes the filter. |
| A filter and a file's bounds make a column constant | True, but only the driver has the bounds. A worker derives all claims again. |
| A window can be evaluated backwards | Not `array_agg`, `string_agg` or a sum of floats. |

## Options

| Option | Outcome |
|---|---|
| One more workaround for each claim | Not built. Only a rare query finds each, and the wrappers in the binder cannot reach operators that unnesting or splitting add later. |
| An operator that drops the claims above each operator that makes false ones | Not built. It would sit above every filter and projection, where fusion and the splitter match patterns. |
| Trust one inference, and hide the others from whatever acts on them | Chosen |

The trusted inference is that rows stay as a sort left them, through filters, projections, limits and windows that pass
its keys on. It takes two steps:

1. `PlaceSorts` replaces `EnsureRequirements`. It adds each required sort that the trusted ordering does not cover, and
   removes none. Four other rules that read orderings are gone.
2. When a worker decodes a fragment, it puts a barrier below each sort or aggregate that would act on a claim. The barrier
   claims only the trusted keys. The driver's optimiser cannot do this: the splitter swaps a join's inputs afterwards,
   which is what made the claim in the join of two sorted inputs.

This replaced all five workarounds. Its cost is one more sort where two windows have opposite orders or a series is
sorted. We did not time that. A sort that the trusted ordering covers is still skipped, at run time.

## The check

`--test-switch check-claims` tests every claim of every operator of a fragment on its rows. A false claim that an answer
depends on fails the query: the trusted ordering, a barrier's ordering, an aggregate's own key and a scan's ranges. Any
other is a warning, because it is false in ordinary queries: `SELECT count(*), k … GROUP BY k` claims that the count is
unique. The SQL tests log false keys, orderings, constants, equalities and ranges, and no false trusted claim.

The functional dependencies of logical plans have no rows to check. The SQL planner no longer sees them. Four optimiser
rules still read them, after those of aggregates are corrected.

## What else turned up

| Found by | Defect |
|---|---|
| Reading the rules that use orderings | `ORDER BY max(v) LIMIT 1` kept one group below `count(*) OVER ()`, which then gave 1. |
| Reading the users of dependencies | The SQL planner adds every column that the group keys seem to determine to `GROUP BY`. A false dependency split the groups. |
| The generator | A daily series ended at a midnight that the zone skips. |
| The generator | `DISTINCT ON (c)` meant the outer query's `c` if two inputs had that name. |
| The generator | An `=` that a later pass moved into a join on `IS NOT DISTINCT FROM` became one of its keys, and matched two NULLs. It appeared once in about 100,000 queries. |
| The generator | An aggregate combined two claimed orders into a third, which DataFusion's own check then rejected. |
| The generator | Refusals: two orders of `string_agg`, a join key with the name of a group key, `ANY ((…) UNION (…))`, a correlated subquery in a nested full join, a window above correlated grouping sets of floats |

## The generator's reference

It was DuckDB, whose own faults raised about one false alarm in 30,000 queries. It is now PostgreSQL, which has
limits. It plans a full join only with an equality between the sides, so it gets an extra one that is always true. And with
`EXCLUDE TIES`, its `first_value` and `last_value` can return the current row from a frame that does not contain it. Shoal
follows the definition of the frame, and the generator avoids that combination. It also avoids grouping sets of `k` and
`k % 4`: PostgreSQL's answer for a subquery that reads `k % 4` changes when `OFFSET 0` is added, and then equals Shoal's.

## Wrong guesses

- `series_join_loses_sort` looked like a fault of series. It was the join's claim, with the series as the build side.
- The first `PlaceSorts` sorted only for windows and aggregates. `ASOF JOIN` requires an order too.
- Hiding all dependencies from the SQL planner broke `USING`, for which the binder declares true ones.
- One new record expected a window to keep the order of a subquery that is sorted by the partition key, descending.
  PostgreSQL sorts that again, so its answer was only one of several.
