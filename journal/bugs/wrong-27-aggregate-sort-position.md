# WRONG-27: `ORDER BY 1` in an aggregate sorted by the table's first column

**Found by** a tester, which is a model, with `string_agg(x, ',' ORDER BY 1, x)`.

**Cause.** DataFusion reads a number there as a position. In PostgreSQL it is a constant. `listagg`, `max_by` and `array_agg(DISTINCT 5)` reach the same code.

**Fix.** Each such key gets parentheses, in which DataFusion reads an expression.

**Test.** `tests/sql/clause_evaluation.slt`.
