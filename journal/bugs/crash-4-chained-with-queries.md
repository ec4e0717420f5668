# CRASH-4: expressions doubled at each step of a chain of `WITH` queries

**Found by** a tester, which is a model. An aggregate or a filter over 25 to 36 steps that each read a column twice took a node past its memory limit.

**Cause.** Rewrites replaced a column with its definition at every step: aggregation before a join, percentiles, the predicate before a gather, and DataFusion's logical and physical filter pushdown.
Its move of a top-n below a join did the same, which `ORDER BY … LIMIT` over the chain showed.

**Fix.** Each stops once the expression is large. The physical filter pushdown is off: no scan takes a filter from it.

**Test.** `python/tests/sql/test_plan_growth.py`.

**Cost.** A condition that would grow by over 256 nodes in one step stays above that step. The other conditions still move.

**Also.** The rule that turns outer joins into inner ones inlined nested subqueries without aliases in the same way. It now skips such a filter. `python/tests/sql/test_chained_queries.py` runs chains
of 36 steps on a node, below filters, aggregates, joins and sorts.

**A regression.** Pruning files by a join's small input (`bb4e9b1c`) inlined select lists once more, in `catalog/join_pruning.rs`. Its conditions are now bounded too.
The suspects were two later commits that had changed the optimiser's rules; a search for every substitution of columns found it. The tests now have joins and subqueries of each kind above a chain.
