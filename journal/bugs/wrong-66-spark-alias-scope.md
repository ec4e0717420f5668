# WRONG-66: aliases in Spark views had the wrong scope

**Found** by a tester (a model), against Spark 4.3.

| Query | Cause | Fix |
|---|---|---|
| `SELECT k + 1 AS k … GROUP BY k + 1 HAVING k + 1 > 3` added twice | An earlier fix replaced aliases also inside a group key | An expression that equals a key is kept |
| `(SELECT 5 AS k, k + 1)` read an outer `k` | Spark prefers the lateral alias to an outer column | The binder refuses such a name (`0A000`) unless its own `FROM` has it |

**Test.** `python/tests/sql/test_view_semantics.py` and `test_views.py`. **Cost.** None.
