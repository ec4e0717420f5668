# PROM-9: valid queries failed

**Found by** two testers (models).

| Query | Cause | Fix |
|---|---|---|
| A struct field above `LIMIT`, beside a subquery | DataFusion's two rules that move field accesses lose columns | They are off. Scans read whole structs anyway |
| `LIMIT` or `OFFSET` of 2³² or more | A serialised limit has 32 bits | It filters on row numbers. A limit of 2⁶⁰ or more is dropped |
| `sum(100 / x) FILTER (WHERE x > 0) OVER (…)` | The argument was computed for all rows | It is computed under the filter |
| A subquery under `CASE WHEN jsonb_typeof(…) = …` | Only a test that cannot fail restricted the subquery | The test is repeated in a form that returns NULL instead of failing |
| The `USING` column of a full join, grouped by both tables' columns (`key_spellings.slt`) | Only a copied column was declared as dependent | A computed one depends on its operands |
| A condition above `OFFSET 0` | The limit was removed before conditions moved | It is removed afterwards |
| `IN ((SELECT …), …)`, `DISTINCT ON` keys in another order, `*` beside an alias of the same name, too few column names in `WITH`, rows as keys, an array as the default of `lead` | Limits of the parser and of DataFusion's planner | Each is respelled or converted |

**Test.** `tests/sql/clause_evaluation.slt`, `expression_names.slt` and `python/tests/sql/test_valid_queries.py`.

**What failed.** Repeating a fallible test unchanged made queries fail whose outer conditions had removed the offending rows.

`prom-9-set-returning-calls.md` has the queries with `unnest` and whole rows.
