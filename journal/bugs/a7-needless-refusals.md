# A7: two needless errors of Trino's dialect

**Found** by testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The pattern `\{2}+` was refused as possessive | The check looked back for a brace, escaped or not | It tracks whether a count is open | `test_escaped_brace_starts_no_possessive_quantifier` |
| `INSERT … SELECT` of a temporary table's `interval` failed | The dialect reads PostgreSQL's interval as text, and refused text for the column | Such a column accepts text | `test_trinos_dialect_copies_an_interval_of_postgres` |

**Cost.** None.
