# WRONG-14: nested `unnest` added NULL rows

**Found by** a tester, which is a model. `ARRAY(SELECT unnest(regexp_matches(note, '\d+', 'g')))` gave `{1234,56,NULL,NULL}`.

**Cause.** DataFusion unnests both levels in one operator, and pads the result to the length of any other array: the positions that record a subquery's order, or a second `unnest`.

**Fix.** The binder gives each level its own operator, which is PostgreSQL's evaluation.

**Test.** The first records of `tests/sql/clause_evaluation.slt`.
