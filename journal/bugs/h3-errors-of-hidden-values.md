# H3: errors quoted hidden and ungranted values

**Found** by a tester (a model), in four forms.

| Form | Cause | Fix |
|---|---|---|
| `(ARRAY[1])[card] = 1` quoted a hidden card | `array_element` was on a list of functions that cannot fail | No function, pattern or nested value crosses the barrier: `is_plain_expr` allows comparisons of columns and constants alone |
| `name <> '' AND name::int = 1` quoted a mask's lookup table | The barrier was below the masks, whose outer join became an inner one | A mask with a subquery has a barrier above it |
| A failed conversion of a file's value quoted it | The scan runs before any policy | The error names the column and the types. It does so for all users, who share loads |
| A rejected statement kept a repeated error after a revocation | Its row required no grants | It requires all that its user had |

**The same mistake.** The distributed planner runs after the barrier is gone. It reordered a user's join, whatever its keys, before the inner join of a policy's scalar subquery, and moved aggregates below it by the same list.
With a subquery in a policy, it now moves only plain expressions.

**Test.** `security/test_policy_barrier.py`.

**Cost.** Under a row filter, `LIKE 'a%'`, `lower(x) = …` and conditions on a struct's field no longer prune files. A user's own `OFFSET 0` holds them back too, as in PostgreSQL.
A mask with a subquery gets the coarser plans that such filters had. The cost to the portal's panels has not been measured yet.
