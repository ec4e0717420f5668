# PROM-67: refusals beside lateral subqueries

**Found by** the differential generator at `127995a`, in 5 of 60,000 queries. No answer was wrong.

| Seed and query | Error | Cause | Fix |
|---|---|---|---|
| 10311: 2654. 10312: 2218. 10313: 6647 | `0A000`, "a volatile WITH query that reads an outer column" | WRONG-82 copied a volatile `WITH` query into a correlated subquery | That of WRONG-82 |
| 10313: 16516 | The same | Each volatile call in a correlated subquery counted as a reference to the outer row, even in an uncorrelated `WITH` query | `unnesting/ctes.rs` first moves such a query to the root |
| 10311: 12526 | `42000`, a duplicate field name | A name omits casts, and the binder did not register bare literals. So `sum(0.25), sum(0.25::float8)` failed in any query | `Binder::distinguish_literals` |

A volatile `WITH` query that does read an outer column is still refused, as the manual says.

**Tests.** `materialized_ctes.slt` and `expression_names.slt` in `tests/sql`. **Cost.** One more pass over a plan with subqueries.
