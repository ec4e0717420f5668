# CRASH-11 and CRASH-15: `ALL`, `NOT IN` and `EXISTS` under `OR` took quadratic time

**Found by** the query generator, and by two testers (models). A correlated `> ALL` over 300,000 rows never ended, nor did `NOT IN` with a key that 30% of the rows share.

**Cause.** A join on an inequality tests each pair of rows. A mark join and a null-aware join list each matching pair.

**Fix.** `unnesting/candidates.rs` groups the subquery's rows first. An ordering keeps the extreme value and one NULL for each value of the correlated expressions, and the others keep distinct rows.

**Test.** `python/tests/sql/test_plan_growth.py`, and `tests/sql/clause_evaluation.slt` for NULLs and NaN.

**Cost.** One more aggregate in such queries, also if the keys are unique. `m6-quadratic-joins.md` has the joins on inequalities.
