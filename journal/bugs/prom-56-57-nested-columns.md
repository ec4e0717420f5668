# PROM-56 and PROM-57: distinct counts of rows, and recursion over nested columns, failed

**Found by** testers (models).

| Case | Cause | Fix |
|---|---|---|
| `count(DISTINCT (a, b))` of 10,000 rows was `53200` | The memory that DataFusion requests for nested values grows quadratically | It counts their sort keys. |
| The terms of a recursive query could not read different `uuid`, list, map or struct columns | Their field IDs differed | `remove_field_ids` clears them at every depth. |

**Test.** `python/tests/sql/test_nested_columns.py`.
