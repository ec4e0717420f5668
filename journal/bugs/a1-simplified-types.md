# A1: a product with a decimal zero corrupted the other branches of a CASE

**Found** by a tester (a model). `sum(CASE WHEN exempt THEN coalesce(amount, 0) * 0.00 ELSE amount * 0.19 END)` was 57.00 instead of 19.57.

**Cause.** DataFusion's simplifier replaces `x * 0` with its literal, whose type is `Decimal128(2, 2)`. `CASE` takes its first branch's type, and casts the others to it.

**Audit.** In DataFusion 56.1 the rules that return an operand, or a zero of an operand's type, are those of `*`, `/`, `%`, `&`, `|`, `^`, `<<` and `>>`.
Only `x * 1` and `x / 1` cast their result. The rules of `AND`, `OR` and `CASE` choose among operands of one type.

| Option | Result |
|---|---|
| Fold such products in the binder | Misses a zero that appears later, as from an inlined subquery or `1.0 - 1.0` |
| Let the binder cast each product | The casts stay in the plan, where pruning and fusion match on shapes |
| Cast those operations while the simplifier runs, and remove the casts that remain needless | Chosen, in `functions/src/simplify.rs`. All five callers that simplify columns use it |

**Test.** `tests/sql/identity_operands.slt`, with PostgreSQL 18's answers. The switch `check-claims` now fails a query if any rule changes an operator's column types, or the type of a `CASE` branch.

**Cost.** Two more passes over the expressions of an operator that has one of those operators. Not measured.
