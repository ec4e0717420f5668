# WRONG-15: `INTERSECT ALL` and `EXCEPT ALL` ignored duplicates

**Found by** a tester, which is a model, with `DISTINCT ON` in the left operand.

**Cause.** The binder inferred `ALL` from the absence of a `Distinct` operator on the left. Also, `DISTINCT` ran before the operands were converted, so a `bigint` operand beside a `real` one kept duplicates.

**Fix.** A left operand of `ALL` that may be distinct is a derived table, each operand of these operations is bound by itself, and duplicates are removed after the conversion.

**Test.** `tests/sql/clause_evaluation.slt`, "INTERSECT and EXCEPT".
