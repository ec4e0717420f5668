# Expressions of BI tools on codes

## The problem

At `54bd82ca`, 15 panels that a model wrote without seeing the engine were profiled one at a time, with 26 further queries in the same styles.
Nearly every scan stage was fused. The time went to expressions that decoded each row inside the fused stage:

| Kind | Example | Cause |
|---|---|---|
| Functions of several columns | `type = 'delayed' OR remark LIKE '%x%'`, `a.region \|\| b.region` | Only a function of one column was evaluated on its domain |
| Labels | `CASE WHEN amount < 250 THEN 'Small' … END` | A string for each row, which was then encoded again |
| `coalesce(x, 0)` in a comparison | `amount + coalesce(adjustment, 0) <= 100` | Its scale differs by row, so it took 256 bits |
| `min` and `max` of strings | Tableau's `ATTR` | A comparison of strings for each row: 27% of that panel |
| `string_agg(DISTINCT x ORDER BY x)` | Looker's lists | Its order kept the stage from being fused |

## The changes

All figures are measured, in CPU ms on a busy machine. Panels are the means of one run of two rounds on three nodes, with the largest shipper. The other
queries read 4 million rows on one node, and have the better of two executions. Unchanged panels differ between runs by up to a third.

| Change | Query | Before | After | DuckDB on its own storage |
|---|---|--:|--:|--:|
| A function of several columns runs once for each combination of their codes | A key of two joined regions | 387 | 33 | 171 to 223 |
| The same | `CASE WHEN a.region = b.region` | 126 | 28 | 108 to 148 |
| Conditions are evaluated first, and count as columns of three codes. `OR` unites tests of codes | `looker_delay_reasons` | 1,109 | 537 | 974 |
| Comparisons of `NUMERIC` run in `Decimal128`. `min` and `max` drop rows by their codes | `tableau_custom_sql_receivables` | 1,043 | 236 | 540 |
| `DISTINCT` aggregates drop repeated codes, and may have their argument as their order | `string_agg` | 981 | 61 | 124 to 140 |
| `extract(epoch FROM a - b)` subtracts codes | A mean age with a parameter | 324 | 73 | 87 to 105 |
| A sum of `NUMERIC` adds 128-bit terms | Two means of durations in hours | 318 | 251 | 123 to 139 |
| Wide values in rows that a filter removed no longer end fusion | `stddev` of a decimal, with three other statistics | 357 | 278 | 240 |

The two changes in each panel's row were not measured apart. A `CASE` of short labels also no longer ends the operators on vectors above a shuffle, which no measured query isolates.

In a closed loop of 8 clients on 6 threads, with drawn shippers, 25 s answered 426, 394 and 414 queries before, and 640, 521 and 516 after, in alternating runs:
**1.36 times as many**. At most 4 queries of a run were not answered. The geometric mean of the 15 ratios to DuckDB fell from 1.06 to 0.84, and the worst from 1.89 to 1.68.

**The cost:** a condition of a `CASE` on coded columns runs on all rows, also those that an earlier branch takes. If it fails, the whole expression is evaluated again as before.

## What failed

Numeric division with its leading digits in 64 bits, and rounding without branches, gave 241 to 303 ms against 303 for a filter on a quotient. It was removed.
The kernel's time is spread over hundreds of instructions, which choose PostgreSQL's scale and pack the result for each row. Such a filter costs 2.5 times DuckDB's, which divides floats.

## The threads that do not compute

Call graphs of the `full` workload on three nodes, in one run, show no large part. Of the `runtime` threads, receiving from sockets has 10%, selecting row groups 7%,
copying memory 7%, clearing new pages 5%, `epoll_wait` 4%, decoding fragments 3% and futexes 3%. A guess that the copies were of large futures was not confirmed:
in a `portal` run, the largest callers were the `Timeout` and `Bytes::copy_from_slice` functions, and `Attempt::run` had 1%. Of `control`, the scheduler has 33%, `epoll_wait` 15% and dropping a query's plans 6%.
Nothing was changed there.

## Tests

`python/tests/sql/test_coded_expressions.py` compares seeded conditions, aggregates and quotients with DuckDB and with exact arithmetic. It catches ten planted bugs: a wrong
stride, merged conditions, a rounded operand, a lost disjunct, ranks or bits that outlive their dictionary, ranks of rows that are not selected, a lost NULL of a timestamp,
a term of a greater scale, and cleared selected rows. The rounded operand and the stale bits were missed at first, and each got cases of its own.
