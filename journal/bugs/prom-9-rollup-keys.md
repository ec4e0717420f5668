# PROM-9: two kinds of `ROLLUP` key are refused (open)

**Found by** a developer (a model), in a comparison with PostgreSQL 18. Both get `42000`, as at `e546c42`. No fix was tried.

| Query | Likely cause | What works |
|---|---|---|
| `SELECT id + (WITH c AS (…) SELECT …) … GROUP BY ROLLUP (1)`, materialised or not | The item is copied into the key, and the two copies' plans differ | The item's alias as the key, or a plain `GROUP BY 1` |
| `SELECT id … FROM o LEFT JOIN e USING (id) GROUP BY ROLLUP (o.id)`, of an `int` and a `bigint` | The merged column is a cast of the key, not a copy | Equal types, or a plain `GROUP BY o.id` |

**Tests.** `test_rollup_key_contains_a_with_query` and `test_widened_using_column_is_selected_under_rollup_of_its_source`, expected to fail.
