# WRONG-50: a key beside a set-returning function no longer meant the output column

**Found** by a tester (a model), in the fixes for `unnest` and for column names.

| Cause | Fix |
|---|---|
| A sort key that was copied into the select list meant an input column. | The binder prefers the column of a table whose wildcard is selected. |
| A column that only `DISTINCT ON` named got a numbered alias. | It keeps its name. |
| `e AS value … GROUP BY value` made the function's column two columns. | A key that names an output column does not count as a use. |

**Test.** `tests/sql/set_returning.slt`. **Cost.** None.
