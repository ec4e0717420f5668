# WRONG-57: merged columns of `USING` in `ORDER BY` and `DISTINCT ON`

**Found** by a tester (a model).

| Case | Cause | Fix |
|---|---|---|
| `SELECT *, p.id` lost a column beside `unnest` and a hidden sort key. | The added outer `SELECT *` hid the keys of the inner join again. | The finished query no longer lists them. |
| `DISTINCT ON (id) o.* … USING (id) ORDER BY id` was refused. | One clause meant the merged column, the other `o.id`. | Both mean `o.id`. |
| Two sort keys that are subqueries counted as one. | `id` inside one was taken for `o.id`. | Such keys must have equal names. |

**Still open,** with no fix tried for lack of time. In an aggregate or a window of `ORDER BY`, `id` means the output column `q.id`, not the merged one.
Two rare uses of outer columns are refused since the fixes of lateral scopes and column names. Undoing those would bring back wrong answers.

**Test.** `tests/sql/repeated_keys.slt`, `set_returning.slt` and, expected to fail, `python/tests/test_known_name_bugs.py`. **Cost.** None.
