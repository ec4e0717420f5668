# WRONG-57: merged columns of `USING` in `ORDER BY` and `DISTINCT ON`

**Found** by a tester (a model).

| Case | Cause | Fix |
|---|---|---|
| `SELECT *, p.id` lost a column beside `unnest` and a hidden sort key. | The added outer `SELECT *` hid the keys of the inner join again. | The finished query no longer lists them. |
| `DISTINCT ON (id) o.* … USING (id) ORDER BY id` was refused. | One clause meant the merged column, the other `o.id`. | Both mean `o.id`. |
| Two sort keys that are subqueries counted as one. | `id` inside one was taken for `o.id`. | Such keys must have equal names. |
| `ORDER BY count(id)` read the output column `q.id`. | DataFusion resolves an ambiguous name against the select list. | The binder takes the merged column. |
| A lateral function in a sort key's subquery was refused (PROM-9). | That subquery did not count as nested. | It gets its own scope. |
| `SELECT *, t.id, 1 AS id` with an outer `t` was refused (PROM-9). | The numbered alias of `t.id` was not recognised. | The number is ignored. |
| `ROLLUP (o.id) ORDER BY grouping(o.id)` was refused (PROM-9). | Only the group key became the merged column. | The sort key does too. |

**Still open,** with no fix tried: `SELECT id … FULL JOIN … USING (id) GROUP BY o.id, p.id` is refused. `test_known_name_bugs.py` shows it.

**Test.** `tests/sql/repeated_keys.slt`, `set_returning.slt` and `python/tests/sql/test_name_resolution.py`. **Cost.** None.
