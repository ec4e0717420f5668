# Pruning by a join's key range left partial groups

**Found by** a tester (a model), as a regression of `fef92c1c`. A join to `SELECT order_id, sum(km) / (max(hour) - min(hour)) … GROUP BY 1` failed with 22012,
although the subquery alone succeeded. So did a correlated subquery, a `HAVING` and a window. No wrong rows were seen.

**Cause.** `prune_input` dropped whole files below aggregates and windows. A key outside the range, or NULL, that had rows in both a kept and a dropped file
formed a partial group. The join dropped that group only after the expressions above the aggregate had run on it.

**Fix.** If an aggregate or a window lies between the scan and the join, a filter on the range follows the pruned scan. Each group is then complete or absent.

**Leads ruled out, by reading.**

| Rewrite | Why it has no such rows |
|---|---|
| Pruning below another join | Keys pass to the second input only of a join that drops the unmatched rows of both, so no row is newly padded with NULL |
| Bloom filters and semi joins below windows | They decide by the key, so they keep or drop a whole partition |
| `ScanFilter`, which may skip only some rows of a key | `trace_column` passes only filters, projections and joins |
| A prefix of the files below `GROUP BY` | It already filters the rows by its threshold. The prefix of the rows stays above every aggregate |
| Ranks instead of self joins | The rank reads exactly the aggregate's rows, and all other conditions follow it |
| Window totals, and distinct rows before a distinct sum | Their expressions read the same values as before |

**Test.** `test_pruning_by_join_keys_leaves_no_partial_group` in `python/tests/sql/test_latest_rows.py`. A first version on small tables passed without the fix: it forced the rewrites and filtered the key itself.

**Cost.** One range test for each row of such a scan, whose cached results now depend on the range. It was not measured.
