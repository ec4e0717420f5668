# WRONG-27: syntax of expressions was accepted and ignored or misread

**Found by** testers, which are models, and by comparing similar syntax with PostgreSQL 18.

| Input | Cause | Now |
|---|---|---|
| `INTERVAL(0) '2.7 seconds'` | The parser skips the precision. | `0A000`, as the manual says of such a precision |
| `name 'x'` | The parser reads a column and an alias. | `0A000` |
| `FILTER`, `DISTINCT` or `ORDER BY` in a scalar function | DataFusion ignores them. | An error |
| `any_value(x ORDER BY …)` | DataFusion ignores the order. | The first value that is not NULL |
| `right(x, -2147483648)` | PostgreSQL's negation wraps around. | The whole text |
| A repeated field in `to_timestamp`; `DDD` with `MM`; `MS` with `US` | The last one won. | PostgreSQL's error or result |
| `extract(hour FROM TIME '24:00')` | The time became a timestamp. | 24 |
| `trim(BOTH FROM x)` (PROM-9) | The parser lacks it. | Accepted |

**Test.** `tests/sql/special_syntax.slt` and `tests/sql/extensions/conversions.slt`.

**Open,** not attempted, with expected failures in `python/tests/sql/test_known_query_bugs.py`: `::name` is not cut to 63 bytes, `substring(x FROM '2' FOR '3')` takes positions,
`~*` with `[[:ascii:]]` matches two more characters, and a deviation of floats that were cast to `numeric` has more digits than in PostgreSQL.
