# WRONG-32: rows were combined by the names of their fields

**Found by** a tester, which is a model. `UNION`, `EXCEPT`, `CASE` and `ARRAY[…]` of rows with the fields `(id, charge)` and `(id, credit)` turned every
`credit` into NULL.

**Cause.** The common type and the cast were DataFusion's, which match fields by name and fill in NULL. Rows without any common name were already refused.

**Fix.** The common type pairs the fields by position, and the binder converts each, in the session's zone. A row constructor takes the names of the other
operand. A set operation matches the fields of rows by position, at any depth of rows, and has the names of its first operand, as it has for columns. In PostgreSQL
each value keeps its own names, which one Arrow column cannot; `docs/sql.md` lists the difference. Any other combination of different names is `0A000`.

**Test.** `tests/sql/rows.slt`, and `tests/sql/extensions/conversions.slt` for the refusals.
