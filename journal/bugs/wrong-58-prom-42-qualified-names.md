# WRONG-58, PROM-42: more names meant another column or were refused

**Found by** a tester (a model), in earlier fixes of name resolution.

| Trigger | Cause | Fix |
|---|---|---|
| `destination.city` in a subquery, where the outer table is `destination` and an inner table has a column of that name | DataFusion tries the inner column's fields first | `syntax/outer_names.rs` finds the `FROM` item by PostgreSQL's scope rules, and the binder reads its schema. Spark and Trino views are unchanged |
| `catalog.namespace.table.column` beside another table of that name, or `namespace.table.column` beside an item with the namespace's name | `qualified_columns.rs` skipped both | It marks them |
| `namespace.table.struct.field` beside an item with the struct's name | `field_names.rs` expected the table first | It looks for the table |
| `ROLLUP (1, 2)` of `t.n + 1` and `n + 1` | The keys were compared as text | Grouping sets and sort keys share `Spelling`. The binder compares merged columns |
| `DISTINCT ON (k) k AS id, p.* … USING (k) ORDER BY k, id` ignored `id` | The wildcard's `k` was taken for the merged one | They are different keys |
| `t.*` and `unnest` over a `USING` join, sorted by a column of both tables | The bare name was bound before the wildcard's column replaced it | It is bound only if it is used |
| A `ROLLUP` of 20 keys that contain each other exceeded the size limit (PROM-9) | Each key carried all earlier ones | A key is not compared with its arithmetic operands |

**What failed.** Where two keys of `DISTINCT ON` may be one column, the one that `ORDER BY` lacks is inserted there. Doing that unconditionally overrode the direction of `ORDER BY k, 1 DESC`.
A comparison of about 7,600 generated queries with PostgreSQL 18 showed it.

**Test.** `python/tests/sql/test_name_resolution.py`.

**Cost.** In that comparison no valid query got worse. 58 that PostgreSQL refuses are now answered, most of them a `DISTINCT ON` beside `unnest` whose keys do not start the `ORDER BY`.
