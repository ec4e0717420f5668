# WRONG-58, PROM-42: more names that mean another column or are refused (open)

**Found by** a tester (a model), in the last fixes of name resolution. No fix was tried. The causes come from reading the code.

| Bug | Trigger | Cause |
|---|---|---|
| WRONG-58, also in `e546c42` | `catalog.namespace.table.column` in a subquery that has a table of that name, or `namespace.table.column` if any enclosing item has the namespace's name | `qualified_columns.rs` marks only names of three parts, and gives up if an item has that name |
| The same | `destination.city` in a subquery, where the outer table is `destination` and an inner table has a struct of that name | DataFusion tries the inner fields first |
| The same | `namespace.table.struct.field` beside an item with the struct's name | `field_names.rs` expects a table first |
| The same | `ROLLUP (1, 2)` of `t.n + 1` and `n + 1` | `Keys::is_same` compares their text |
| WRONG-58, which `e546c42` refused | `DISTINCT ON (k) k AS id, p.* … USING (k) ORDER BY k, id` ignores `id` | `remove_repeated_keys` takes the wildcard's `k` for the merged one |
| PROM-42, a regression | The first trigger in a join of two tables of one name | The table gets a namespace marker, and the column does not |
| The same | `t.*` and `unnest` over a `USING` join, sorted by a column of both tables | `project_keys` copies the bare name into the select list |

**Tests.** Expected failures in `python/tests/test_known_name_bugs.py`, for all but the third row.
