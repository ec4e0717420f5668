# PROM-67: two refusals beside lateral subqueries (open)

**Found by** the differential generator at `127995a`, in 5 of 60,000 queries. No answer was wrong. No fix was tried.

| Seed and query | Error | Suspected cause |
|---|---|---|
| 10311: 2654. 10312: 2218. 10313: 6647, 16516 | `0A000`, "a volatile WITH query that reads an outer column" | Not reduced. It may share the cause of WRONG-82 |
| 10311: 12526 | `42000`, a duplicate field name | The decorrelation gives `sum(0.25)` and `sum(0.25::float8)` one name. `56bee1c` has it too |

**Test.** `test_lateral_subquery_reads_one_of_two_sums_of_equal_constants`, expected to fail. The first kind has none.
