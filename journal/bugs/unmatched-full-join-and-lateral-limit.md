# `FULL JOIN … ON false` and `LIMIT` above a lateral left join timed out

**Found** by a tester (a model) and by the replay of PostgreSQL's regression queries.

**Cause.** The full join was a nested loop over all pairs. The optimiser moved the limit to the left input of the lateral join, but not to the copy
of that input from which the subquery is computed.

**Fix.** `full_joins.rs` rewrites the join to a union of its padded inputs. A limit of up to 65,535 rows directly above a lateral left join is repeated
on its left input before that is copied.

`m6-quadratic-joins.md` has the other joins without an equality, and a limit above a filter.

**Test.** `python/tests/sql/test_relational_rewrites.py`.
