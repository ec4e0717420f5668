# Ordinary panels had no incremental state, or lost it

Found by a tester, which is a model (rows L3 and L7).

| How it showed | Cause | Fix |
|---|---|---|
| The latest event by `DISTINCT ON`, by a join with a grouped `max`, or below a join, cost each viewer a full run | Only a scan that ends in an aggregate or a top-N had a state, and a joined subquery's rows were part of its key | Any stage keeps its rows, and follows a subquery by key. The planner writes the first two as windows |
| So did a bound in the select list | The constant was part of the state's key | The rows between its values count as changed |
| With a `max` above `lag`, 13% of viewers were refused | The state above a window is one partition, which a failed subtraction discarded | Each group keeps its first 64 values |

[The design and its measurements](../incremental-shapes.md) have their own entry.

The tests are `test_windows_subqueries_and_bounds_cost_only_their_changed_keys` and `test_extremes_above_a_window_outlast_their_kept_values` in `test_incremental_queries.py`.

The costs: states that hold rows take more of their share of the cache, and a query whose rows exceed the limit wastes a first run before it is left to the cluster.
The partial state of a `numeric` sum has 12 more bytes. An extreme above a window that follows time, such as `min(event_at)`, still discards its state after 64 values have left.

Read but not reproduced: the cluster's graph, which a very large scan uses, may have a partial aggregate below a join. Its row counts cannot be subtracted, so such a stage now has no state.
