# A policy with a window function denied its table

**Found** by a tester (a model), as a lead. `row_number()` in a filter's subquery, as for a user's latest entitlement, counted as an expression that can fail. A frame with `EXCLUDE` was refused at the start.

**Cause.** Every window call was unknown to the test of fallibility, and the check of a policy's text lacked the rewrite that parses `EXCLUDE`.

**Fix.** The rankings and the infallible aggregates pass if their frame has no offset. Their arguments and keys are checked as before.

**Test.** `security/test_policy_errors.py`.

## The design review's other leads

| Lead | Outcome |
|---|---|
| Forwarded `EXPLAIN`, describe and planning errors | Fixed with [H2](h2-forwarded-grants.md) |
| The other functions on the list, and the scan's conversions | Fixed with [H3](h3-errors-of-hidden-values.md) |
| `RENAME` and `CREATE OR REPLACE` of a policy's former table | Fixed with H4 |
| A policy's own sources skip the test of identity | Intended: a policy reads them without grants or policies, and its user cannot write them under any name |
| Any change of a policy withholds all of its user's results | Documented, and kept: it only withholds |
