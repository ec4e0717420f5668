# PROM-9: valid queries with functions that return rows failed

**Found** by testers (models).

| Query | Cause | Fix |
|---|---|---|
| A sort key that is no output column beside `unnest`; a column beside a nested call | DataFusion drops the column when it unnests | A hidden select item keeps it |
| `unnest` with `DISTINCT ON` | DataFusion did not unnest there. With aggregates or windows it unnested first, and so lost rows that PostgreSQL returns | As in PostgreSQL, a sorted query whose keys return no rows is filtered first, by a row number. Any other is expanded first |
| The same array twice in `unnest` | Equal arrays had one name | They are numbered |
| `json_each(row_to_json(t))` in `FROM`; `to_jsonb(t.*)` | The binder did not see the earlier items, and macros took no wildcard | It records the item's schema |
| `e` beside `e.value` | The function's column had only one name | It has a hidden copy if the statement uses both |

**Test.** `tests/sql/set_returning.slt`.

**Still open,** in `python/tests/sql/test_known_set_returning_bugs.py`. Each needs the input's column names while the syntax tree is rewritten, or a second window level.
