# PROM-9: refusals and timeouts that the fixes of WRONG-5 and WRONG-17 added

**Found** by a tester (a model), before their release.

| Query | Cause | Fix |
|---|---|---|
| A recursive query that appends to `ARRAY[]::numeric[]` was `42000` | The cast took the narrowest type of its elements | In a recursive query it has 19 fractional digits |
| `gcd(id, '6000000000')` was `22P02` | An untyped argument was always `integer` | It is `bigint` beside one |
| `~ '^[[:print:]]{1,255}$'` took seconds | Each batch compiled the pattern | The last large pattern is kept, outside the memory pool |

**Test.** The records on `numeric[]` and `gcd` in `tests/sql/regressions.slt`, and `python/tests/sql/test_large_patterns.py`.

Three more have entries of their own: a sort key beside `unnest` (PROM-9), the name `id:1`, and a volatile group key (WRONG-4).
