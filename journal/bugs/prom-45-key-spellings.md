# PROM-45: one expression with two spellings was refused

**Found** by a tester (a model): `SELECT DISTINCT(lower(x)) … ORDER BY lower(x)`, and `SELECT f(k) … JOIN … USING (k) GROUP BY f(s.k)`.

**Cause.** A sort key became a position only if its syntax tree equalled the item's. A merged column and the column that it copies differ inside an expression.

**Fix.** `syntax/equal_keys.rs` compares without parentheses, case, implied tables and synonyms of casts. Beside `USING` it hands the candidates to the binder,
which knows the copied column.

**Test.** `tests/sql/key_spellings.slt`. **Cost.** None.
