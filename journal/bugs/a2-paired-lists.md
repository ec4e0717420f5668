# A2: an incremental query paired the elements of two lists wrongly

**Found** by a tester (a model). After a delete, `map(array_agg(k), array_agg(v))` had each key with another key's value.

**Cause.** A subtraction removes the first equal element from each list separately. It was chosen by the function's name.

**Fix.** `incremental/list_order.rs` allows it if an aggregate has one list, whose order SQL leaves open, or if only percentiles read the query's lists. Otherwise the affected partition is computed again.
Removing whole rows from all lists was rejected: lists with different filters have no common rows.

**The same mistake.** A consumer counted as determined if it had a percentile, whatever its other aggregates were. With an order-dependent one in `HAVING`, a stale row could stay. All must now be independent of order.
That was found by reading, and not reproduced. A top-N ignores removed rows that it lacks; that is right, as ties at its cutoff are not all kept and its input is deterministic.

**Test.** `tables/test_incremental_aggregates.py` compares 37 aggregates, alone and in pairs, with a node without caches, after deletes and after the range has moved back.

**Cost.** A panel with two visible lists recomputes a partition when it loses rows. A stage with two lists decodes the query's other stages once more in each run.
